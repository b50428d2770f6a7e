"""A seller at its --max-memory goes on holding and confirming seats that exist as keys, one at a time, and ends at over three times its limit.
A seller without a limit does the same at its share, and fills the node for everybody. CONTROL=1 confirms with a short value."""
from lib import *
from lib_sellers import *


def main() -> tuple[int, str]:
    c = Sellers(serve=("--memory-limit", "32MiB"))
    c.user("small", "--prefix", "small:", "--max-memory", "2MiB")
    c.user("arena", "--prefix", "arena:")
    c.user("club", "--prefix", "club:")
    c.gateway()
    full = lambda replies: any(str(r).startswith("OOM") for r in replies)

    def memory(user: str) -> float:
        time.sleep(1.5)
        return c.metrics(0)[f'tutti_user_memory_bytes{{user="{user}"}}'] / 2**20

    sold = "sold:" + "x" * (20 if env("CONTROL", 0) else 300)

    def load_and_sell(user: str, most: int) -> Any:
        r, seat = c.login(user), lambda i: f"{user}:{{row{i // 50}}}:{i}"
        for seats in range(0, 10**6, 50):
            if full([r("MSET", *[x for i in range(seats, seats + 50) for x in (seat(i), "free")])]):
                break
        say(f"{user}: {seats} free seats, and then OOM at {memory(user):.1f} MiB")
        replies = []
        for at in range(0, min(seats, most), 50):
            replies += r.many([("SET", seat(i), "hold", "IFEQ", "free", "PX", 600000) for i in range(at, at + 50)])
            replies += r.many([("SET", seat(i), sold, "IFEQ", "hold") for i in range(at, at + 50)])
        say(f"{user}: holds and confirms got {tally(replies)}, and it has {(has := memory(user)):.1f} MiB")
        return has

    small = load_and_sell("small", 10**6)
    load_and_sell("arena", 15000)
    club = c.login("club")
    holds = [club("CAS.SET", f"club:{{row{i}}}:1", 0, "hold", "PX", 500) for i in range(100)]
    say("club has no keys, and its 100 holds get", tally(holds))
    refused = sum(full([r]) for r in holds)
    return int(small > 3 or refused > 50), f"a user with a limit of 2 MiB has {small:.1f}, and {refused} of another's 100 holds got OOM"


finish(main)
