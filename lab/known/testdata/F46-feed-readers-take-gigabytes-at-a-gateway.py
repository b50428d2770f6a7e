"""600 consumers of one group start on a backlog of 60 MB, and give no COUNT. The gateway's memory should stay near 1 GiB and 256 KiB a connection.
CONTROL=1 has the same connections read as many bytes with MGET."""
from lib import *

threading.excepthook = lambda _: None  # the gateway closes some connections of the control


def main() -> tuple[int, str]:
    c = Cluster("abcde", 16)
    g = c.gateway(6400)
    r = Resp(6400)
    r("HELLO", 2)
    c.must("feed", "add", "docs", "--prefix", "doc:", "--max-memory", "200MiB")
    r("XGROUP", "CREATE", "feed:docs", "g", "$")
    for i in range(600):  # Few large entries take little CPU to send, so even slow nodes send enough before the reads time out.
        while r("SET", f"doc:{{{i % 100}}}:{i}", "v" * 100000) != "OK":
            time.sleep(0.1)
    r("SET", "big", "v" * 10**6)
    rss = lambda what="VmRSS": int(find(what + r":\s+(\d+)", open(f"/proc/{g.pid}/status").read())[1]) >> 10
    got: dict[Any, Any]
    before, got, go = rss(), {}, threading.Event()

    def consume(n: int, r: Resp) -> None:
        r("HELLO", 2)
        go.wait()
        while time.time() < end:
            if env("CONTROL", 0):
                reply = r("MGET", *["big"] * 8)
            else:
                reply = r("XREADGROUP", "GROUP", "g", f"c{n}", "BLOCK", 1000, "STREAMS", "feed:docs", ">")
            what = str(reply)[:50] if isinstance(reply, Exception) else "data" if reply else "null"
            got[what] = got.get(what, 0) + 1
            if what == "data" and not env("CONTROL", 0):
                r("XACK", "feed:docs", "g", *[e[0] for e in reply[0][1]])
            if isinstance(reply, Exception):
                time.sleep(0.1)

    for n, one in enumerate([Resp(6400) for _ in range(600)]):
        threading.Thread(target=consume, args=(n, one), daemon=True).start()
    end, allowed = time.time() + 60, 1024 + 600 // 4 + 100
    go.set()
    while (peak := rss("VmHWM")) <= allowed and time.time() < end:
        time.sleep(5)
        r("XGROUP", "SETID", "feed:docs", "g", 0)  # The backlog is there again.
    say("replies:", dict(got))
    return int(peak > allowed), f"the gateway went from {before} MiB to {peak} MiB"


finish(main)
