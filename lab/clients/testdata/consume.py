"""Prints the key and the value of each entry of a feed, through redis-py at its default settings."""

import sys
import time

import redis


def consume(tutti: redis.Redis, stream: str, group: str) -> None:
    """Reads what this consumer has pending, then what others have left, and then new entries."""
    start = "0"
    while True:
        replies = tutti.xreadgroup(group, "me", {stream: start}, count=100, block=200)
        entries = replies[0][1] if replies else []
        if not entries:
            start = ">"
            entries = tutti.xautoclaim(stream, group, "me", min_idle_time=300)[1]
        for entry_id, fields in entries:
            print(fields["key"], fields["value"], flush=True)
            tutti.xack(stream, group, entry_id)


def main() -> None:
    address, stream, group = sys.argv[1:]
    while True:
        try:
            consume(redis.from_url(f"redis://{address}", decode_responses=True), stream, group)
        except redis.ConnectionError:
            time.sleep(0.1)


main()
