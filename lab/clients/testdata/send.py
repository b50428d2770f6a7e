"""Sends commands through redis-py at its default settings. A line in is a command, and a line out is JSON."""

import json
import sys

import redis

tutti = redis.from_url(f"redis://{sys.argv[1]}", decode_responses=True)
for line in sys.stdin:
    try:
        print(json.dumps({"reply": tutti.execute_command(*line.split())}), flush=True)
    except redis.RedisError as error:
        print(json.dumps({"error": str(error)}), flush=True)
