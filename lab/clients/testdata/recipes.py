"""Puts redis-py's Lock through its ordinary use: recipes.py Lock cluster|plain ADDRESS"""

import sys
import threading
import time
import uuid

import redis

host, port = sys.argv[3].rsplit(":", 1)
client = redis.Redis(host=host, port=int(port))
name = uuid.uuid4().hex
SHORT, LONG = 2, 60


def lock(timeout):
    return client.lock(name, timeout=timeout, sleep=0.005)


first = lock(SHORT)
assert first.acquire(blocking=False) and not lock(LONG).acquire(blocking=False)
assert first.reacquire() and first.extend(LONG) and first.extend(LONG, replace_ttl=True)
time.sleep(SHORT * 1.25)
assert first.owned() and first.locked() and not lock(LONG).acquire(blocking=False)
first.release()

forgotten = lock(SHORT)
forgotten.acquire()
with lock(LONG):
    try:
        forgotten.release()
        sys.exit("a lock that had ended released the next")
    except redis.exceptions.LockNotOwnedError:
        pass

count = 0


def race():
    global count
    for _ in range(10):
        with lock(LONG):
            seen = count
            time.sleep(0.001)
            count = seen + 1


racers = [threading.Thread(target=race) for _ in range(4)]
for racer in racers:
    racer.start()
for racer in racers:
    racer.join()
assert count == 40, count
