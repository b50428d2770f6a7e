"""Ann's order waits at the gateway, at the end of her connection's pipeline. A third of a second later Bob's comes on another connection.
Both name one key, but Bob's passes if both take from one pool. His delete of a key that she checks waits.
CONTROL=1 has Bob use POOL.TAKE, which waits too."""
from lib import *


def main() -> tuple[int, str]:
    c = Cluster("abcde", 16)
    c.gateway(6400)
    ann, bob, control, passed, tried = Resp(6400), Resp(6400), env("CONTROL", 0), {"take": 0, "check": 0}, 0
    for n in range(8):
        kind, pool, gate, number = ["take", "check"][n % 2], f"{{floor{n}}}", f"{{sale{n}}}:open", f"{{number{n}}}"
        assert bob("POOL.SET", pool, 1) == "OK" and bob("SET", gate, "yes") == "OK"
        # Orders that draw ticket numbers take turns at their counter, so the last is sent late.
        earlier: list[Any] = [["CAS.DO", f"req:{n}:{i}", "INCRBY", number, 1] for i in range(400)]
        own: list[Any] = ["TAKE", pool, pool + ":ann", 1] if kind == "take" else ["IFEQ", gate, "yes"]
        ann.s.sendall(b"".join(encode(*x) for x in earlier + [["CAS.DO", f"req:{n}:ann", "INCRBY", number, 1, *own]]))
        time.sleep(0.35)
        if kind == "check":
            later: list[Any] = ["DELIFEQ", gate, "yes"]
        elif control:
            later = ["POOL.TAKE", pool, pool + ":bob", 1]
        else:
            later = ["CAS.DO", f"req:{n}:bob", "TAKE", pool, pool + ":bob", 1]
        his = bob(*later)
        hers = [ann.read() for _ in range(len(earlier) + 1)][-1]
        say(f"{kind}: Ann got {hers}, and Bob's later {later[0]} got {str(his)[:50]}")
        passed[kind] += isinstance(hers, list) and hers[0] == 0
    return (
        int(any(passed.values())),
        f"Ann's earlier order was refused because of Bob's later command in {passed['take']} of 4 takes and {passed['check']} of 4 checks.",
    )


finish(main)
