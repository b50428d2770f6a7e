"""Takes the steps of a purchase through redis-py. buyers_test.go describes them."""

import gc
import json
import logging
import sys
from typing import Any

import redis
from redis.backoff import NoBackoff
from redis.cluster import ClusterNode
from redis.retry import Retry


class Buyer:
    """One client, on which each fan has a pipeline of her own."""

    def __init__(self, address: str, kind: str, how: str, value: str = "") -> None:
        options: dict[str, dict[str, Any]] = {
            "-": {},
            "hasty": {},
            "name": {"client_name": value},
            "careful": {"retry": Retry(NoBackoff(), 0)},
        }
        hosts = [(host, int(port)) for host, port in (each.split(":") for each in address.split(","))]
        self.tutti: Any
        if kind == "cluster":
            nodes = [ClusterNode(*host) for host in hosts]
            self.tutti = redis.RedisCluster(startup_nodes=nodes, decode_responses=True, **options[how])
        else:
            self.tutti = redis.Redis(*hosts[0], decode_responses=True, **options[how])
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

    def series(self, _fan: str, key: str) -> str:
        pipeline = self.tutti.pipeline(transaction=False)
        for number in range(40):
            pipeline.append(key, f"{number},")
        return "".join(str(int(isinstance(reply, int))) for reply in pipeline.execute(raise_on_error=False))

    def send(self, _fan: str, words: str) -> Any:
        return self.tutti.execute_command(*words.split(","))

    def size(self, _fan: str, _key: str) -> Any:
        return self.tutti.dbsize()

    def count(self, _fan: str, key: str) -> Any:
        return self.tutti.incrby(key, 4242)

    def tally(self, _fan: str, key: str) -> Any:
        return self.tutti.pipeline().incrby(key, 4242).get(key).execute()[1]

    def mget(self, _fan: str, keys: str) -> Any:
        return self.tutti.mget(keys.split(","))

    def delete(self, _fan: str, keys: str) -> Any:
        return self.tutti.delete(*keys.split(","))

    def scan(self, _fan: str, _key: str) -> Any:
        return self.tutti.scan()

    def eval(self, _fan: str, script: str) -> Any:
        return self.tutti.eval(script, 1, "f")

    def buy(self, fan: str, key: str) -> bool:
        if fan not in self.pipelines:
            return False  # The exception of watch() has ended her attempt.
        with self.pipelines.pop(fan) as pipeline:
            pipeline.multi()
            pipeline.set(key, fan)
            return bool(pipeline.execute())


def main() -> None:
    logging.disable()
    gc.disable()  # Version 4 hangs if an abandoned pipeline is collected while its pool is locked.
    address, kind = sys.argv[1:]
    for line in sys.stdin:
        step, fan, *keys = line.split()
        result: dict[str, Any] = {}
        try:
            if step == "open":
                buyer = Buyer(address, kind, fan, *keys)
            else:
                result["reply"] = getattr(buyer, {"del": "delete"}.get(step, step))(fan, *keys)
        except Exception as error:  # Version 4's cluster client raises some of Python's own.
            result["error"] = str(error)
        print(json.dumps(result), flush=True)


main()
