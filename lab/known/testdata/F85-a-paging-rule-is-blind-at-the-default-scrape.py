"""At Prometheus's default scrape_interval, TuttiRequestsFailing never becomes active, however many requests fail.
It needs prometheus. CONTROL=1 scrapes every 10 s."""
from lib import *
import urllib.parse, urllib.request


def ask(path: str, **query: Any) -> Any:
    url = f"http://127.0.0.1:9090/api/v1/{path}?{urllib.parse.urlencode(query)}"
    return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=10))["data"]


def main() -> tuple[int, str]:
    c = Cluster("abcde", 4)
    c.gateway(6379)
    scrape = ", scrape_interval: 10s" if env("CONTROL", 0) else ""
    open(tmp + "/prometheus.yml", "w").write(
        f"""global: {{evaluation_interval: 5s{scrape}}}
rule_files: [{os.environ["TUTTI_SRC"]}/deploy/alerts.yml]
scrape_configs: [{{job_name: tutti, static_configs: [{{targets: {[f"127.0.0.1:{7002 + 10 * i}" for i in range(5)]}}}]}}]
"""
    )
    spawn(f"--config.file={tmp}/prometheus.yml", f"--storage.tsdb.path={tmp}/tsdb", "--web.listen-address=127.0.0.1:9090", exe="prometheus")
    c.kill(2, 3, 4)

    def sell(n: int) -> None:
        r = Resp(6379)
        try:
            while True:
                r("SET", f"seat:{n}", "x")
                time.sleep(0.05)
        except OSError:
            pass

    for n in range(16):
        threading.Thread(target=sell, args=(n,), daemon=True).start()
    began, failing_since, rate = time.time(), None, 0.0
    while time.time() - began < 165 and not (failing_since and time.time() - failing_since > 30):
        time.sleep(3)
        try:
            alerts, wide = ask("alerts")["alerts"], ask("query", query='sum(irate(tutti_errors_total{code=~"TIMEOUT|CLUSTERDOWN"}[5m]))')["result"]
        except OSError:
            continue
        if any(a["labels"]["alertname"] == "TuttiRequestsFailing" for a in alerts):
            return 0, f"the rule was active after {time.time() - began:.0f} s"
        if wide and (rate := float(wide[0]["value"][1])) > 5:
            failing_since = failing_since or time.time()
    if not failing_since:
        raise RuntimeError("Prometheus saw no failures")
    return 1, f"Prometheus has had {rate:.0f} failures a second for {time.time() - failing_since:.0f} s, and the rule is not even pending"


finish(main)
