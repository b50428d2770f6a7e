"""On a full cluster of one cell, a payment whose hold has a RESERVE gets OOM if a leader fails while it is under way.
CONTROL=1 leaves the faults out."""
from lib import *
import collections, itertools

E = 16
ens = lambda tag: slot(tag) * E // 16384


def main() -> tuple[int, str]:
    c = Cluster("abcde", E, serve=("--memory-limit", "64MiB"))
    c.gateway(6400)
    holds, r = 12000, Resp(6400)
    for i in range(0, holds, 100):
        todo = [
            (
                "CAS.DO",
                f"req:{{row{j}}}:hold",
                "KEEP",
                2000,
                "IFVER",
                f"{{row{j}}}:a",
                0,
                "SET",
                f"{{row{j}}}:a",
                f"hold:{j}",
                "PX",
                600000,
                "RESERVE",
                1200,
            )
            for j in range(i, i + 100)
        ]
        assert all(reply[0] == 1 for reply in r.many(todo))
    # Other keys fill the cluster, and take whatever room comes free.
    ids, done, full = itertools.count(), threading.Event(), threading.Event()

    def fill() -> None:
        r = Resp(6400)
        while not done.is_set():
            if str(r("SET", f"other:{next(ids)}", "x" * 65536)).startswith("OOM"):
                full.set()
                time.sleep(0.02)

    filler = threading.Thread(target=fill, daemon=True)
    filler.start()
    assert full.wait(30), "the cluster does not fill"
    got: collections.Counter[Any]
    led: collections.Counter[Any]
    frozen: set[Any]
    unpaid, got, refused = iter(range(holds)), collections.Counter(), []
    frozen, led = set(), collections.Counter()

    def pay() -> None:
        r = Resp(6400)
        for j in unpaid:
            # The request key is in another ensemble than the new key, so that this gets marks and not locks.
            home = next(h for h in (f"home{j}.{n}" for n in itertools.count()) if ens(h) != ens(f"fan{j}"))
            reply = r(
                "CAS.DO",
                f"req:{{{home}}}:pay",
                "KEEP",
                3000,
                "IFEQ",
                f"{{row{j}}}:a",
                f"hold:{j}",
                "SET",
                f"{{row{j}}}:a",
                f"sold:{j}",
                "SET",
                f"{{fan{j}}}:order",
                "x" * 1000,
            )
            got[str(reply).split()[0] if isinstance(reply, Exception) else reply[0]] += 1
            if str(reply).startswith("OOM"):
                refused.append(j)
                led[
                    ", ".join(what for what, tag in (("seat", f"row{j}"), ("new key", f"fan{j}"), ("request key", home)) if slot(tag) in frozen)
                    or "nothing"
                ] += 1
            if done.is_set():
                return

    payers = [threading.Thread(target=pay) for _ in range(24)]
    for t in payers:
        t.start()
    faults = 0
    while all(t.is_alive() for t in payers) and faults < 8:
        time.sleep(0.5)
        if not env("CONTROL", 0):
            p, slots = c.p[faults % 5], {s for s, port in leaders(c, faults % 5).items() if port == 7000 + 10 * (faults % 5)}
            frozen.clear()
            frozen.update(slots)
            p.send_signal(signal.SIGSTOP)
            time.sleep(0.8)
            p.send_signal(signal.SIGCONT)
        else:
            time.sleep(0.8)
        time.sleep(1)
        faults += 1
    done.set()
    for t in payers + [filler]:
        t.join()
    say("payments:", dict(got), "freezes:", 0 if env("CONTROL", 0) else faults)
    say("of those that got OOM, the frozen node had led:", dict(led))
    return int(bool(refused)), f"{len(refused)} of {sum(got.values())} reserved payments got OOM"


finish(main)
