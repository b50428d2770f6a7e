"""Sends one batch through redis-py at its default settings, and ignores the replies."""

import sys

import redis

address, batch, *commands = sys.argv[1:]
tutti = redis.from_url(f"redis://{address}")
pipeline = tutti.pipeline(transaction=batch == "transaction")
for command in commands:
    pipeline.execute_command(*command.split())
try:
    pipeline.execute()
except redis.RedisError:
    pass
