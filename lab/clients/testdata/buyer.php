<?php
// Takes the steps of a watched purchase through phpredis. buyers_test.go describes them.

[, $address, $kind] = $argv;

function open(string $address, string $kind, string $name): Redis|RedisCluster
{
    // The library has no option for a connection's name.
    if ($kind === 'cluster') {
        $tutti = new RedisCluster(null, [$address], 5, 5);
        foreach ($name === '' ? [] : $tutti->_masters() as $node) {
            $tutti->client($node, 'setname', $name);
        }
        return $tutti;
    }
    [$host, $port] = explode(':', $address);
    $tutti = new Redis();
    $tutti->connect($host, (int) $port, 3, null, 0, 3); // After a lost MULTI it would wait for a minute.
    if ($name !== '') {
        $tutti->client('setname', $name);
    }
    return $tutti;
}

while (($line = fgets(STDIN)) !== false) {
    [$step, $fan, $key] = explode(' ', rtrim($line)) + [2 => ''];
    try {
        $result = ['reply' => match ($step) {
            'open' => (bool) ($tutti = open($address, $kind, $key)),
            'watch' => $tutti->watch($key),
            'get', 'browse' => $tutti->get($key) ?: null,
            'buy' => $tutti->multi()->set($key, $fan)->exec() === [true],
        }];
    } catch (Throwable $error) {
        $result = ['error' => $error->getMessage() . ' ' . ($tutti ?? null)?->getLastError()];
    }
    echo json_encode($result), "\n";
}
