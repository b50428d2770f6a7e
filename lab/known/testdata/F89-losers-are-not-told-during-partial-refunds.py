"""At a sold-out pool that gets units back by RESIZE, the losers get NOTAPPLIED in place of "too few".
CONTROL=1 gives the same units back by DEL."""
from lib import *
import collections, multiprocessing, random

ORDERS, POOL, CLERKS, FANS = 8000, "{gig:floor}", env("CLERKS", 40), env("FANS", 360)
EACH = 1 if env("CONTROL", 0) else 2


def take(j: int, n: int) -> Any:
    return ("CAS.DO", f"req:{{fan{j}}}:take", "KEEP", 5000, "TAKE", POOL, f"{POOL}:{j}", n, "SET", f"{{fan{j}}}:order", "sold")


def refund(j: int) -> Any:
    return (
        "CAS.DO",
        f"req:{{fan{j}}}:refund",
        "KEEP",
        5000,
        "IFEQ",
        f"{{fan{j}}}:order",
        "sold",
        "SET",
        f"{{fan{j}}}:order",
        "refunded",
        *(("DEL", f"{POOL}:{j}") if EACH == 1 else ("RESIZE", f"{POOL}:{j}", 1)),
    )


def work(n: int, until: float, counts: Any) -> None:
    r, is_clerk = Resp(6400 + n % 3), n < CLERKS
    r("HELLO", 2)  # A stalled gateway closes connections that have not named themselves.
    for j in range(n, ORDERS, CLERKS) if is_clerk else range(10**6 * n, 10**6 * (n + 1)):
        if (t := time.time()) > until:
            break
        reply = r(*(refund(j) if is_clerk else take(j, 4)))
        counts[4 * n + (2 if isinstance(reply, Exception) else reply[0])] += 1
        if isinstance(reply, Exception) and n == CLERKS:
            say("a fan gets:", reply)
        counts[4 * n + 3] += int((time.time() - t) * 1000)
        time.sleep(random.random() * (0.08 if is_clerk else 0.6))
    os._exit(0)


def main() -> tuple[int, str]:
    c = Cluster("abcde", 16)
    for port in (6400, 6401, 6402):
        c.gateway(port)
    r = Resp(6400)
    r("HELLO", 2)
    assert r("POOL.SET", POOL, ORDERS * EACH) == "OK"
    for i in range(0, ORDERS, 50):
        assert all(reply[0] == 1 for reply in r.many([take(j, EACH) for j in range(i, i + 50)]))
    until, counts = time.time() + 10, multiprocessing.RawArray("i", 4 * (CLERKS + FANS))
    all_ = [multiprocessing.Process(target=work, args=(n, until, counts), daemon=True) for n in range(CLERKS + FANS)]
    for p in all_:
        p.start()
    for p in all_:
        p.join()
    for who, part in (("refunds", counts[: 4 * CLERKS]), ("fans", counts[4 * CLERKS :])):
        lost, won, failed, ms = (sum(part[i::4]) for i in range(4))
        say(f"{who}: {won} applied, {lost} refused, {failed} errors; {ms / (won + lost + failed):.0f} ms on average")
    return int(failed > 5), f"{failed} of {failed + lost} losers were not told that too few are left"


finish(main)
