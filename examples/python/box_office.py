"""A box office on redis-py, through a gateway: hold a group of seats, or the best that are left, then extend, confirm or release it.

    python3 examples/python/box_office.py 127.0.0.1:6379
"""

import sys
import uuid
from collections import namedtuple
from collections.abc import Callable
from pathlib import Path

import redis

HOLD_MS = 10 * 60 * 1000
BEST = Path(__file__).resolve().parents[2] / "client" / "seating" / "best.lua"

Hold = namedtuple("Hold", "order seats version")


def _marked(state: str, hold: Hold) -> str:
    """With the first version and the count in it, this value can come only from this very hold."""
    return f"{state}:{hold.order}:{hold.version}:{len(hold.seats)}"


def _outcome(send, *args):
    """Returns a reply, or else an error such as OOM, after which no earlier copy of the request may apply."""
    try:
        return send(*args), None
    except redis.ResponseError as error:
        if str(error).startswith(("TIMEOUT", "NOTAPPLIED")):
            raise
        return None, error


class BoxOffice:
    """Sells the seats of one block, whose name has a {hash tag}. After an error, repeat the step."""

    def __init__(self, address, block, rows, row_seats):
        self.tutti = redis.from_url(f"redis://{address}", decode_responses=True)
        self.block, self.rows, self.row_seats = block, rows, row_seats
        self._best = self.tutti.register_script(BEST.read_text())

    def seat(self, row, number):
        return f"{self.block}:{row}:{number}"

    def hold(self, order, seats):
        """Takes all the seats for an order, whose id must be unique, or returns None."""
        version = failure = None
        if opened := self._open(order):
            version, failure = _outcome(self._swap, seats, 0, f"hold:{order}", self._order_key(order), opened, "held", "PX", HOLD_MS)
            if not version:
                self._close(order, opened, failure)
        version = version or self._find(seats, f"hold:{order}")
        if failure and not version:
            raise failure
        return Hold(order, seats, version) if version else None

    def hold_best(self, order, count):
        """Takes the best adjacent seats that are free, or returns None. An order that has been used raises ORDERUSED."""
        opened = self._open(order)
        # This version tells the script which searches, made for other fans, are recent enough to answer this one.
        [(_, searched)] = self.tutti.execute_command("CAS.GET", self.block)
        keys = [self.block, self._order_key(order)]
        args = [self.rows, self.row_seats, count, f"hold:{order}", HOLD_MS, searched, opened]
        best, failure = _outcome(self._best, keys, args)
        if not best and opened and not self._close(order, opened, failure):
            best = self._best(keys, args)  # Another copy of the request may just have found seats.
        elif failure:
            raise failure
        if not best:
            return None
        row, first, version = best
        return Hold(order, [self.seat(row, first + i) for i in range(count)], version)

    def extend(self, hold: Hold, ms: int = HOLD_MS) -> bool:
        """Makes a hold last that long from now, or returns False if it has ended."""
        return self._while_held(hold, lambda version: self._swap(hold.seats, version, _marked("hold", hold), "PX", ms))

    def confirm(self, hold: Hold) -> bool:
        """Makes a hold permanent, or returns False if it has ended."""
        sold = _marked("sold", hold)
        try:
            return self._while_held(hold, lambda version: self._swap(hold.seats, version, sold)) or bool(self._find(hold.seats, sold))
        except redis.ResponseError as error:
            # Even NOTAPPLIED may be the answer to a read, or to a second copy that redis-py has sent.
            raise redis.RedisError("the seats may have been sold, so repeat the step") from error

    def release(self, hold: Hold) -> None:
        """Frees the seats, unless the hold has ended."""
        self._while_held(hold, lambda version: self.tutti.execute_command("CAS.DEL", *(arg for seat in hold.seats for arg in (seat, version))))

    def _while_held(self, hold: Hold, write: Callable[[int], object]) -> bool:
        """Tries a write at the hold's version, which each extension changes, until it applies or the hold has ended."""
        version = hold.version
        while version and not write(version):
            version = self._find(hold.seats, _marked("hold", hold))
        return bool(version)

    def _order_key(self, order):
        return f"order:{self.block}:{order}"

    def _open(self, order):
        """Returns the version that a hold must name, or 0 if the order has been used. It never comes back, so a late copy takes nothing."""
        key = self._order_key(order)
        return self._swap([key], 0, "open", "PX", HOLD_MS) or self._find([key], "open") or 0

    def _close(self, order, opened, failure):
        """Sees to it that no copy of a refused hold, which may still be on its way, takes seats later."""
        if failure:  # That was no answer, so a repeat of the step may open the order afresh.
            return self.tutti.execute_command("CAS.DEL", self._order_key(order), opened)
        return self._swap([self._order_key(order)], opened, "closed", "PX", HOLD_MS)

    def _swap(self, seats, version, value, *more):
        return self.tutti.execute_command("CAS.SET", *(arg for seat in seats for arg in (seat, version, value)), *more)

    def _find(self, seats, value):
        """What refused a step may be another copy of it. Then every seat has its value, from one write."""
        found = self.tutti.execute_command("CAS.GET", *seats)
        current = found[0][1]
        return current if all(seat == [value, current] for seat in found) else None


if __name__ == "__main__":
    office = BoxOffice(sys.argv[1], f"{{{uuid.uuid4()}:stalls}}", rows=2, row_seats=4)
    one, two, three = (office.seat(1, number) for number in (1, 2, 3))

    def say(what, result):
        print(f"{what}: {'yes' if result else 'no'}")
        return result

    ann = say("Ann holds seats 1 and 2", office.hold("ann-1", [one, two]))
    say("Bob holds seats 2 and 3", office.hold("bob-1", [two, three]))
    office.release(ann)
    bob = say("Ann lets go, and Bob tries again", office.hold("bob-2", [two, three]))
    say("Bob gets more time", office.extend(bob))
    say("Bob buys", office.confirm(bob))
    say("Ann buys after all", office.confirm(ann))
    cy = say("Cy holds the best two that are left", office.hold_best("cy-1", 2))
    say("Cy buys", office.confirm(cy))
    say("Di finds two together as well", office.hold_best("di-1", 2))
