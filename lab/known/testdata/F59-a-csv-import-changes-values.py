"""A CSV file that Python's csv module has written is imported, and two of its values are stored otherwise than they are spelled.
One has a line end of two characters within its quotes. The other begins with a space, in a file whose header has a quoted name with ", " in it.
CONTROL=1 gives the first a plain line feed, and the header a plain name."""
from lib import *
import csv

CONTROL = env("CONTROL", 0)


def main() -> tuple[int, str]:
    c = Cluster("abc", 16, init=("--peers", 3))
    c.gateway(6379)
    r = Resp(6379)
    wrong = 0
    for show, header, value in (
        ("a", ["key", "value"], "sold:Ann\nby phone" if CONTROL else "sold:Ann\r\nby phone"),
        ("b", ["key", "value", "note" if CONTROL else "note, if any"], "  12:Ann"),
    ):
        rows = [[f"{show}:{i}", value, "x"][: len(header)] for i in range(2)]
        with open(f"{tmp}/{show}.csv", "w", newline="") as f:
            csv.writer(f).writerows([header] + rows)
        status, stored = c.run("import", f"{tmp}/{show}.csv").returncode, r("GET", f"{show}:0")
        say(f"the file has {value!r}; the import ended with {status}; the key holds {stored!r}")
        wrong += stored != (value if status == 0 else None)
    return (1, f"BUG: {wrong} values were changed") if wrong else (0, "the values are as they were spelled")


finish(main)
