"""Sends commands through redis-py at its default settings. A line in is a command, and a line out is JSON."""

import json
import logging
import sys

import redis

logging.disable()  # The cluster client logs a traceback for every error.
address, kind = sys.argv[1:]
client = redis.RedisCluster if kind == "cluster" else redis.Redis
tutti = client.from_url(f"redis://{address}", decode_responses=True)
for line in sys.stdin:
    try:
        print(json.dumps({"reply": tutti.execute_command(*line.split())}), flush=True)
    except (redis.RedisError, redis.exceptions.RedisClusterException) as error:
        print(json.dumps({"error": str(error)}), flush=True)
