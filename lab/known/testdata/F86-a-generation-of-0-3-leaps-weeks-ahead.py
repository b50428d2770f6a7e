"""Release 0.3.0 restores a backup at a second that is a multiple of 64. The cluster is upgraded, and then gives up the data of one cell.
CONTROL=1 restores at another second."""
from lib_jobs import *
import lib

NEW, OLD, E = lib.TUTTI, os.environ["TUTTI_OLD"], 32


def main() -> tuple[int, str]:
    lib.TUTTI = OLD
    c = Cluster("abcde", E)
    c.must("backup", tmp + "/bk")
    c.end()
    for attempt in range(2):
        d = bare("aabbccddee", 7200)
        time.sleep(2)
        # The generation is the second after the one in which the restore begins.
        time.sleep((63 + 8 * env("CONTROL", 0) + 0.2 - time.time() % 64) % 64)
        d.addr = find(r"\S+@\S+", must("restore", tmp + "/bk", "--expect", 10, "--addr", d.at(0)))[0]
        d.run("open")
        d.must("status", "--healthy", "--wait", "30s")
        g = d.gateway(6400)
        version = Resp(6400)("CAS.SET", "x", 0, "y")
        stop([g])
        if env("CONTROL", 0) or (version >> 21) % 64 == 0:
            break
        d.end()
    else:
        return 2, "the restore missed that second"
    for p in d.p.values():
        p.terminate()
    for p in d.p.values():
        p.wait(30)
    lib.TUTTI = NEW
    for i in d.p:
        d.start(i)
    d.must("status", "--healthy", "--wait", "60s")
    peers, root = cells(d)
    dead = next(p for p in peers.values() if len(set(p) & set(root)) <= 2)
    d.kill(*dead)
    time.sleep(1)
    _, slots = give_up(d, dead)
    d.must("open")
    d.gateway(6401)
    r = Resp(6401)
    tag = next(t for t in map(str, range(999)) if slot(t) in slots)
    version = until_answered(r, "CAS.SET", f"{{{tag}}}x", 0, "y")
    ahead = ((version >> 21) - time.time()) / 86400
    order = lambda n: r("CAS.DO", f"req:{{{tag}}}{n}", "KEEP", 3000, "SET", f"{{{tag}}}:{n}", "a", "SET", f"{{other}}:{n}", "b")
    time.sleep(8)
    say("8 s later a new order with KEEP 3000 gets", str(order(1))[:40])
    i = (leaders(d, next(i for i in d.p if i not in dead))[slot(tag)] - 7200) // 10
    d.p[i].terminate()
    d.p[i].wait()
    time.sleep(0.5)
    after = str(order(2))[:40]
    say("after a change of leader:", after)
    return int(after.startswith("LOST")), f"the new generation is {ahead:.1f} days ahead of the clock"


finish(main)
