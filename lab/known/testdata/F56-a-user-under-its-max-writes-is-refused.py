"""A seller sends a steady 85% of its --max-writes to one pool at a time, and moves to a pool with another leader every 3 s.
CONTROL=1 stays with one pool. ROLL=1 stays with one pool too, but restarts the nodes one by one."""
from lib import *
from lib_sellers import *


def main() -> tuple[int, str]:
    c = Sellers()
    c.user("arena", "--prefix", "arena:", "--max-writes", 1000)
    c.gateway()
    replies: list[Any]
    r, replies, sent = c.login("arena"), [], 0
    threading.excepthook = lambda _: None
    threading.Thread(target=lambda: replies.extend(r.read() for _ in range(10**9)), daemon=True).start()
    time.sleep(3)

    def roll() -> None:
        for i in range(5):
            time.sleep(2)
            c.p[i].terminate()
            c.p[i].wait()
            c.start(i)
            c.run("status", "--healthy", "--wait", "20s")

    rolling = threading.Thread(target=roll if env("ROLL", 0) and not env("CONTROL", 0) else None)
    rolling.start()
    began = last = time.time()
    while (now := time.time()) < began + 24:
        if now - last < 0.02:
            time.sleep(0.02 - (now - last))  # it never catches up, so it never bursts
        last, pool = time.time(), "arena:{show%d}" % (0 if env("CONTROL", 0) or env("ROLL", 0) else (now - began) // 3)
        r.s.sendall(b"".join(encode("POOL.TAKE", pool, f"{pool}:{sent + i}", 1, "OF", 10**6, "PX", 5000) for i in range(17)))
        sent += 17
    rolling.join()
    time.sleep(2)
    refused = sum(str(reply).startswith("OOM") for reply in replies)
    return int(refused > 20), f"at {sent / 24:.0f} writes a second, with a limit of 1000, {refused} of {sent} holds got OOM"


finish(main)
