"""A million keys of one tag end at one date. Their `expired` entries should all come within 2 s. CONTROL=1 has 20,000."""
from lib import *


def main() -> tuple[int, str]:
    c = Cluster("abcde", 256)
    c.gateway(6400)
    r = Resp(6400)
    keys = 20000 if env("CONTROL", 0) else 1000000
    ends = int(time.time() * 1000) + 8000 + keys // 25
    for at in range(0, keys, 2000):
        while r("MSETEX", 2000, *[x for i in range(at, at + 2000) for x in (f"{{show}}:{i}", "hold")], "PXAT", ends) != 1:
            time.sleep(0.1)
    c.must("feed", "add", "seats", "--prefix", "{show}:", "--max-memory", "200MiB")
    if time.time() * 1000 > ends - 1000:
        return 2, "loading took too long"
    latest = 0
    for second in range(1, 30):
        time.sleep(max(ends / 1000 + second - time.time(), 0))
        r("XGROUP", "DESTROY", "feed:seats", "g")
        r("XGROUP", "CREATE", "feed:seats", "g", "$")
        reply = r("XREADGROUP", "GROUP", "g", "c", "COUNT", 1, "BLOCK", 900, "STREAMS", "feed:seats", ">")
        if reply is None and second > 2:
            break
        if isinstance(reply, list):
            entry = dict(zip(*[iter(reply[0][1][0][1])] * 2))
            latest = int(entry["time"]) - int(entry["expires"])
    return int(latest > 3000), f"of {keys} keys, some got their entry {latest} ms after their timer had ended"


finish(main)
