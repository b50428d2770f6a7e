"""An import whose keys are all there already is refused for "other keys", if some of its own holds end while it checks.
CONTROL=1 gives the holds an hour."""
from lib import *


def main() -> tuple[int, str]:
    c = Cluster("abcab", 1024)
    c.gateway(6379)
    r = Resp(6379)
    N, first = 6000, 3600_000 if env("CONTROL", 0) else 4000
    replies = r.many([("CAS.SET", f"{{gig:row{i % 300}}}:{i}", 0, f"hold:{i}", "PX", first + 5 * i) for i in range(1500)])
    for at in range(1500, N, 1500):
        replies += r.many([("CAS.SET", f"{{gig:row{i % 300}}}:{i}", 0, f"hold:{i}", "PX", first + 5 * i) for i in range(at, at + 1500)])
    assert all(isinstance(v, int) for v in replies)
    c.must("backup", tmp + "/backup")
    export = tutti("export", tmp + "/backup", "--prefix", "{gig:")
    assert export.returncode == 0
    open(tmp + "/gig.jsonl", "w").write(export.out() + "\n")
    c.must("delete", "--prefix", "{gig:", "--yes")
    c.must("import", tmp + "/gig.jsonl")
    c.must("open", "--prefix", "{gig:")
    time.sleep(4)
    again = c.run("import", tmp + "/gig.jsonl", "--again")
    mine, cursor, others = {json.loads(l).get("key") for l in open(tmp + "/gig.jsonl")}, "0", 0
    while True:
        cursor, keys = r("SCAN", cursor, "COUNT", 1000)
        others += sum(k not in mine for k in keys)
        if cursor == "0":
            break
    return (
        int(again.returncode != 0 and others == 0),
        f"The cluster has {others} keys that are not the file's. The import exits with {again.returncode}: {again.said().splitlines()[-1]}",
    )


finish(main)
