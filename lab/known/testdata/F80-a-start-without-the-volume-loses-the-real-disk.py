"""Five nodes at default settings, which remember their cluster. After a power cut, LATE of them (2) start before their volumes are mounted.
Ten seconds later they are stopped, and started on their real disks, all of which are intact. The cluster should then be healthy, with the sale.
ROLL=1 reboots them one at a time instead, and sells a second seat meanwhile. CONTROL=1: the volumes are there at once."""
from lib_faults import *

LATE, ROLL = range(0 if env("CONTROL", 0) else env("LATE", 2)), env("ROLL", 0)


def main() -> tuple[int, str]:
    c = Cluster("abcde", 8)
    c.gateway(6400)
    r = Resp(6400)
    seats = ["seat1"]
    assert isinstance(r("CAS.SET", "seat1", 0, "sold:ann"), int)
    unmount = lambda i: os.rename(c.data(i), f"{tmp}/copy{i}")
    if ROLL:
        for i in LATE:
            c.kill(i)
            unmount(i)
            c.start(i)
            time.sleep(2)
            c.run("status", "--healthy", "--wait", "20s")
    else:
        c.kill(*c.p)
        for i in LATE:
            unmount(i)
        for i in range(5):
            c.start(i)
        time.sleep(10)
    if isinstance(until_answered(r, "CAS.SET", "seat2", 0, "sold:ann", seconds=3), int):
        seats.append("seat2")
    c.kill(*LATE)
    for i in LATE:
        if os.path.exists(c.data(i)):
            os.rename(c.data(i), f"{tmp}/beneath{i}")
        os.rename(f"{tmp}/copy{i}", c.data(i))
        c.start(i)
    healthy = show(c.run("status", "--healthy", "--wait", "20s")).returncode == 0
    read = [until_answered(r, "GET", s, seconds=3) for s in seats]
    if None in read:
        return 1, f"BUG: a sale is gone: {read}"
    if not healthy:
        return 1, f"BUG: every node runs on its real disk, and the cluster is not healthy; the sold seats read {[str(v)[:40] for v in read]}"
    return 0, f"healthy, and the sold seats read {read}"


finish(main)
