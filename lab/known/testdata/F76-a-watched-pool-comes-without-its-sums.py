"""A subscriber gets an item of a pool without `held` and `sold`, if one message has both a take and the pool's end.
CONTROL=1 keeps the request keys outside the watched prefix, so that writes are not joined into one message."""
from lib import *


def main() -> tuple[int, str]:
    c = Cluster("abcde", 16)
    c.gateway(6400)
    c.gateway(6401)
    w = Resp(6400)
    w("SUBSCRIBE", "watch:show:")
    requests = "req:" if env("CONTROL", 0) else "show:req:"
    items, bare, end = [0], [], time.time() + 20

    def listen() -> None:
        while True:
            try:
                message = json.loads(w.read()[2])
            except OSError:
                return  # the test has ended
            for item in message.get("items", []):
                if ":limit:" in item["key"] and not item.get("deleted"):
                    items[0] += 1
                    if "held" not in item:
                        bare.append(item)

    def fan(n: int) -> None:
        q, i = Resp(6400 + n % 2), 0
        while time.time() < end:
            i += 1
            claim = f"show:{{a}}:claim:{n}:{i}"
            if n % 4 == 0:
                q("CAS.DO", f"{requests}{{a}}{n}:{i}", "IFVER", "show:{b}:seat", 7, "SET", "show:{c}:seat", "x")  # refused
            elif isinstance(reply := q("POOL.TAKE", f"show:{{a}}:limit:{n}", claim, 1, "MAX", 6, "PX", 600000), list):
                q("CAS.DEL", claim, reply[0])

    threading.Thread(target=listen, daemon=True).start()
    time.sleep(1)
    threads = [threading.Thread(target=fan, args=(n,)) for n in range(12)]
    for t in threads:
        t.start()
    for t in threads:
        t.join()
    time.sleep(1)
    if items[0] < 100:
        raise RuntimeError("too few items")
    return int(bool(bare)), f"{len(bare)} of {items[0]} items of pools had no sums, such as {bare[:1]}"


finish(main)
