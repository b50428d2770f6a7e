"""A consumer has pending entries. It reads them with the id 0 while some of their ensembles are down, and its gateway is then restarted. CONTROL=1 keeps the gateway."""
from lib_jobs import *

F, E = "feed:seats", 16


def main() -> tuple[int, str]:
    c = Cluster("aabbcc", E, ["--peers", 3])
    gateway = c.gateway(6400)
    r = Resp(6400)
    peers, _ = cells(c)
    home = set(peers[slot(F) * E // 16384])
    down = next(p for p in peers.values() if not home & set(p))
    c.must("feed", "add", "seats", "--prefix", "hall:", "--max-memory", "16MiB")
    r("XGROUP", "CREATE", F, "g", "$")
    r.many([("SET", f"hall:{i}", "sold") for i in range(40)])

    def read(id: Any) -> Any:
        x = r("XREADGROUP", "GROUP", "g", "c1", "BLOCK", 300, "STREAMS", F, id)
        return x[0][1] if isinstance(x, list) else []

    while r("XPENDING", F, "g")[0] < 40:
        read(">")
    for i in down:
        c.p[i].send_signal(signal.SIGSTOP)
    for _ in range(10):
        if es := read(0):
            r("XACK", F, "g", *[e[0] for e in es])
    if not env("CONTROL", 0):
        stop([gateway])
    for i in down:
        c.p[i].send_signal(signal.SIGCONT)
    time.sleep(3)
    if not env("CONTROL", 0):
        c.gateway(6400)
        r = Resp(6400)
    before = r("XPENDING", F, "g")[0]
    for _ in range(15):
        if es := read(">"):
            r("XACK", F, "g", *[e[0] for e in es])
    left = r("XPENDING", F, "g")[0]
    return int(left > 0), f"{before} were left out, and {left} never came with >"


finish(main)
