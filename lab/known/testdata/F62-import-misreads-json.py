"""`tutti import` accepts three bad JSON lines, and stores something else than they say. CONTROL=1 gives their sound forms."""
from lib import *


def main() -> tuple[int, str]:
    c = Cluster("abcde", 4)
    c.gateway(6379)
    r, control, wrong = Resp(6379), env("CONTROL", 0), []

    def imported(prefix: str, fields: Any) -> Any:
        with open(path := f"{tmp}/show.jsonl", "w") as f:
            f.write(
                '{"type":"export","format":1,"prefix":"%s"}\n{"type":"string","key":"%sseat",%s}\n{"type":"end","keys":1}\n'
                % (prefix, prefix, fields)
            )
        taken = c.run("import", path).returncode == 0
        assert taken or not control
        if taken:
            c.must("open", "--prefix", prefix)
        return taken

    if imported("a:", '"value":"hold:ann","guarded":true,"left_us":%d' % (1 if control else 0)):
        time.sleep(0.5)
        if r("PTTL", "a:seat") == -1:
            wrong.append("a hold with no time left became a guarded key without a timer")
    if imported("b:", '"value":"sold:Ren%s"' % ("\\u00e9" if control else "\\udce9")) and "\ufffd" in r("GET", "b:seat"):
        wrong.append("a lone surrogate was stored as U+FFFD")
    if imported("c:", '"value":"sold:ann"' + ("" if control else ',"Value":"free"')) and r("GET", "c:seat") != "sold:ann":
        wrong.append('the unknown field "Value" replaced "value"')
    return int(bool(wrong)), "; ".join(wrong) or "each line was refused, or stored as it was meant"


finish(main)
