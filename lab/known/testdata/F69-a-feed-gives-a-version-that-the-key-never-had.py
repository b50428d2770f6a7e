"""A basket across slots sets a watched key whose timer ends before the apply. The feed's version is not the reply's.
CONTROL=1 gives the keys long timers."""
from lib import *


def main() -> tuple[int, str]:
    c = Cluster("abcde", 4)
    c.gateway(6400)
    c.must("feed", "add", "f", "--prefix", "hall:", "--max-memory", "64MiB")
    r, subscriber = Resp(6400), Resp(6400)
    assert r("XGROUP", "CREATE", "feed:f", "g", "$") == "OK"
    subscriber("SUBSCRIBE", "watch:hall:")

    def listen() -> None:
        try:
            while True:
                subscriber.read()
        except OSError:
            pass

    threading.Thread(target=listen, daemon=True).start()
    time.sleep(1)
    px, told = 60000 if env("CONTROL", 0) else 2, {}

    def fan(f: int) -> None:
        r = Resp(6400)
        for i in range(100):
            a, b = f"hall:{{a{f}}}:{i}", f"hall:{{b{f}}}:{i}"
            got = r("CAS.DO", f"req:{f}:{i}", "IFVER", a, 0, "SET", a, "hold", "PX", px, "IFVER", b, 0, "SET", b, "hold", "PX", px)
            if isinstance(got, list) and got[0] == 1:
                told.update({a: got[1], b: got[2]})

    fans = [threading.Thread(target=fan, args=(f,)) for f in range(16)]
    for t in fans:
        t.start()
    for t in fans:
        t.join()
    time.sleep(2)
    fed = {}
    while (got := r("XREADGROUP", "GROUP", "g", "c", "COUNT", 1000, "STREAMS", "feed:f", ">")) is not None:
        if isinstance(got, Exception):
            raise got
        for _, fields in got[0][1]:
            e = dict(zip(fields[::2], fields[1::2]))
            if e["cause"] == "set":
                fed[e["key"]] = int(e["version"])
        r("XACK", "feed:f", "g", *[i for i, _ in got[0][1]])
    if len(told) < 1000:
        return 2, f"only {len(told)} keys were held"
    wrong = [(k, v, fed.get(k)) for k, v in told.items() if fed.get(k) != v]
    return int(bool(wrong)), f"{len(wrong)} of {len(told)} keys have another version in the feed than in the reply; (key, reply, feed): {wrong[:3]}"


finish(main)
