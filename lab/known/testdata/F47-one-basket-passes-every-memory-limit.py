"""One basket of 240 holds with RESERVE takes a user with --max-memory 2MiB to 360 MiB, on nodes of 256 MiB. Another seller's
holds and reserved payments then get OOM. CONTROL=1 sends the same basket without RESERVE."""
from lib import *
from lib_sellers import *


def main() -> tuple[int, str]:
    c = Sellers(serve=("--memory-limit", "256MiB"))
    c.user("small", "--prefix", "small:", "--max-memory", "2MiB")
    c.user("club", "--prefix", "club:")
    c.gateway()
    small, club = c.login("small"), c.login("club")
    seat = lambda i: f"club:{{row{i}}}:1"
    held = club.many([("CAS.DO", f"club:hold{i}", "IFVER", seat(i), 0, "SET", seat(i), "hold", "PX", 600000, "RESERVE", 2048) for i in range(100)])
    if tally(held) != {"[1": 100}:
        return 2, f"the holds got {tally(held)}"
    reserve = () if env("CONTROL", 0) else ("RESERVE", 1 << 20)
    reply = small("CAS.DO", "small:{a}:req", *[x for i in range(240) for x in ("SET", f"small:{{a}}:{i}", "hold", "PX", 600000, *reserve)])
    time.sleep(2)
    has, node = c.metrics(0)['tutti_user_memory_bytes{user="small"}'] / 2**20, c.metric(0, "tutti_key_bytes") / 2**20
    say(f"the basket got {kind(reply)}; its user has {has:.1f} of 2 MiB, and a node {node:.1f} of 256")
    holds = [club("CAS.SET", f"club:{{row{i}}}:2", 0, "hold", "PX", 500) for i in range(100)]
    paid = [club("CAS.DO", f"club:pay{i}", "IFEQ", seat(i), "hold", "SET", seat(i), "sold", "SET", f"club:order{i}", "x" * 500) for i in range(100)]
    say("club's new holds:", tally(holds))
    say("club's reserved payments:", tally(paid))
    refused = sum(str(r).startswith("OOM") for r in holds + paid)
    return int(refused > 0 or has > 20), f"{refused} of the other seller's 200 requests got OOM"


finish(main)
