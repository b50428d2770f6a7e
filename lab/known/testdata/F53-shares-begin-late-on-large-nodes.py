"""On nodes of 20 GiB, one of two sellers fills 95%, where eight ninths are promised. RESERVE stands in for data, so little is really used,
but the machine must have 20 GiB of memory and 30 GiB of free disk. CONTROL=1 uses nodes of 4 GiB."""
from lib import *
from lib_sellers import *


def main() -> tuple[int, str]:
    limit = 4 if env("CONTROL", 0) else 20
    if shutil.disk_usage(tmp).free < 1.5 * limit * 2**30:
        return 2, "too little free disk"
    c = Sellers(serve=("--memory-limit", f"{limit}GiB"))
    c.user("arena", "--prefix", "arena:")
    c.user("club", "--prefix", "club:")
    c.gateway()
    arena = c.login("arena")
    for i in range(10**5):
        reply = arena(
            "CAS.DO", f"arena:{{{i}}}:req", *[x for j in range(10) for x in ("SET", f"arena:{{{i}}}:{j}", "hold", "PX", 600000, "RESERVE", 1 << 20)]
        )
        if str(reply).startswith("OOM"):
            break
        time.sleep(0.01)
    time.sleep(2)
    share = c.metrics(0)['tutti_user_memory_bytes{user="arena"}'] / (limit << 30)
    return int(share > 0.92), f"the seller was stopped at {share:.1%} of a node of {limit} GiB, by: {reply!s:.60}"


finish(main)
