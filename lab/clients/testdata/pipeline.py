"""Sends one batch through redis-py at its default settings, and ignores the replies."""

import logging
import sys

import redis

logging.disable()
address, kind, batch, *commands = sys.argv[1:]
client = redis.RedisCluster if kind == "cluster" else redis.Redis
tutti = client.from_url(f"redis://{address}")
pipeline = tutti.pipeline(transaction=batch == "transaction")
for command in commands:
    pipeline.execute_command(*command.split())
try:
    pipeline.execute()
except redis.RedisError:
    pass
