"""Five nodes with a limit of 4 GiB hold about 65 MiB each, which is under 2% of that. A node with 24 MiB joins, and the cluster is rebalanced.
CONTROL=1: the five have a limit of 512 MiB, so they have reported the size of their peers."""
from lib import *


class Sized(Cluster):
    def start(c, i: int) -> None:
        limit = "24MiB" if i == 5 else "512MiB" if env("CONTROL", 0) else "4GiB"
        c.p[i] = spawn("serve", "--name", f"n{i}", "--data", c.data(i), "--listen", c.at(i), "--join", c.join, "--memory-limit", limit)


def main() -> tuple[int, str]:
    c = Sized("aaaaa", 128)
    c.gateway(6400)
    r = Resp(6400)
    for at in range(0, 60000, 500):
        todo = [("SET", f"seat:{n}", "x" * 900) for n in range(at, at + 500)]
        while todo:
            todo = [t for t, a in zip(todo, r.many(todo)) if a != "OK"]
    time.sleep(3)
    c.zones.append("a")
    c.start(5)
    while len(c.status()["nodes"]) < 6:
        time.sleep(0.2)
    c.must("status", "--healthy", "--wait", "30s")
    say(f"each old node holds {c.metric(0, 'tutti_key_bytes') / 2**20:.0f} MiB")
    say(c.must("rebalance"))
    most, end = 0.0, time.time() + 40
    while time.time() < end:
        most = max(most, c.metric(5, "tutti_key_bytes"))
        time.sleep(0.2)
    used = c.metric(5, "tutti_key_bytes")
    say(c.run("status").said())
    return int(used > 24 * 2**20), f"n5 has {used / 2**20:.1f} MiB of keys, at most {most / 2**20:.1f}, and its limit is 24"


finish(main)
