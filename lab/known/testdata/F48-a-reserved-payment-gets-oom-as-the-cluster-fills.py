"""On a cluster of one cell that hovers at its limit, a payment whose hold has a RESERVE gets OOM, if the key that it adds is in the
ensemble of its request key. CONTROL=1 puts the request key in another ensemble."""
from lib import *
import collections, itertools, random

E = 16
ens = lambda tag: slot(tag) * E // 16384


def main() -> tuple[int, str]:
    c = Cluster("abcde", E, serve=("--memory-limit", "48MiB"))
    c.gateway(6400)
    holds, r = env("HOLDS", 6000), Resp(6400)
    for i in range(0, holds, 100):
        for reply in r.many(
            [
                (
                    "CAS.DO",
                    f"req:{{row{j}}}:hold",
                    "KEEP",
                    1000,
                    "IFVER",
                    f"{{row{j}}}:a",
                    0,
                    "SET",
                    f"{{row{j}}}:a",
                    f"hold:{j}",
                    "PX",
                    600000,
                    "RESERVE",
                    2048,
                )
                for j in range(i, i + 100)
            ]
        ):
            assert reply[0] == 1, reply
    others: collections.Counter[Any]
    done, others = threading.Event(), collections.Counter()

    def crowd(t: int) -> None:  # Other fans' holds, which are abandoned, keep the cluster at its limit.
        r = Resp(6400)
        for n in itertools.count():
            if done.is_set():
                return
            k = f"{{other{t}.{n}}}"
            reply = r(
                "CAS.DO", "req:" + k, "KEEP", 1000, "IFVER", k, 0, "SET", k, "hold", "PX", random.randrange(1000, 4000), "RESERVE", env("SIZE", 65536)
            )
            others[str(reply).split()[0]] += 1
            time.sleep(0.002)

    crowds = [threading.Thread(target=crowd, args=(t,), daemon=True) for t in range(4)]
    for t in crowds:
        t.start()
    time.sleep(3)
    got: collections.Counter[Any]
    todo, got, refused, end = iter(range(holds)), collections.Counter(), [], time.time() + env("SECS", 30)

    def pay() -> None:
        r = Resp(6400)
        for j in todo:
            fan = f"fan{j}"
            home = fan if not env("CONTROL", 0) else next(h for h in (f"home{j}.{n}" for n in itertools.count()) if ens(h) != ens(fan))
            reply = r(
                "CAS.DO",
                f"req:{{{home}}}:pay",
                "KEEP",
                2000,
                "IFEQ",
                f"{{row{j}}}:a",
                f"hold:{j}",
                "SET",
                f"{{row{j}}}:a",
                f"sold:{j}",
                "SET",
                f"{{{fan}}}:order",
                "x" * 1000,
            )
            got[str(reply)[:70] if isinstance(reply, Exception) else reply[0]] += 1
            if str(reply).startswith("OOM"):
                refused.append(j)
            if time.time() > end:
                return
            time.sleep(0.02)

    payers = [threading.Thread(target=pay) for _ in range(8)]
    for t in payers:
        t.start()
    for t in payers:
        t.join()
    done.set()
    for t in crowds:
        t.join()
    say("other holds:", dict(others))
    say("payments:", dict(got))
    if not others["OOM"]:
        return 2, "the cluster was never full"
    return int(bool(refused)), f"{len(refused)} of {sum(got.values())} reserved payments got OOM"


finish(main)
