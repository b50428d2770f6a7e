"""Drives the box office. A request is a line: verb, order, version and seats."""

import sys

from direct_office import BoxOffice, Hold, RedisCluster, Tutti

office = BoxOffice(sys.argv[1].split(","), Tutti if sys.argv[2] == "true" else RedisCluster)
for line in sys.stdin:
    verb, order, version, *seats = line.split()
    if verb == "hold":
        hold = office.hold(order, seats)
        print(hold.version if hold else 0, flush=True)
    else:
        print(int(getattr(office, verb)(Hold(order, seats, int(version))) or 0), flush=True)
