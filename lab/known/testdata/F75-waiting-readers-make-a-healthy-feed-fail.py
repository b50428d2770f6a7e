"""In a healthy cluster whose sites are 45 ms apart, consumers that wait at a gateway make another's XREADGROUP fail with
"some ensembles do not answer". CONTROL=1 takes the delay away, and WAITING=0 leaves those consumers out."""
from lib import *
import collections


def main() -> tuple[int, str]:
    trip = 0 if env("CONTROL", 0) else env("RT", 45)
    via, host, _ = regions({"ab": trip, "ac": trip, "bc": trip})
    c = Cluster("aabbc", 16, via=via, host=host)
    c.must("feed", "add", "f", "--prefix", "hall:", "--max-memory", "10MB")
    path = tmp + "/gateway"
    spawn("gateway", "--addr", c.addr, "--socket", path, via=via["a"])
    time.sleep(3)
    r = Resp(path)
    if r("XGROUP", "CREATE", "feed:f", "g", "$") != "OK":
        raise RuntimeError("no group")
    waiting = []
    for i in range(env("WAITING", 48)):
        waiting.append(Resp(path))
        waiting[-1].s.sendall(encode("XREADGROUP", "GROUP", "g", f"c{i}", "BLOCK", 0, "STREAMS", "feed:f", ">"))
        time.sleep(0.037)
    replies: collections.Counter[Any]
    replies, keys_fail = collections.Counter(), 0
    for i in range(20):
        reply = r("XREADGROUP", "GROUP", "g", "me", *(["BLOCK", 100] if i % 2 else []), "STREAMS", "feed:f", ">")
        replies[str(reply)] += 1
        keys_fail += any(isinstance(x, Exception) for x in r.many([["GET", f"probe:{j}"] for j in range(100)]))
    say(dict(replies))
    if keys_fail or c.run("status", "--healthy").returncode:
        raise RuntimeError("the cluster is not healthy")
    failed = 20 - replies["None"]
    return int(failed > 1), f"{failed} of 20 reads of an empty feed failed, while every ensemble answered reads of keys"


finish(main)
