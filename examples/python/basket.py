"""A basket on redis-py, through a gateway: seats of any rows and standing room, within a limit for each fan.

    python3 examples/python/basket.py 127.0.0.1:6379
"""

import sys
import time
import uuid

import redis

HOLD_MS = 10 * 60 * 1000
LIMIT = 6
# Tutti keeps a reply for two minutes. After that a repeat is a new request, and a cancel proves nothing.
RETRY_SECONDS, CANCEL_SECONDS = 30, 90

Clause = tuple[str | int, ...]


class OutcomeUnknown(redis.RedisError):
    """The step may have been made. Repeat it until it is answered, and meanwhile void no payment."""


def submit(tutti: redis.Redis, clauses: list[Clause]) -> Clause | None:
    """Applies all the clauses, once. Or it changes nothing, and returns the clause that failed or raises a ResponseError.
    Or it raises OutcomeUnknown."""
    # The request's key has the tag of the first seat, which saves writes.
    request, sent = f"request:{clauses[0][1]}:{uuid.uuid4()}", time.monotonic()
    words = [word for clause in clauses for word in clause]
    is_first = True
    while True:
        try:
            reply = tutti.execute_command("CAS.DO", request, *words)
            break
        except (redis.ConnectionError, redis.TimeoutError, redis.ResponseError) as error:
            is_lasting = isinstance(error, redis.ResponseError) and not str(error).startswith(("TIMEOUT", "NOTAPPLIED"))
            if is_lasting and is_first:
                raise
            is_first = False
            time.sleep(0.1)
            if is_lasting or time.monotonic() > sent + RETRY_SECONDS:
                reply = cancel(tutti, request, sent)  # The error of one copy says nothing of the others.
                break
    applied, *rest = reply
    return None if applied else clauses[rest[0] - 1]


def cancel(tutti: redis.Redis, request: str, sent: float) -> list[int]:
    """Returns the reply of a request that has run. Or it sees to it that no copy will, and raises a ResponseError."""
    try:
        reply: list[int] | None = tutti.execute_command("CAS.CANCEL", request)
    except redis.RedisError as error:
        raise OutcomeUnknown("the request may have applied, so repeat the step") from error
    if reply is not None:
        return reply
    if time.monotonic() > sent + CANCEL_SECONDS:
        raise OutcomeUnknown("the request's reply may have ended, so repeat the step")
    raise redis.ResponseError("CANCELLED the request has not applied, and never will")


class Basket:
    """Each step is one write, and returns the clause that failed, if any. After an error, repeat the step.
    The floor is a pool, with a {hash tag}."""

    def __init__(self, tutti: redis.Redis, fan: str, seats: list[str], floor: str, standing: int) -> None:
        self.tutti, self.id = tutti, uuid.uuid4().hex
        limit = f"limit:{{{fan}}}"
        self.takes: list[Clause] = [("TAKE", limit, f"{limit}:{self.id}", len(seats) + standing, "MAX", LIMIT)]
        if standing:
            self.takes.append(("TAKE", floor, f"{floor}:{self.id}", standing))
        self.claims = [take[2] for take in self.takes]
        # A claim does not show whether it has been bought, so the basket has a key that does, like a seat.
        self.keys = [*seats, f"basket:{{{fan}}}:{self.id}"]
        self.is_held: list[Clause] = [("IFEQ", key, f"hold:{self.id}") for key in self.keys]

    def hold(self) -> Clause | None:
        is_free = [("IFVER", key, 0) for key in self.keys]
        holds = [("SET", key, f"hold:{self.id}", "PX", HOLD_MS) for key in self.keys]
        takes = [(*take, "PX", HOLD_MS) for take in self.takes]
        return self._reach(["hold", "sold"], [*is_free, *holds, *takes])

    def extend(self) -> Clause | None:
        return submit(self.tutti, [*self.is_held, *(("PEXPIRE", key, HOLD_MS) for key in [*self.keys, *self.claims])])

    def confirm(self) -> Clause | None:
        sales = [("SET", key, f"sold:{self.id}") for key in self.keys]
        return self._reach(["sold"], [*self.is_held, *sales, *(("PERSIST", claim) for claim in self.claims)])

    def release(self) -> Clause | None:
        return submit(self.tutti, [*self.is_held, *(("DEL", key) for key in [*self.keys, *self.claims])])

    def _reach(self, states: list[str], clauses: list[Clause]) -> Clause | None:
        """A step that is refused has succeeded all the same if an earlier call has brought the basket to one of the states."""
        try:
            failed = submit(self.tutti, clauses)
        except redis.ResponseError:
            if self._is_in(states):
                return None
            raise
        return None if failed and self._is_in(states) else failed

    def _is_in(self, states: list[str]) -> bool:
        try:
            value = self.tutti.get(self.keys[-1])
        except redis.RedisError as error:
            raise OutcomeUnknown("an earlier call may have made this step, so repeat it") from error
        # The client may or may not decode its replies.
        return (value.decode() if isinstance(value, bytes) else value) in [f"{state}:{self.id}" for state in states]


if __name__ == "__main__":
    tutti, gig = redis.from_url(f"redis://{sys.argv[1]}", socket_timeout=5), uuid.uuid4().hex
    floor = f"{{{gig}:floor}}"
    tutti.execute_command("POOL.SET", floor, 5)

    def basket(fan: str, rows: list[int], standing: int) -> Basket:
        return Basket(tutti, f"{gig}:{fan}", [f"{{{gig}:row{row}}}:1" for row in rows], floor, standing)

    def say(what: str, failed: Clause | None) -> None:
        print(f"{what}: {f'no, at {failed[0]}' if failed else 'yes'}")

    ann, bob = basket("ann", [7, 9], 3), basket("bob", [8], 4)
    say("Ann holds two rows and three places", ann.hold())
    say("Ann goes past her limit", basket("ann", [1, 2], 0).hold())
    say("Cy wants one of her seats", basket("cy", [6, 7], 0).hold())
    say("Bob wants four places", bob.hold())
    say("Ann lets go", ann.release())
    say("Bob tries again", bob.hold())
    say("Bob gets more time", bob.extend())
    say("Bob buys", bob.confirm())
    say("Bob clicks on Buy again", bob.confirm())
    say("Bob lets go after all", bob.release())
    print("Places in all, held and sold:", *tutti.execute_command("POOL.GET", floor))
