"""A cluster of 4,096 ensembles has two feeds, and is full. Holds have reserved the room for their payments. A user with the read role then creates groups.
CONTROL=1 creates none."""
from lib_sellers import *


def main() -> tuple[int, str]:
    c = Sellers("abc", 4096, init=["--peers", 3], serve=("--memory-limit", "96MiB"))
    c.gateway()
    r = c.login("default")
    c.user("finance", role="read")
    feeds = range(env("FEEDS", 2))
    for f in feeds:
        c.must("feed", "add", f"f{f}", "--prefix", f"f{f}:", "--max-memory", "4MiB")
    for f in feeds:
        for i in range(0, 16000, 500):
            r.many([("SET", f"f{f}:{j}", 1) for j in range(i, i + 500)])
    for i in range(200):
        assert r("CAS.DO", f"hold:{{row{i}}}", "IFVER", f"{{row{i}}}:a", 0, "SET", f"{{row{i}}}:a", "hold", "PX", 600000, "RESERVE", 2048)[0] == 1
    n = 0
    for size in (20000, 1000):
        while not isinstance(r.many([("SET", f"fill:{n + j}", "x" * size) for j in range(20)])[-1], Exception):
            n += 20
    used = lambda: round(c.metric(0, "tutti_key_bytes") / 2**20, 1)
    before, reader = used(), c.login("finance")
    if not env("CONTROL", 0):
        say("groups:", tally([reader("XGROUP", "CREATE", f"feed:f{f}", f"g{g}", "$") for f in feeds for g in range(16)]))
    time.sleep(2)
    say("MiB of keys:", before, "and then", used())
    paid = tally(
        [
            r("CAS.DO", f"pay:{{row{i}}}", "IFEQ", f"{{row{i}}}:a", "hold", "SET", f"{{row{i}}}:a", "sold", "SET", f"order:{i}", "x" * 1000)
            for i in range(200)
        ]
    )
    return int(any("OOM" in k for k in paid)), f"payments: {paid}"


finish(main)
