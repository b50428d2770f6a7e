<?php
// Takes the steps of a watched purchase through phpredis. buyers_test.go describes them.

[, $address, $kind] = $argv;

// The library has no option for a connection's name.
function open(string $address, string $kind, string $user): Redis|RedisCluster
{
    $login = $user === '' ? null : [$user, 'any'];
    if ($kind === 'cluster') {
        return new RedisCluster(null, [$address], 5, 5, false, $login);
    }
    [$host, $port] = explode(':', $address);
    $tutti = new Redis();
    $tutti->connect($host, (int) $port, 3, null, 0, 3); // After a lost MULTI it would wait for a minute.
    if ($login !== null) {
        $tutti->auth($login);
    }
    return $tutti;
}

while (($line = fgets(STDIN)) !== false) {
    [$step, $fan, $key] = explode(' ', rtrim($line)) + [2 => ''];
    try {
        $result = ['reply' => match ($step) {
            'open' => (bool) ($tutti = open($address, $kind, $fan === 'user' ? $key : '')),
            'watch' => $tutti->watch($key),
            'count' => $tutti->incrBy($key, 4242),
            'set' => $tutti->set($key, $fan, ['nx']),
            'eval' => $tutti->eval("return redis.call('set', KEYS[1], 1)", [$key], 1),
            'rawCommand' => $tutti->rawCommand(...[...($kind === 'cluster' ? [$key] : []), 'CAS.SET', $key, 0, $fan]),
            'exec' => $tutti->multi()->set($key, $fan)->exec(),
            'lastError' => $tutti->getLastError(),
            'nameByHand' => $tutti->client('setname', 'keeps-watch'),
            'get', 'browse' => $tutti->get($key) ?: null,
            'buy' => $tutti->multi()->set($key, $fan)->exec() === [true],
        }];
    } catch (Throwable $error) {
        $result = ['error' => $error->getMessage() . ' ' . ($tutti ?? null)?->getLastError()];
    }
    echo json_encode($result), "\n";
}
