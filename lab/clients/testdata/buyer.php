<?php
// Takes the steps of a purchase through phpredis. buyers_test.go describes them.

[, $address, $kind] = $argv;

function open(string $address, string $kind, float $timeout): Redis|RedisCluster
{
    if ($kind === 'cluster') {
        return new RedisCluster(null, explode(',', $address), 5, 5);
    }
    [$host, $port] = explode(':', $address);
    $tutti = new Redis();
    $tutti->connect($host, (int) $port, 3, null, 0, $timeout);
    return $tutti;
}

while (($line = fgets(STDIN)) !== false) {
    [$step, $fan, $key] = explode(' ', rtrim($line)) + [2 => ''];
    $cursor = null;
    try {
        $result = ['reply' => match ($step) {
            'open' => (bool) ($tutti = open($address, $kind, $fan === 'hasty' ? $key / 1000 : 0)),
            'watch' => $tutti->watch($key),
            'count' => $tutti->incrBy($key, 4242),
            'eval' => $tutti->eval($key, ['f'], 1),
            'tally' => $tutti->multi()->incrBy($key, 4242)->get($key)->exec()[1],
            'del' => $tutti->del(explode(',', $key)),
            'scan' => $tutti->scan($cursor),
            'hScan', 'sScan', 'zScan' => $tutti->$step($key, $cursor),
            'acl' => $tutti->acl($key),
            'pipedMget' => $tutti->pipeline()->ping()->mget([$key])->exec(),
            'pipedReads' => $tutti->pipeline()->rawCommand('CAS.GET', $key)->rawCommand('CAS.GET', "{$key}2")->exec(),
            'piped' => $tutti->pipeline()->multi()->set($key, $fan)->exec()->exec(),
            'browse' => $tutti->get($key) ?: null,
            'mget' => $tutti->mget(explode(',', $key)),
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
