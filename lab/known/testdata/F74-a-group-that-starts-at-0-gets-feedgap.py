"""A group that starts at 0, on a feed that is older than its --keep, gets FEEDGAP although its consumer is 25 times as fast as the writers.
The remedy, XGROUP SETID 0, ends the same way. CONTROL=1 gives the feed an hour, so that nothing is trimmed."""
from lib import *
import random


def main() -> tuple[int, str]:
    control, keep, rate, speed, F = env("CONTROL", 0), env("KEEP", 40), 100, env("SPEED", 25), "feed:seats"
    c = Cluster("abc", env("ENSEMBLES", 256), init=["--peers", "3"])
    c.gateway(6379)
    c.must("feed", "add", "seats", "--prefix", "hall:", "--max-memory", "256MiB", "--keep", "1h" if control else f"{keep}s")

    def sell() -> None:
        w, began, n = Resp(6379), time.time(), 0
        while True:
            try:
                w.many([("SET", f"hall:{{row{random.randrange(9999)}}}:{n + i}", "sold") for i in range(5)])
            except OSError:
                return
            n += 5
            time.sleep(max(began + n / rate - time.time(), 0))

    threading.Thread(target=sell, daemon=True).start()
    time.sleep(keep * 1.5)
    r, gaps, tries = Resp(6379), 0, 10
    for attempt in range(tries):
        assert r("XGROUP", "SETID" if attempt else "CREATE", F, "finance", "0") == "OK"
        began, got = time.time(), 0
        while True:
            reply = r("XREADGROUP", "GROUP", "finance", "c1", "COUNT", 500, "STREAMS", F, ">")
            if isinstance(reply, Exception):
                if not str(reply).startswith("FEEDGAP"):
                    continue
                gaps += 1
                break
            ids = [e[0] for e in reply[0][1]] if reply else []
            time.sleep(len(ids) / (speed * rate))
            if ids:
                r("XACK", F, "finance", *ids)
            if (got := got + len(ids)) and len(ids) < 100:
                break
        say(
            f"{'SETID' if attempt else 'CREATE'} 0: {got} entries in {time.time() - began:.2f} s, and then",
            "FEEDGAP" if isinstance(reply, Exception) else "up to date",
        )
        time.sleep(random.uniform(0.5, 2.5))
    return int(gaps > tries // 2), f"{gaps} of {tries} starts at 0 ended in FEEDGAP"


finish(main)
