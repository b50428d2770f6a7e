"""Drives the example's box office. A request is a line: verb, order, version and seats."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[3] / "examples" / "python"))
from box_office import BoxOffice, Hold, RedisCluster, Tutti

office = BoxOffice(sys.argv[1].split(","), Tutti if sys.argv[2] == "true" else RedisCluster)
for line in sys.stdin:
    verb, order, version, *seats = line.split()
    if verb == "hold":
        hold = office.hold(order, seats)
        print(hold.version if hold else 0, flush=True)
    else:
        print(int(getattr(office, verb)(Hold(order, seats, int(version))) or 0), flush=True)
