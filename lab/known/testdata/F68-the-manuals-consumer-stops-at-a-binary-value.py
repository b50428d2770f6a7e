"""The Python loop of docs/feeds.md is started three times, on a feed in which one bitmap has changed, and then twenty seats. CONTROL=1 has no bitmap."""
from lib_jobs import *


def main() -> tuple[int, str]:
    c = Cluster("abc", 8, ["--peers", 3])
    c.gateway(6379)
    r = Resp(6379)
    c.must("feed", "add", "seats", "--prefix", "hall:", "--max-memory", "16MiB")
    r("XGROUP", "CREATE", "feed:seats", "finance", "$")
    loop = find(r"```python\n(.*?)```", open(os.environ["TUTTI_SRC"] + "/docs/feeds.md").read(), re.S)[1].replace("30_000", "1000")
    if not env("CONTROL", 0):
        r("SETBIT", "hall:map", 0, 1)
    r.many([("SET", f"hall:{i}", "sold") for i in range(20)])
    saved = set()
    for n in range(3):
        p = spawn("-u", "-c", "save = lambda f: print(f['key'])\n" + loop, exe=sys.executable)
        time.sleep(3)
        say(p.poll(), p.said().splitlines()[-1:])
        stop([p])
        saved |= set(p.out().split())
    return int(len(saved) < 20), f"{len(saved)} of 20 seats were saved"


finish(main)
