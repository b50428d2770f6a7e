"""An evenly spread CSV file of short seats needs more memory than the nodes have. The import should write nothing.
CONTROL=1 gives the seats values of 64 bytes, and the file is then refused."""
from lib import *

CONTROL, SEATS = env("CONTROL", 0), env("SEATS", 400000)


def main() -> tuple[int, str]:
    c = Cluster("abc", 64, init=("--peers", 3), serve=("--memory-limit", "32MiB"))
    c.gateway(6379)
    r = Resp(6379)
    hold = lambda n: r("CAS.DO", f"req:{{x{n}}}", "IFVER", f"other:{{x{n}}}", 0, "SET", f"other:{{x{n}}}", "hold:ann", "PX", 600000)
    assert hold(0)[0] == 1
    with open(tmp + "/gig.csv", "w") as f:
        f.write("key,value\n")
        for i in range(SEATS):
            f.write(f"gig:{{row{i // 20}}}:{i % 20},{'sold'.ljust(64 if CONTROL else 0, '.')}\n")
    p = c.run("import", tmp + "/gig.csv")
    say("the import ended with", p.returncode, "and said:", next(l for l in reversed(p.said().splitlines()) if l.startswith(("tutti:", "Imported"))))
    time.sleep(2)
    written, fill = r("DBSIZE") - 2, c.metric(0, "tutti_key_bytes") / (32 << 20)
    refused = [str(x)[:60] for n in range(1, 51) if isinstance(x := hold(n), Exception)]
    say(f"{written} of {SEATS} keys were written; a node is {fill:.0%} full; {len(refused)} of 50 holds of another show are refused", refused[:1])
    if written > 0 and (p.returncode or fill > 0.95):
        return 1, "BUG: the import wrote keys although they do not fit"
    return 0, "the import fitted, or wrote nothing"


finish(main)
