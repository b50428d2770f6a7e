"""A compressed export, a workbook and a JSON array are refused with advice on CSV quotes or columns. Each must be imported, or the error
must name its form. CONTROL=1 gives the plain export."""
from lib import *
import gzip, io, zipfile


def main() -> tuple[int, str]:
    c = Cluster("abc", 8, init=["--peers", "3"])
    c.gateway(6379)
    r = Resp(6379)
    r.many([("SET", f"seat:e01:{{row{n}}}:a", f"sold:{n}") for n in range(20)])
    c.must("backup", tmp + "/backup")
    text = tutti("export", tmp + "/backup", "--prefix", "seat:e01:").out() + "\n"
    book = io.BytesIO()
    with zipfile.ZipFile(book, "w", zipfile.ZIP_DEFLATED) as z:
        z.writestr("[Content_Types].xml", "<Types/>")
        z.writestr("xl/workbook.xml", "<workbook/>")
    files = (
        {"plain": (text.encode(), "")}
        if env("CONTROL", 0)
        else {
            "gzip": (gzip.compress(text.encode(), mtime=0), "gzip|gunzip|compress"),
            "workbook": (book.getvalue(), "xlsx|workbook|excel|zip|spreadsheet|save"),
            "array": (json.dumps([json.loads(line) for line in text.splitlines()], indent=2).encode(), "json|array"),
        }
    )
    unclear = 0
    for form, (data, cause) in files.items():
        open(tmp + "/file", "wb").write(data)
        p = c.run("import", tmp + "/file")
        say(f"{form}: {p.said().splitlines()[-1]}")
        unclear += p.returncode != 0 and not (cause and re.search(cause, p.said(), re.I))
    return int(unclear > 0), f"{unclear} of {len(files)} refusals do not name the cause"


finish(main)
