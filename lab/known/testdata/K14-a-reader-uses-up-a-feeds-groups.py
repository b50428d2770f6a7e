"""A user with the read role creates groups until it is refused. The admin must still be able to create one. CONTROL=1 creates only one."""
from lib_sellers import *


def main() -> tuple[int, str]:
    c = Sellers("abc", 4, init=["--peers", 3])
    c.gateway()
    c.user("finance", role="read")
    c.must("feed", "add", "sales", "--prefix", "seat:", "--max-memory", "4MiB")

    def create(r: Resp, group: str) -> Any:
        while str(reply := r("XGROUP", "CREATE", "feed:sales", group, "$")).startswith(("NOTAPPLIED", "TIMEOUT")):
            time.sleep(0.1)
        return "OK" if str(reply).startswith("BUSYGROUP") else reply

    reader = c.login("finance")
    say("the reader's groups:", tally(create(reader, f"g{g}") for g in range(1 if env("CONTROL", 0) else 17)))
    reply = create(c.login("default"), "orders")
    return int(reply != "OK"), f"the admin's group: {reply}"


finish(main)
