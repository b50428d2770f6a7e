"""Of three cells, the two without the root each lose three machines for good, and a survivor of the second is down. The data is given up, so that cell's ensembles wait for it.
`tutti open` is then run. If it fails, it should have opened nothing. CONTROL=1: the survivor is up.
MODE=init: an `init` that waits for a fifth node is killed, and its hang-up is lost. The fifth then starts. With CONTROL=1 the hang-up arrives."""
from lib_faults import *

ENSEMBLES = 6


def killed_init() -> tuple[int, str]:
    join = ",".join(f"127.0.0.1:{7000 + 10 * i}" for i in range(5))
    start = lambda i: spawn(
        "serve",
        "--name",
        f"n{i}",
        "--zone",
        "abcde"[i],
        "--data",
        f"{tmp}/n{i}",
        "--listen",
        join.split(",")[i],
        "--join",
        join,
        "--memory-limit",
        "1GiB",
    )
    for i in range(4):
        start(i)
    time.sleep(1)
    init = spawn("init", "--expect", 5, "--ensembles", 8, "--addr", "127.0.0.1:7000")
    time.sleep(3)
    if not env("CONTROL", 0):
        subprocess.run(
            [
                "nft",
                "add table ip t; add chain ip t o { type filter hook output priority 0; }; add rule ip t o tcp dport 7002 tcp flags & (fin|rst) != 0 drop",
            ],
            check=True,
        )
    stop([init])
    time.sleep(2)
    start(4)
    time.sleep(8)
    return (0, "no cluster was founded") if tutti("status", "--addr", "127.0.0.1:7000").returncode else (1, "BUG: the killed init founded a cluster")


def main() -> tuple[int, str]:
    if env("MODE", "") == "init":
        return killed_init()
    c = Cluster("abcde" * 3, ENSEMBLES)
    m = members(c)
    root = m.pop(-1)
    first, second = [list(cell) for cell in sorted({tuple(nodes) for nodes in m.values()}) if not set(cell) & set(root)][:2]
    seat = "{%s}:a" % tag_in(next(e for e in m if m[e] == first), ENSEMBLES)
    c.kill(*first[:3], *second[:3])
    c.addr = only(c, *root)
    time.sleep(2)
    c.run("recover", "--lost", ",".join(f"n{i}" for i in first[:3] + second[:3]), "--yes")
    if not env("CONTROL", 0):
        c.kill(second[3])
    time.sleep(2)
    c.addr = address_in(show(c.run("recover", "--accept-data-loss", "--yes")).said())
    gateway_at(c.addr, 6400)
    r = Resp(6400)
    before = r("GET", seat)
    failed = show(c.run("open")).returncode
    after = until_answered(r, "CAS.SET", seat, 0, "sold:bob", seconds=3)
    assert isinstance(before, Exception), before
    return (
        (1, f"BUG: open failed, and a closed slot now sells: {after}")
        if failed and isinstance(after, int)
        else (0, f"open exited with {failed}, and a sale got {after}")
    )


finish(main)
