"""Prints each message of a channel, through redis-py at its default settings."""

import sys
import time

import redis

address, channel = sys.argv[1:]
tutti = redis.Redis.from_url(f"redis://{address}", decode_responses=True)
while True:
    try:
        with tutti.pubsub(ignore_subscribe_messages=True) as feed:
            feed.subscribe(channel)
            for message in feed.listen():
                print(message["data"], flush=True)
    except redis.ConnectionError:
        time.sleep(0.1)
