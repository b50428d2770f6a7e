"""Faults of disks, and ways to find what they hit."""
from lib import *


def until_answered(r: Resp, *command: Any, seconds: float = 30) -> Any:
    end = time.time() + seconds
    while isinstance(answer := r(*command), Exception) and time.time() < end:
        time.sleep(0.1)
    return answer


def tag_in(ensemble: int, of: int) -> str:
    return next(t for t in map("row{}".format, range(10**6)) if slot(t) * of // 16384 == ensemble)


def address_in(text: str) -> str:
    return find(r"[0-9a-f-]{16,}@\S+", text)[0]


def only(c: Cluster, *some: Any) -> str:
    return c.addr.split("@")[0] + "@" + ",".join(map(c.at, some))


def show(p: Process) -> Process:
    words = p.command[1 : p.command.index("--addr")] if "--addr" in p.command else p.command[1:]
    say(f"$ tutti {' '.join(words)}\n{p.said()}\n(exit {p.returncode})")
    return p


def copy_disk(c: Cluster, i: int) -> None:
    c.p[i].send_signal(signal.SIGSTOP)
    time.sleep(0.03)
    subprocess.run(["cp", "-a", "--sparse=always", c.data(i), f"{tmp}/copy{i}"], check=True)
    c.p[i].send_signal(signal.SIGCONT)
    c.must("status", "--healthy", "--wait", "60s")


def put_back(c: Cluster, i: int) -> None:
    shutil.rmtree(c.data(i))
    shutil.move(f"{tmp}/copy{i}", c.data(i))


def gateway_at(addr: str, port: int, *flags: Any) -> Process:
    p = spawn("gateway", "--addr", addr, "--listen", f"127.0.0.1:{port}", *flags)
    for _ in range(100):
        try:
            Resp(port)
            return p
        except OSError:
            time.sleep(0.1)
    raise RuntimeError("the gateway does not listen")


def credentials() -> tuple[str, str]:
    must("certs", "--dir", tmp + "/certs")
    os.environ.update(TUTTI_CA=tmp + "/certs/ca.crt", TUTTI_PASSWORD=open(tmp + "/certs/admin.password").read().strip())
    return "--credentials", tmp + "/certs"


def members(c: Cluster) -> dict[int, list[int]]:
    """Maps each ensemble to the numbers of its nodes. The root is -1."""
    return {e["id"]: sorted(int(n[1:]) for n in e["lists"][0]) for e in c.status()["details"]}
