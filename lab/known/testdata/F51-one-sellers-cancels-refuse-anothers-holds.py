"""A large seller that is at its share cancels requests. The node becomes full, and a seller with no keys at all can hold nothing.
CONTROL=1 leaves the cancels out."""
from lib import *
from lib_sellers import *


def main() -> tuple[int, str]:
    c = Sellers(serve=("--memory-limit", "32MiB"))
    c.user("arena", "--prefix", "arena:")
    c.user("club", "--prefix", "club:")
    c.gateway()
    arena, club = c.login("arena"), c.login("club")
    full = lambda replies: any(str(r).startswith("OOM") for r in replies)

    def until_refused(what: str, size: int, commands: Callable[[int], Any]) -> None:
        for at in range(0, 10**6, size):
            if full(replies := arena.many([x for i in range(at, at + size) for x in commands(i)])):
                break
        time.sleep(1.5)
        say(
            f"arena: about {at} {what}, then {next(r for r in replies if full([r]))!s:.70}; the keys take {c.metric(0, 'tutti_key_bytes') / 2**20:.2f} of 32 MiB"
        )

    def holds(round: int | str) -> Any:
        replies = [club("CAS.SET", f"club:{{row{i}}}:{round}", 0, "hold", "PX", 500) for i in range(100)]
        say("club's 100 holds:", tally(replies))
        return sum(full([r]) for r in replies)

    until_refused("keys stored", 200, lambda i: [("SET", f"arena:old:{i}", "v" * 500)])
    until_refused(
        "seats sold", 50, lambda i: [("CAS.SET", f"arena:seat:{i}", 0, "hold", "PX", 2000), ("SET", f"arena:seat:{i}", "s" * 250, "IFEQ", "hold")]
    )
    if holds("before"):
        return 2, "the club was refused before any cancel"
    if not env("CONTROL", 0):
        until_refused("requests cancelled", 500, lambda i: [("CAS.CANCEL", f"arena:req:{i}")])
    refused = []
    for round in range(3):
        time.sleep(3)
        refused.append(holds(round))
    say(c.must("user", "list"))
    return int(min(refused) > 50), f"of 100 holds of the seller that has nothing, {refused} got OOM"


finish(main)
