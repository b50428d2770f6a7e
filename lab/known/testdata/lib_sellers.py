"""A cluster with passwords, for scripts that need named users."""
from lib import *


class Sellers(Cluster):
    def __init__(c, zones: Sequence[str] = "abcde", ensembles: int = 16, serve: Sequence[Any] = (), **kw: Any) -> None:
        c.certs = f"{tmp}/certs"
        if not os.path.exists(c.certs):
            must("certs", "--dir", c.certs)
        os.environ.update(TUTTI_CA=c.certs + "/ca.crt", TUTTI_PASSWORD=open(c.certs + "/admin.password").read().strip())
        c.passwords = {"default": os.environ["TUTTI_PASSWORD"]}
        super().__init__(zones, ensembles, serve=("--credentials", c.certs, *serve), **kw)

    def user(c, name: str, *flags: Any, role: str = "write") -> None:
        p = c.run("user", "add", name, "--role", role, *flags)
        if p.returncode:
            raise RuntimeError(p.said())
        c.passwords[name] = p.out()

    def login(c, name: str, port: int = 6400) -> Resp:
        r = Resp(port)
        if isinstance(reply := r("AUTH", name, c.passwords[name]), Exception):
            raise OSError(reply)
        return r

    def gateway(c, port: int = 6400) -> Process:
        p = spawn("gateway", "--addr", c.addr, "--listen", f"127.0.0.1:{port}")
        for _ in range(200):
            try:
                c.login("default", port)
                return p
            except OSError:
                time.sleep(0.1)
        raise RuntimeError("the gateway does not serve")

    def metrics(c, i: int) -> dict[str, float]:
        import ssl, urllib.request

        tls = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=c.certs + "/ca.crt"))
        request = urllib.request.Request(
            f"https://127.0.0.1:{c.base + 10 * i + 2}/metrics", headers={"Authorization": "Bearer " + c.passwords["default"]}
        )
        text = urllib.request.build_opener(urllib.request.ProxyHandler({}), tls).open(request, timeout=5).read().decode()
        return {l.rsplit(" ", 1)[0]: float(l.split()[-1]) for l in text.splitlines() if l[:1] not in "#"}

    def metric(c, i: int, name: str) -> float:
        return sum(v for k, v in c.metrics(i).items() if re.match(name + r"($|\{)", k))


def kind(reply: Any) -> str:
    """Sums a reply up in a few words."""
    if isinstance(reply, Exception):
        return re.sub(r"\d+", "N", str(reply))[:60]
    return f"[{reply[0]}" if isinstance(reply, list) and reply and reply[0] in (0, 1) else type(reply).__name__


def tally(replies: Iterable[Any]) -> dict[str, int]:
    import collections

    return dict(collections.Counter(map(kind, replies)))
