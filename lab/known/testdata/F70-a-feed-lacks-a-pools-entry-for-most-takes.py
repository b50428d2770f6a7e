"""Orders across slots take from a pool that has a subscriber. The feed must have an entry of the pool for each take.
CONTROL=1 leaves out the subscriber."""
from lib import *


def main() -> tuple[int, str]:
    c = Cluster("abcde", 4)
    c.gateway(6400)
    c.must("feed", "add", "f", "--prefix", "hall:", "--max-memory", "64MiB")
    r, pool = Resp(6400), "hall:{floor}:pool"
    assert r("POOL.SET", pool, 100000) == "OK" and r("XGROUP", "CREATE", "feed:f", "g", "$") == "OK"
    if not env("CONTROL", 0):
        subscriber = Resp(6400)
        subscriber("SUBSCRIBE", "watch:hall:")

        def listen() -> None:
            try:
                while True:
                    subscriber.read()
            except OSError:
                pass

        threading.Thread(target=listen, daemon=True).start()
        time.sleep(1)
    won = []

    def fan(f: int) -> None:
        r = Resp(6400)
        for i in range(100):
            seat = f"hall:{{row{f}}}:{i}"
            got = r(
                "CAS.DO",
                f"req:{f}:{i}",
                "IFVER",
                seat,
                0,
                "SET",
                seat,
                "hold",
                "PX",
                600000,
                "TAKE",
                pool,
                f"hall:{{floor}}:claim{f}:{i}",
                1,
                "PX",
                600000,
            )
            if isinstance(got, list) and got[0] == 1:
                won.append(f"req:{f}:{i}")

    fans = [threading.Thread(target=fan, args=(f,)) for f in range(16)]
    for t in fans:
        t.start()
    for t in fans:
        t.join()
    time.sleep(2)
    of_pool: set[Any]
    of_claims: set[Any]
    of_pool, of_claims = set(), set()
    while (got := r("XREADGROUP", "GROUP", "g", "c", "COUNT", 1000, "STREAMS", "feed:f", ">")) is not None:
        if isinstance(got, Exception):
            raise got
        for _, fields in got[0][1]:
            e = dict(zip(fields[::2], fields[1::2]))
            if "{floor}" in e["key"]:
                (of_pool if e["key"] == pool else of_claims).add(e["request"])
        r("XACK", "feed:f", "g", *[i for i, _ in got[0][1]])
    if len(won) < 500:
        return 2, f"only {len(won)} orders won"
    return (
        int(bool(set(won) - of_pool)),
        f"of {len(won)} takes, {len(set(won) - of_pool)} have no entry of the pool, and {len(set(won) - of_claims)} none of their claim",
    )


finish(main)
