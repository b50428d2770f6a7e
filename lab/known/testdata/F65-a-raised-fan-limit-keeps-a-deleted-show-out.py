"""A fan has 4 tickets of a show, under a limit of 6 for all shows. The show is exported. The limit is raised to 8, and she buys 4 of another show.
The first show is deleted, and imported again. CONTROL=1 has her buy only 2 more."""
from lib_jobs import *


def main() -> tuple[int, str]:
    c = Cluster("abc", 8, ["--peers", 3])
    c.gateway(6400)
    r = Resp(6400)
    assert r("POOL.TAKE", "fan:{ann}", "gig:{ann}:1", 4, "MAX", 6)
    r("CAS.SET", "gig:{row1}:a", 0, "sold:bob")
    c.must("backup", tmp + "/backup")
    export = tutti("export", tmp + "/backup", "--prefix", "gig:")
    open(tmp + "/gig.jsonl", "w").write(export.out() + "\n")
    assert r("POOL.TAKE", "fan:{ann}", "other:{ann}:1", 2 if env("CONTROL", 0) else 4, "MAX", 8)
    c.must("delete", "--prefix", "gig:", "--yes")
    say(c.run("import", tmp + "/gig.jsonl").said().splitlines()[-1])
    c.run("open", "--prefix", "gig:")
    seat = r("GET", "gig:{row1}:a")
    return int(seat != "sold:bob"), f"Bob's seat is now {seat}"


finish(main)
