"""A gateway on a link of 30 Mbit/s never delivers a backlog, since each fetch of up to 8 MiB must end within 1.4 s, and is then begun afresh.
The consumer is the manual's, with COUNT 500, and the values have 16 KB. CONTROL=1 asks for 50 at a time."""
from lib import *
import collections


def main() -> tuple[int, str]:
    via, host, _ = regions({})
    c = Cluster("abcde", 16, via={z: via["a"] for z in "abcde"}, host=lambda z: host("a"))
    c.must("feed", "add", "f", "--prefix", "order:", "--max-memory", "100MB")
    for z in "ac":
        spawn("gateway", "--addr", c.addr, "--socket", f"{tmp}/{z}", via=via[z])
    time.sleep(3)
    near, far = Resp(tmp + "/a"), Resp(tmp + "/c")
    if far("XGROUP", "CREATE", "feed:f", "g", "$") != "OK":
        raise RuntimeError("no group")
    total = 1000
    for i in range(0, total, 50):
        if set(near.many([["SET", f"order:{{show}}:{i + j}", "x" * 16000] for j in range(50)])) != {"OK"}:
            raise RuntimeError("a write failed")
    subprocess.run([*via["a"], *"tc qdisc add dev wana root tbf rate 30mbit burst 64kb latency 100ms".split()], check=True)
    got: set[Any]
    errors: collections.Counter[Any]
    got, errors, began = set(), collections.Counter(), time.time()
    while len(got) < total and time.time() < began + 45:
        reply = far("XAUTOCLAIM", "feed:f", "g", "c1", 30000, 0)
        entries = reply[1] if isinstance(reply, list) else []
        if not entries:
            reply = far("XREADGROUP", "GROUP", "g", "c1", "COUNT", 50 if env("CONTROL", 0) else 500, "BLOCK", 1000, "STREAMS", "feed:f", ">")
            entries = reply[0][1] if isinstance(reply, list) else []
        if entries:
            got.update(i for i, _ in entries)
            far("XACK", "feed:f", "g", *[i for i, _ in entries])
        else:
            errors[str(reply)] += 1
            time.sleep(0.1)
    sent = find(r"Sent (\d+)", subprocess.run([*via["a"], *"tc -s qdisc show dev wana".split()], capture_output=True, text=True).stdout)[1]
    return (
        int(len(got) < total),
        f"{len(got)} of {total} entries (16 MB) in {time.time() - began:.0f} s; the link carried {int(sent) // 10**6} MB; other replies: {dict(errors)}",
    )


finish(main)
