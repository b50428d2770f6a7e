"""At a sold-out pool whose holders are extending their holds, the losers get NOTAPPLIED after 1.2 s in place of "too few", once a hold has been extended
shortly before its end. No hold ends, and none is released. CONTROL=1 gives those holds ten minutes like all the others."""
from lib import *
import collections, itertools, multiprocessing, random

HOLDS, POOL, HOLDERS = env("HOLDS", 30000), "{gig:floor}", env("HOLDERS", 150)


def hold(j: int, ms: int) -> Any:
    return ("CAS.DO", f"req:{{fan{j}}}:hold", "KEEP", 5000, "TAKE", POOL, f"{POOL}:{j}", 1, "PX", ms, "SET", f"{{fan{j}}}:order", "hold", "PX", ms)


def extend(j: int) -> Any:
    return (
        "CAS.DO",
        f"req:{{fan{j}}}:extend",
        "KEEP",
        5000,
        "IFEQ",
        f"{{fan{j}}}:order",
        "hold",
        "PEXPIRE",
        f"{{fan{j}}}:order",
        700000,
        "PEXPIRE",
        f"{POOL}:{j}",
        700000,
    )


def surely(r: Resp, commands: Sequence[Sequence[Any]]) -> None:
    while commands:
        replies = r.many(commands)
        assert all(isinstance(x, Exception) or x[0] == 1 for x in replies), replies
        commands = [c for c, x in zip(commands, replies) if isinstance(x, Exception)]


def holder(n: int, until: float, extended: Any) -> None:
    r = Resp(6402 + n % 3)
    r("HELLO", 2)  # A stalled gateway closes connections that have not named themselves.
    for j in range(n, HOLDS, HOLDERS):
        if time.time() > until:
            break
        surely(r, [extend(j)])
        extended[n] += 1
        time.sleep(random.random() * 0.03)
    os._exit(0)


def main() -> tuple[int, str]:
    c = Cluster("abcde", 16)
    for port in range(6400, 6405):
        c.gateway(port)
    r = Resp(6400)
    r("HELLO", 2)
    assert r("POOL.SET", POOL, HOLDS + 8) == "OK"
    for i in range(0, HOLDS, 50):
        surely(r, [hold(j, 600000) for j in range(i, min(i + 50, HOLDS))])
    # Eight fans extend with half a second to spare.
    late = [(HOLDS + n, 2000 + 1000 * n) for n in range(8)]
    began = time.time()
    surely(r, [hold(j, 600000 if env("CONTROL", 0) else ms) for j, ms in late])
    until, extended = began + 10, multiprocessing.RawArray("i", HOLDERS)
    holders = [multiprocessing.Process(target=holder, args=(n, until, extended), daemon=True) for n in range(HOLDERS)]
    for p in holders:
        p.start()
    got: collections.Counter[Any]
    got, took, ids = collections.Counter(), [], itertools.count(10 * HOLDS)

    def loser() -> None:
        r = Resp(6401)
        r("HELLO", 2)
        while time.time() < until and all(p.is_alive() for p in holders):
            t = time.time()
            reply = r(*hold(next(ids), 600000))
            took.append(time.time() - t)
            got[str(reply)[:60]] += 1
            time.sleep(max(t + 0.5 - time.time(), 0))

    losers = [threading.Thread(target=loser) for _ in range(10)]
    for t in losers:
        t.start()
        time.sleep(0.05)
    for j, ms in late:
        time.sleep(max(began + ms / 1000 - env("SPARE", 0.5) - time.time(), 0))
        surely(r, [extend(j)])
    for worker in losers + holders:
        worker.join()
    took.sort()
    say(
        f"{sum(extended)} extensions; the pool is {r('POOL.GET', POOL)}; losers got {dict(got)}; p50 {took[len(took) // 2] * 1000:.0f} ms, worst {took[-1] * 1000:.0f} ms"
    )
    untold = len(took) - got["[0, 1]"]
    return int(untold > 2), f"{untold} of {len(took)} losers were not told that too few are left"


finish(main)
