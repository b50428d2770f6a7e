"""Shared by the scripts in this folder. They need only Python 3, and a network namespace of their own:
   TUTTI=path/to/tutti unshare -n sh -c 'ip link set lo up; exec python3 SCRIPT'
Exit status: 1 if the bug shows, 0 if not, 2 if the set-up failed."""
import binascii, fcntl, heapq, json, mmap, os, re, select, shutil, signal, socket, struct, subprocess, sys, tempfile, threading, time, traceback
from typing import Any, Callable, Iterable, Sequence

TUTTI = os.environ["TUTTI"]
tmp = tempfile.mkdtemp()
procs: list[Any] = []
forks: list[int] = []
os.environ.update(XDG_CACHE_HOME=tmp + "/cache", XDG_STATE_HOME=tmp + "/state")
env = lambda name, default: type(default)(os.environ.get(name, default))
say = lambda *a: print(*a, flush=True)


class Process(subprocess.Popen[bytes]):
    def __init__(self, command: list[str], log: str) -> None:
        super().__init__(command, stdout=open(log, "w"), stderr=open(log + ".err", "w"))
        self.command, self.log = command, log

    def out(self) -> str:
        return open(self.log).read().strip()

    def said(self) -> str:
        return (self.out() + "\n" + open(self.log + ".err").read()).strip()


def spawn(*args: Any, via: Any = (), exe: str | None = None) -> Process:
    procs.append(p := Process([*via, exe or TUTTI, *map(str, args)], f"{tmp}/log{len(procs)}"))
    return p


def find(pattern: str, text: str, flags: int = 0) -> re.Match[str]:
    if found := re.search(pattern, text, flags):
        return found
    raise RuntimeError(f"nothing like {pattern} in {text}")


def stop(some: Any) -> None:
    some = list(some)
    for p in some:
        p.kill()
    for p in some:
        p.wait()


def tutti(*args: Any, timeout: float = 120, via: Any = ()) -> Process:
    p = spawn(*args, via=via)
    try:
        p.wait(timeout)
    except subprocess.TimeoutExpired:
        stop([p])
    return p


def must(*args: Any, **kw: Any) -> str:
    p = tutti(*args, **kw)
    if p.returncode:
        raise RuntimeError(f"{args}: {p.said()}")
    return p.said()


class Cluster:
    """zones has one letter for each node. via maps a zone to the prefix that runs a command there."""

    def __init__(
        c,
        zones: Sequence[str],
        ensembles: int,
        init: Sequence[Any] = (),
        base: int = 7000,
        via: Any = None,
        host: Callable[[str], str] = lambda z: "127.0.0.1",
        serve: Sequence[Any] = (),
    ) -> None:
        c.p: dict[int, Process]
        c.zones, c.via, c.base, c.host, c.serve, c.p = list(zones), via or {}, base, host, serve, {}
        c.join = ",".join(c.at(i) for i in range(len(zones)))
        c.here = c.via.get(zones[0], ())
        for i in range(len(zones)):
            c.start(i)
        c.addr = c.join = find(r"\S+@\S+", must("init", "--expect", len(zones), "--ensembles", ensembles, "--addr", c.at(0), *init, via=c.here))[0]
        c.addr = c.join = c.addr.split("@")[0] + "@" + ",".join(c.at(i) for i in range(len(zones)))
        c.must("status", "--healthy", "--wait", "60s")

    def at(c, i: int) -> str:
        return f"{c.host(c.zones[i])}:{c.base + 10 * i}"

    def data(c, i: int) -> str:
        return f"{tmp}/{c.base}-n{i}"

    def start(c, i: int) -> None:
        c.p[i] = spawn(
            "serve",
            "--name",
            f"n{i}",
            "--zone",
            c.zones[i],
            "--data",
            c.data(i),
            "--listen",
            c.at(i),
            "--join",
            c.join,
            "--memory-limit",
            "2GiB",
            *(["--insecure"] if c.via else []),
            *c.serve,
            via=c.via.get(c.zones[i], ()),
        )

    def kill(c, *some: Any) -> None:
        stop(c.p[i] for i in some)

    def run(c, *args: Any, via: Any = None, **kw: Any) -> Process:
        return tutti(*args, "--addr", c.addr, via=via or c.here, **kw)

    def must(c, *args: Any, **kw: Any) -> str:
        return must(*args, "--addr", c.addr, via=c.here, **kw)

    def status(c, **kw: Any) -> Any:
        return json.loads(c.run("status", "--json", "--details", **kw).out())

    def cpu(c, i: int) -> float:
        return sum(map(int, open(f"/proc/{c.p[i].pid}/stat").read().rsplit(")")[-1].split()[11:13])) / 100

    def rss(c, i: int) -> int:
        return int(find(r"RssAnon:\s+(\d+)", open(f"/proc/{c.p[i].pid}/status").read())[1]) * 1024

    def metric(c, i: int, name: str) -> float:
        import urllib.request

        text = (
            urllib.request.build_opener(urllib.request.ProxyHandler({}))
            .open(f"http://127.0.0.1:{c.base + 10 * i + 2}/metrics", timeout=5)
            .read()
            .decode()
        )
        return sum(float(l.split()[-1]) for l in text.splitlines() if re.match(name + r"[ {]", l))

    def gateway(c, port: int) -> Process:
        p = spawn("gateway", "--addr", c.addr, "--listen", f"127.0.0.1:{port}")
        for _ in range(200):
            try:
                if not isinstance(Resp(port)("GET", "probe"), Exception):
                    return p
            except OSError:
                pass
            time.sleep(0.1)
        raise RuntimeError("the gateway does not serve")

    def end(c) -> None:
        c.kill(*c.p)
        for i in c.p:
            shutil.rmtree(c.data(i), ignore_errors=True)


def encode(*args: Any) -> bytes:
    words = [a if isinstance(a, bytes) else str(a).encode() for a in args]
    return b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(a), a) for a in words)


class Resp:
    """The least Redis client. An error reply is returned, as an Exception."""

    text = "utf-8"
    s: socket.socket

    def __init__(r, port: int | str) -> None:
        if isinstance(port, str):
            r.s = socket.socket(socket.AF_UNIX)
            r.s.settimeout(20)
            r.s.connect(port)
        else:
            r.s = socket.create_connection(("127.0.0.1", port), 20)
            r.s.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        r.f = r.s.makefile("rb")

    def read(r) -> Any:
        line = r.f.readline()
        if not line:
            raise OSError("closed")
        kind, rest = line[:1], line[1:-2].decode()
        if kind == b"-":
            return Exception(rest)
        if kind == b":":
            return int(rest)
        if kind == b"$":
            return None if rest == "-1" else r.f.read(int(rest) + 2)[:-2].decode(r.text)
        if kind == b"*":
            return None if rest == "-1" else [r.read() for _ in range(int(rest))]
        return rest

    def __call__(r, *args: Any) -> Any:
        return r.many([args])[0]

    def many(r, commands: Sequence[Sequence[Any]]) -> list[Any]:
        r.s.sendall(b"".join(encode(*c) for c in commands))
        return [r.read() for _ in commands]


slot = lambda tag: binascii.crc_hqx(tag.encode(), 0) % 16384


def leaders(cluster: Cluster, node: int = 0) -> dict[int, Any]:
    """Maps each slot to the port of its leader, as that node sees it."""
    r = Resp(cluster.base + 10 * node)
    r("TUTTI.HELLO", 1, 1, cluster.at(node), cluster.addr.split("@")[0])
    r.text = "latin-1"
    _, addresses, table = r("TUTTI.MAP")
    rows = list(struct.iter_unpack(">II", table.encode("latin-1")))
    port = lambda i: int(addresses[i].rsplit(":", 1)[1]) if i < len(addresses) else None
    return {s: port(rows[s * len(rows) // 16384][0]) for s in range(16384)}


def regions(round_trips: dict[str, float]) -> Any:
    """Makes a namespace for each of the zones a, b and c, at 10.9.1.1 and so on, joined by a relay that delays every packet.
    Returns the prefixes, the hosts, and three bytes: setting one cuts that zone off."""
    via, ends, cut = {}, [], mmap.mmap(-1, 3)
    for n, z in enumerate("abc"):
        site = subprocess.Popen(["unshare", "-n", "sleep", "900"])
        procs.append(site)
        while os.readlink(f"/proc/{site.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.01)
        ends.append(os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK))
        fcntl.ioctl(ends[-1], 0x400454CA, struct.pack("16sH", f"wan{z}".encode(), 0x1001))
        there = f"nsenter -t {site.pid} -n"
        subprocess.run(
            f"ip link set wan{z} netns {site.pid} && {there} ip addr add 10.9.{n + 1}.1/16 dev wan{z} && "
            f"{there} ip link set wan{z} mtu 9000 txqueuelen 10000 up && {there} ip link set lo up",
            shell=True,
            check=True,
        )
        via[z] = there.split()
    delay = [[round_trips.get("".join(sorted(x + y)), 0) / 2000 for y in "abc"] for x in "abc"]
    for src, fd in enumerate(ends):
        if not (pid := os.fork()):
            queue: list[Any]
            queue, n = [], 0
            try:
                os.nice(-15)  # or the nodes would starve the network
                while True:
                    if select.select([fd], [], [], max(queue[0][0] - time.monotonic(), 0) if queue else 1)[0]:
                        packet = os.read(fd, 65536)
                        if packet[0] >> 4 == 4 and 0 <= (dst := packet[18] - 1) < 3 and not cut[src] and not cut[dst]:
                            heapq.heappush(queue, (time.monotonic() + delay[src][dst], n := n + 1, ends[dst], packet))
                    while queue and queue[0][0] <= time.monotonic():
                        os.write(*heapq.heappop(queue)[2:])
            finally:
                os._exit(0)
        forks.append(pid)
    return via, lambda z: f"10.9.{'abc'.index(z) + 1}.1", cut


def finish(main: Callable[[], tuple[int, str]]) -> None:
    signal.signal(signal.SIGTERM, lambda *_: 1 / 0)
    try:
        code, said = main()
    except BaseException:
        code, said = 2, "set-up failed: " + traceback.format_exc()
    finally:
        for pid in forks:
            os.kill(pid, signal.SIGKILL)
        stop(procs)
        shutil.rmtree(tmp, ignore_errors=True)
    say(said)
    os._exit(code)
