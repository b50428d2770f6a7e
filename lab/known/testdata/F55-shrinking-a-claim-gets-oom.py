"""Claims are taken from pools of 60, whose capacity is then raised to 10,000. The cluster fills up, and each claim is shrunk from 4 to 3.
KIND=take instead pays for holds with a take from a pool with a long name, each within a RESERVE that is sized by the manual's rule.
CONTROL=1 leaves the capacity alone, or gives that pool a short name."""
from lib_jobs import *

N, CONTROL, TAKES = 200, env("CONTROL", 0), env("KIND", "") == "take"


def main() -> tuple[int, str]:
    c = Cluster("abc", 4, ["--peers", 3], serve=("--memory-limit", "48MiB"))
    c.gateway(6400)
    r = Resp(6400)
    requests: list[Any] = []
    for i in range(N):
        claim, pool = f"claim:{{ga}}:{i}", "pool:{ga}:" + "x" * (0 if TAKES and CONTROL else env("NAME", 60)) + ("" if TAKES else str(i))
        r("POOL.SET", pool, 10000 if TAKES else 60)
        if TAKES:
            seat = f"seat:{{ga}}:{i}"
            assert r("CAS.DO", f"hold:{{ga}}:{i}", "IFVER", seat, 0, "SET", seat, "hold", "PX", 600000, "RESERVE", len(claim) + 1 + 128)[0] == 1
            requests.append(("IFEQ", seat, "hold", "SET", seat, "sold", "TAKE", pool, claim, 1))
        else:
            requests.append(("IFVER", claim, r("POOL.TAKE", pool, claim, 4)[0], "RESIZE", claim, 3))
            if not CONTROL:
                r("POOL.SET", pool, 10000)
    n = 0
    for size in (20000, 1000, 10):
        while not failed(r.many([("SET", f"fill:{n + j}", "x" * size) for j in range(20)])[-1]):
            n += 20
        time.sleep(0.5)
    assert str(r("SET", "one more", "x")).startswith("OOM")
    replies = [r("CAS.DO", f"req:{{ga}}:{i}", *clauses) for i, clauses in enumerate(requests)]
    refused = [x for x in replies if failed(x)]
    assert all(failed(x) or x[0] == 1 for x in replies)
    return int(bool(refused)), f"{len(refused)} of {N} were refused {[str(x)[:40] for x in refused[:1]]}"


finish(main)
