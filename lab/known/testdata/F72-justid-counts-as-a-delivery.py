"""XCLAIM and XAUTOCLAIM with JUSTID raise an entry's count of deliveries, which Redis leaves alone. CONTROL=1 sends neither."""
from lib import *


def main() -> tuple[int, str]:
    c = Cluster("abcde", 4)
    c.gateway(6379)
    c.must("feed", "add", "seats", "--prefix", "hall:", "--max-memory", "8MiB")
    r, feed = Resp(6379), "feed:seats"
    assert r("XGROUP", "CREATE", feed, "finance", "$") == "OK"
    assert isinstance(r("CAS.SET", "hall:{row7}:a", 0, "sold:ann"), int)
    entry = r("XREADGROUP", "GROUP", "finance", "c1", "BLOCK", 2000, "STREAMS", feed, ">")[0][1][0][0]
    deliveries = lambda: r("XPENDING", feed, "finance", "-", "+", 10)[0][3]
    assert deliveries() == 1
    if not env("CONTROL", 0):
        # A consumer that is still at work keeps its entry from being claimed, as programs do with Redis.
        for _ in range(5):
            assert r("XCLAIM", feed, "finance", "c1", 0, entry, "JUSTID") == [entry]
        for _ in range(5):
            assert r("XAUTOCLAIM", feed, "finance", "c1", 0, "0", "JUSTID")[1] == [entry]
    n = deliveries()
    return int(n != 1), f"the entry was delivered once, and XPENDING says {n}"


finish(main)
