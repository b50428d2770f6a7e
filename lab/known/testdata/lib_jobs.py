"""Restores, and losses of data."""
from lib import *

failed = lambda x: isinstance(x, Exception)


def until_answered(r: Resp, *command: Any, seconds: float = 20) -> Any:
    end = time.time() + seconds
    while failed(answer := r(*command)) and str(answer).startswith(("NOTAPPLIED", "TIMEOUT")) and time.time() < end:
        time.sleep(0.1)
    return answer


def bare(zones: Sequence[str], base: int) -> Cluster:
    """Starts nodes that belong to no cluster yet."""
    d = Cluster.__new__(Cluster)
    d.zones, d.via, d.base, d.host, d.serve, d.p, d.here = list(zones), {}, base, lambda z: "127.0.0.1", (), {}, ()
    d.join = ",".join(d.at(i) for i in range(len(zones)))
    for i in range(len(zones)):
        d.start(i)
    return d


def restored(backup: str, zones: Sequence[str], base: int, *flags: Any) -> Cluster:
    d = bare(zones, base)
    d.addr = find(r"\S+@\S+", must("restore", backup, "--expect", len(zones), "--addr", d.at(0), *flags))[0]
    d.must("open")
    return d


def give_up(c: Cluster, dead: Sequence[int]) -> Any:
    """Declares dead nodes lost and gives their data up. Returns what that printed, and the slots."""
    c.addr = c.addr.split("@")[0] + "@" + ",".join(c.at(i) for i in c.p if i not in dead)
    c.must("recover", "--lost", ",".join(f"n{i}" for i in dead), "--yes")
    said = c.must("recover", "--accept-data-loss", "--yes")
    c.addr = find(r"\S+@\S+", said)[0]
    return said, {s for a, b in re.findall(r"(\d+)-(\d+)", find(r"Slots: (.*)", said)[1]) for s in range(int(a), int(b) + 1)}


def cells(c: Cluster) -> Any:
    """Maps each ensemble's number to its nodes' numbers, and returns the root's too."""
    root, *rest = ([int(n[1:]) for n in e["lists"][0]] for e in c.status()["details"])
    return dict(enumerate(rest)), root


def build(source: str, requires: str) -> str:
    d, src = tempfile.mkdtemp(dir=tmp), os.environ["TUTTI_SRC"]
    open(d + "/main.go", "w").write(source)
    open(d + "/go.mod", "w").write(
        f"module probe\ngo 1.26\nrequire github.com/brightgate/tutti v0.0.0\n{requires}\nreplace github.com/brightgate/tutti => {src}\n"
    )
    shutil.copy(src + "/go.sum", d)
    e = {k: v for k, v in os.environ.items() if k != "XDG_CACHE_HOME"}
    subprocess.run(["go", "build", "-mod=mod", "-o", "probe", "."], cwd=d, check=True, env={**e, "GOPROXY": "off", "GOFLAGS": ""})
    return d + "/probe"
