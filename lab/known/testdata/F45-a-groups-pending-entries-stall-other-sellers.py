"""Forty consumers run the loop of docs/feeds.md with the read role, while their database is down, so they acknowledge nothing.
Another seller's holds, at another gateway, then time out. CONTROL=1 lets the consumers acknowledge."""
from lib import *
from lib_sellers import *
import multiprocessing


def consume(c: Sellers, name: str) -> None:
    r = c.login("finance")
    while True:
        entries = r("XAUTOCLAIM", "feed:seats", "g", name, 30000, "0-0")
        entries = entries[1] if isinstance(entries, list) else entries
        if entries == []:
            entries = r("XREADGROUP", "GROUP", "g", name, "COUNT", 500, "BLOCK", 1000, "STREAMS", "feed:seats", ">")
            entries = entries[0][1] if isinstance(entries, list) else entries or []
        if isinstance(entries, Exception) or entries and not env("CONTROL", 0):
            time.sleep(0.1)  # an error of Tutti's, or of the database's
        elif entries:
            r("XACK", "feed:seats", "g", *[e[0] for e in entries])


def main() -> tuple[int, str]:
    c = Sellers(ensembles=256)
    c.user("arena", "--prefix", "arena:")
    c.user("finance", "--prefix", "arena:", role="read")
    c.user("club", "--prefix", "club:")
    c.gateway(6400)
    c.gateway(6401)
    c.must("feed", "add", "seats", "--prefix", "arena:", "--max-memory", "100MiB")
    arena, finance = c.login("arena"), c.login("finance")
    finance("XGROUP", "CREATE", "feed:seats", "g", "$")
    for at in range(0, 60000, 500):
        arena.many([("SET", f"arena:{i}", "sold:ann") for i in range(at, at + 500)])

    def sell(round: str, seconds: float) -> Any:
        replies, end, elections = [], time.time() + seconds, lambda: sum(c.metric(i, "tutti_elections_total") for i in range(5))

        def fan(n: int) -> None:
            r = c.login("club", 6401)
            while time.time() < end:
                began = time.time()
                replies.append((r("CAS.SET", f"club:{round}:{n}:{began}", 0, "hold", "PX", 5000), time.time() - began))
                time.sleep(0.05)

        before, fans = elections(), [threading.Thread(target=fan, args=(n,)) for n in range(16)]
        for f in fans:
            f.start()
        for f in fans:
            f.join()
        failed, times = sum(isinstance(r, Exception) for r, _ in replies), sorted(t for _, t in replies)
        say(
            f"{round}: club's holds got {tally(r for r, _ in replies)}, p99 {times[len(times) * 99 // 100] * 1000:.0f} ms; {elections() - before:.0f} elections"
        )
        return failed

    if sell("before", 4):
        return 2, "holds failed without any consumer"
    for n in range(40):
        p = multiprocessing.Process(target=consume, args=(c, f"c{n}"), daemon=True)
        p.start()
        assert p.pid
        forks.append(p.pid)
    time.sleep(6)
    failed = sell("beside the consumers", 20)
    say("pending:", str(finance("XPENDING", "feed:seats", "g"))[:40])
    return int(failed >= 10), f"{failed} holds of another seller failed"


finish(main)
