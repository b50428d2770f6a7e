"""A box office on redis-py, through a gateway: hold a group of seats, then confirm or release it.

    python3 examples/python/box_office.py 127.0.0.1:6379
"""

import sys
import uuid
from collections import namedtuple

import redis

HOLD_MS = 10 * 60 * 1000

Hold = namedtuple("Hold", "order seats version")


class BoxOffice:
    """Sells seats. The seats of one hold must share a {hash tag}. After an error, repeat the step."""

    def __init__(self, address):
        self.tutti = redis.from_url(f"redis://{address}", decode_responses=True)

    def hold(self, order, seats):
        """Takes all the seats for an order, whose id must be unique, or returns None."""
        version = self._swap(seats, 0, f"hold:{order}", "PX", HOLD_MS)
        return Hold(order, seats, version) if version else None

    def confirm(self, hold):
        """Makes a hold permanent, or returns False if it has ended."""
        return bool(self._swap(hold.seats, hold.version, f"sold:{hold.order}"))

    def release(self, hold):
        """Frees the seats, unless the hold has ended."""
        self.tutti.execute_command("CAS.DEL", *(arg for seat in hold.seats for arg in (seat, hold.version)))

    def _swap(self, seats, version, value, *expiry):
        written = self.tutti.execute_command("CAS.SET", *(arg for seat in seats for arg in (seat, version, value)), *expiry)
        if written:
            return written
        # If this step is being repeated, what refused it may be its own first attempt.
        [(found, version)] = self.tutti.execute_command("CAS.GET", seats[0])
        return version if found == value else None


if __name__ == "__main__":
    office = BoxOffice(sys.argv[1])
    show = uuid.uuid4()
    one, two, three = (f"{{{show}:row7}}:{seat}" for seat in (1, 2, 3))

    def say(what, result):
        print(f"{what}: {'yes' if result else 'no'}")
        return result

    ann = say("Ann holds seats 1 and 2", office.hold("ann-1", [one, two]))
    say("Bob holds seats 2 and 3", office.hold("bob-1", [two, three]))
    office.release(ann)
    bob = say("Ann lets go, and Bob tries again", office.hold("bob-2", [two, three]))
    say("Bob buys", office.confirm(bob))
    say("Ann buys after all", office.confirm(ann))
