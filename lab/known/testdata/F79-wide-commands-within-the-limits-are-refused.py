"""Commands across slots that are within every documented limit are refused, and one of them with an error that says to send it again.
CONTROL=1 gives all keys one tag."""
from lib import *


def main() -> tuple[int, str]:
    c = Cluster("abcde", 16)
    c.gateway(6400)
    r = Resp(6400)
    other = "{a}other" if env("CONTROL", 0) else "{b}other"
    keys = lambda name: [f"{{a}}{name}{i}:".ljust(1024, "k") for i in range(4095)]
    pairs = lambda name, size: [x for key in keys(name) for x in (key, "v" * size)]
    if r("MSET", *pairs("old", 10)) != "OK":
        return 2, "the keys were not stored"
    replies = [("MSETNX of 7.5 MiB", r("MSETNX", other + "1", "v", *pairs("nx", 900))) for _ in range(1 if env("CONTROL", 0) else 3)]
    replies += [("MSET of 4.0 MiB", r("MSET", other + "2", "v", *pairs("new", 10))), ("DEL of 4.0 MiB", r("DEL", other + "3", *keys("old")))]
    for what, reply in replies:
        say(f"{what}: {reply}")
    refused = sum(isinstance(reply, Exception) for _, reply in replies)
    return int(refused > 0), f"{refused} of {len(replies)} were refused"


finish(main)
