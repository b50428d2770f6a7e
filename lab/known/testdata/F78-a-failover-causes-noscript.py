"""A gateway is restarted, so it forgets a script that the slot's leader still has. Its callers go on using EVALSHA in transactions and under ONCE,
loading the script only after NOSCRIPT. The leader then fails. CONTROL=1 does not restart the gateway."""
from lib_jobs import *


def main() -> tuple[int, str]:
    c = Cluster("abc", 8, ["--peers", 3])
    gateway = c.gateway(6400)
    r = Resp(6400)
    text = "return redis.call('INCR', KEYS[1])"
    sha = r("SCRIPT", "LOAD", text)
    run = ("EVALSHA", sha, 1, "{gig}:refunds")
    both = lambda n: [r("ONCE", f"req:{{gig}}:{n}", *run), r.many([("MULTI",), ("INCR", "{gig}:orders"), run, ("EXEC",)])[-1]]
    both(0)
    if not env("CONTROL", 0):
        stop([gateway])
        c.gateway(6400)
        r = Resp(6400)
    if "NOSCRIPT" in str(before := both(1)):
        r("SCRIPT", "LOAD", text)
    c.kill((leaders(c)[slot("gig")] - c.base) // 10)
    time.sleep(2)
    after = both(2)
    return int("NOSCRIPT" in str(after)), f"before the failover: {before}; after it: {after}"


finish(main)
