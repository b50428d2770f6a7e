<?php
// Takes the steps of a purchase through phpredis. buyers_test.go describes them.

[, $address, $kind] = $argv;

function open(string $address, string $kind): Redis|RedisCluster
{
    if ($kind === 'cluster') {
        return new RedisCluster(null, explode(',', $address), 5, 5);
    }
    [$host, $port] = explode(':', $address);
    $tutti = new Redis();
    $tutti->connect($host, (int) $port, 3);
    return $tutti;
}

while (($line = fgets(STDIN)) !== false) {
    [$step, $fan, $key] = explode(' ', rtrim($line)) + [2 => ''];
    try {
        $result = ['reply' => match ($step) {
            'open' => (bool) ($tutti = open($address, $kind)),
            'watch' => $tutti->watch($key),
            'count' => $tutti->incrBy($key, 4242),
            'set' => $tutti->set($key, $fan, ['nx']),
            'eval' => $tutti->eval("return redis.call('set', KEYS[1], 1)", [$key], 1),
            'rawCommand' => $tutti->rawCommand('CAS.SET', $key, 0, $fan),
            'exec' => $tutti->multi()->set($key, $fan)->expire($key, 600)->get($key)->exec(),
            'browse' => $tutti->get($key) ?: null,
            'mget' => $tutti->mget([$key]),
            'fill' => array_reduce(range(0, 99), fn ($pipeline, $i) => $pipeline->set($key, sprintf('%01000d', $i)), $tutti->pipeline())->exec(),
            'series' => implode(array_map(fn ($i) => (int) is_int($tutti->append($key, "$i,")), range(0, 39))),
            'send' => $tutti->rawCommand(...explode(',', $key)),
            'size' => $tutti->dbSize(),
            'buy' => $tutti->multi()->set($key, $fan)->exec() === [true],
        }];
    } catch (Throwable $error) {
        $result = ['error' => $error->getMessage() . ' ' . ($tutti ?? null)?->getLastError()];
    }
    echo json_encode($result), "\n";
}
