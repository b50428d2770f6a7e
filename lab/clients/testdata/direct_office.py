"""A box office on redis-py that talks to the nodes without a gateway. docs/clients.md explains it."""

import logging
import random
import time
from collections import namedtuple

from redis.cluster import ClusterNode, RedisCluster
from redis.exceptions import ClusterError, RedisClusterException, RedisError, ResponseError, TryAgainError

HOLD_MS = 10 * 60 * 1000
GIVE_UP_SECONDS = 30

Hold = namedtuple("Hold", "order seats version")

# redis-py 4.3 logs a traceback for every redirect.
logging.getLogger("redis.cluster").setLevel(logging.CRITICAL)


class Tutti(RedisCluster):
    """A RedisCluster that does not linger on a frozen node."""

    RedisClusterRequestTTL = 2  # tries for each command: enough to follow one redirect

    def __init__(self, **options):
        super().__init__(socket_timeout=0.5, socket_connect_timeout=0.5, cluster_error_retry_attempts=1, **options)


class BoxOffice:
    """Sells seats. The seats of one hold must share a {hash tag}."""

    def __init__(self, addresses, client=Tutti):
        self.addresses, self.client = addresses, client
        self.tutti = self._connect()

    def hold(self, order, seats):
        """Takes all the seats for an order, whose id must be unique, or returns None."""
        key, version = f"order:{seats[0]}:{order}", None  # The seat gives the key its hash tag.
        if opened := self._swap([key], 0, "open", "PX", HOLD_MS) or self._find([key], "open"):
            try:
                version = self._swap(seats, 0, f"hold:{order}", key, opened, "held", "PX", HOLD_MS)
            except ResponseError as error:
                # After an error such as OOM the order is withdrawn. If that is refused, another copy has won.
                if _is_passing(error) or self._send("CAS.DEL", key, opened):
                    raise
            if not version:
                self._swap([key], opened, "closed", "PX", HOLD_MS)
        version = version or self._find(seats, f"hold:{order}")
        return Hold(order, seats, version) if version else None

    def confirm(self, hold):
        """Makes a hold permanent, or returns False if it has ended."""
        sold = f"sold:{hold.order}:{hold.version}:{len(hold.seats)}"
        return bool(self._swap(hold.seats, hold.version, sold) or self._find(hold.seats, sold))

    def release(self, hold):
        """Frees the seats, unless the hold has ended."""
        self._send("CAS.DEL", *(arg for seat in hold.seats for arg in (seat, hold.version)))

    def _swap(self, seats, version, value, *more):
        return self._send("CAS.SET", *(arg for seat in seats for arg in (seat, version, value)), *more)

    def _find(self, seats, value):
        """What refused a step may be another copy of it. Then every seat has its value, from one write."""
        found = self._send("CAS.GET", *seats)
        current = found[0][1]
        return current if all(seat == [value, current] for seat in found) else None

    def _send(self, *command):
        deadline = time.monotonic() + GIVE_UP_SECONDS
        while True:
            try:
                self.tutti = self.tutti or self._connect()
                return self.tutti.execute_command(*command)
            except (RedisError, RedisClusterException) as error:
                if not _is_passing(error) or time.monotonic() > deadline:
                    raise
                # redis-py 4.3 cannot always reload its map once a node has failed.
                self.tutti = None
                time.sleep(0.05)

    def _connect(self):
        addresses = random.sample(self.addresses, len(self.addresses))
        nodes = [ClusterNode(host, int(port)) for host, port in (a.rsplit(":", 1) for a in addresses)]
        return self.client(startup_nodes=nodes, decode_responses=True)


def _is_passing(error):
    if isinstance(error, (ClusterError, TryAgainError)) or not isinstance(error, ResponseError):
        return True
    return str(error).startswith(("TIMEOUT", "NOTAPPLIED", "CLUSTERDOWN_NOTAPPLIED"))
