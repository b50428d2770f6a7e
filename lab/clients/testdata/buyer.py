"""Takes the steps of a purchase through redis-py. buyers_test.go describes them."""

import json
import logging
import sys
from typing import Any

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry


class Buyer:
    """One client, on which each fan has a pipeline of her own."""

    def __init__(self, address: str, kind: str, how: str, value: str = "") -> None:
        client: Any = redis.RedisCluster if kind == "cluster" else redis.Redis
        options: dict[str, dict[str, Any]] = {
            "-": {},
            "name": {"client_name": value},
            "careful": {"retry": Retry(NoBackoff(), 0)},
        }
        host, port = address.split(":")
        self.tutti = client(host, int(port), decode_responses=True, **options[how])
        self.pipelines: dict[str, Any] = {}

    def watch(self, fan: str, key: str) -> None:
        pipeline = self.tutti.pipeline(transaction=True)
        pipeline.watch(key)
        self.pipelines[fan] = pipeline

    def browse(self, _fan: str, key: str) -> Any:
        return self.tutti.get(key)

    def fill(self, _fan: str, key: str) -> None:
        pipeline = self.tutti.pipeline(transaction=False)
        for number in range(100):
            pipeline.set(key, f"{number:01000}")
        pipeline.execute()

    def count(self, _fan: str, key: str) -> Any:
        return self.tutti.incrby(key, 4242)

    def buy(self, fan: str, key: str) -> bool:
        if fan not in self.pipelines:
            return False  # The exception of watch() has ended her attempt.
        with self.pipelines.pop(fan) as pipeline:
            pipeline.multi()
            pipeline.set(key, fan)
            return bool(pipeline.execute())


def main() -> None:
    logging.disable()
    address, kind = sys.argv[1:]
    for line in sys.stdin:
        step, fan, *keys = line.split()
        result: dict[str, Any] = {}
        try:
            if step == "open":
                buyer = Buyer(address, kind, fan, *keys)
            else:
                result["reply"] = getattr(buyer, step)(fan, *keys)
        except (redis.RedisError, redis.exceptions.RedisClusterException) as error:
            result["error"] = str(error)
        print(json.dumps(result), flush=True)


main()
