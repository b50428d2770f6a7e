"""A consumer that reads its second page of pending entries again and again, while the first is pending, is shown as idle, and its deliveries are not counted.
CONTROL=1 takes the same entry again with XCLAIM. If redis-server is installed, its answers are shown too."""
from lib import *


def retry(r: Resp) -> Any:
    """Takes the second entry six times, and returns its idle time and its count of deliveries."""
    first, entry = (e[0] for e in r("XREADGROUP", "GROUP", "g", "ann", "STREAMS", "feed:f", ">")[0][1])
    for _ in range(5):
        time.sleep(0.5)
        again = (
            r("XCLAIM", "feed:f", "g", "ann", 0, entry) if env("CONTROL", 0) else r("XREADGROUP", "GROUP", "g", "ann", "STREAMS", "feed:f", first)[0][1]
        )
        if len(again) != 1:
            raise RuntimeError(again)
    idle, times = r("XPENDING", "feed:f", "g", "-", "+", 10)[1][2:]
    return idle, times, len(r("XAUTOCLAIM", "feed:f", "g", "bob", 1500, entry)[1])


def main() -> tuple[int, str]:
    if shutil.which("redis-server"):
        spawn("--port", 6500, "--bind", "127.0.0.1", "--save", "", exe="redis-server")
        time.sleep(1)
        r = Resp(6500)
        r("XGROUP", "CREATE", "feed:f", "g", "$", "MKSTREAM")
        r("XADD", "feed:f", "*", "key", "hall:a")
        r("XADD", "feed:f", "*", "key", "hall:b")
        say("Redis: idle %d ms, %d deliveries, %d claimed by another as idle for 1.5 s" % retry(r))
    c = Cluster("abcde", 16)
    c.gateway(6400)
    r = Resp(6400)
    c.must("feed", "add", "f", "--prefix", "hall:", "--max-memory", "10MB")
    r("XGROUP", "CREATE", "feed:f", "g", "$")
    r("MSET", "hall:{x}a", "sold", "hall:{x}b", "sold")
    idle, times, taken = retry(r)
    say(f"Tutti: idle {idle} ms, {times} deliveries, {taken} claimed by another as idle for 1.5 s")
    return (1, "BUG: six deliveries, the last of them just now") if times != 6 or taken else (0, "every delivery counts")


finish(main)
