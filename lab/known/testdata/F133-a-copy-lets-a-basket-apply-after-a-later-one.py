"""One connection pipelines a payment for a seat that is absent, and then a hold of that seat. A copy of the payment goes to another gateway.
The first connection must get [0, 1] or NOTAPPLIED for its payment. CONTROL=1 sends no copy."""
from lib import *


def main() -> tuple[int, str]:
    c = Cluster("abcde", 4)
    c.gateway(6400)
    c.gateway(6401)
    subscriber = Resp(6400)
    subscriber("SUBSCRIBE", "watch:show:")

    def listen() -> None:
        while subscriber.s.recv(1 << 20):
            pass

    threading.Thread(target=listen, daemon=True).start()
    time.sleep(1)
    answers: list[tuple[Any, Any]] = []
    wrong: list[tuple[Any, Any]] = []
    end = time.time() + env("SECONDS_AT_MOST", 60)

    def caller(f: int) -> None:
        r, other, i = Resp(6400), Resp(6401), 0
        r("HELLO", 2)
        other("HELLO", 2)
        while time.time() < end and not wrong:
            seat, n = f"show:{{row{f}}}:{(i := i + 1)}", f"{f}:{i}"
            pay = ("CAS.DO", f"show:{{orders}}:pay{n}", "IFEQ", seat, "hold", "SET", seat, "sold")
            hold = ("CAS.DO", f"req:{{row{f}}}:hold{n}", "IFVER", seat, 0, "SET", seat, "hold", "PX", 60000, "IFVER", f"show:{{fan{f}}}", 0)
            r.s.sendall(encode(*pay) + encode(*hold))
            if not env("CONTROL", 0):
                time.sleep(i % 7 * 0.002)
                other(*pay)
            answers.append(pair := (r.read(), r.read()))
            if isinstance(pair[0], list) and pair[0][0] == 1:
                wrong.append(pair)

    callers = [threading.Thread(target=caller, args=(f,)) for f in range(16)]
    for t in callers:
        t.start()
    for t in callers:
        t.join()
    if not wrong and sum(a == [0, 1] for a, _ in answers) < 100:
        return 2, f"too few refusals: {answers[:2]}"
    return int(bool(wrong)), f"of {len(answers)} pairs, {len(wrong)} were told that the first basket succeeded, which needs the second: {wrong[:1]}"


finish(main)
