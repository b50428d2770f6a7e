"""Two sellers have prefixes, and a loader has none. The loader writes under one seller's prefix until it is refused. The other seller then tries 100 holds.
CONTROL=1 has that seller write its keys itself."""
from lib_sellers import *


def main() -> tuple[int, str]:
    c = Sellers("abc", 8, init=["--peers", 3], serve=("--memory-limit", "128MiB"))
    c.gateway()
    c.user("club", "--prefix", "club:")
    c.user("arena", "--prefix", "arena:")
    c.user("loader")
    time.sleep(2)
    writer, club, n = c.login("arena" if env("CONTROL", 0) else "loader"), c.login("club"), 0
    for size in (50000, 1000, 10):
        while not isinstance(last := writer.many([("SET", f"arena:{n + j}", "x" * size) for j in range(10)])[-1], Exception):
            n += 10
        time.sleep(0.5)
    say(f"the writer stops at {c.metric(0, 'tutti_key_bytes') / 2**20:.0f} of 128 MiB, with: {str(last)[:60]}")
    holds = tally([club("CAS.SET", f"club:{{row{i}}}:a", 0, "hold", "PX", 600000) for i in range(100)])
    return int(any("OOM" in k for k in holds)), f"the club's holds: {holds}"


finish(main)
