//go:build clients

package clients

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/redis/go-redis/v9"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
	"github.com/brightgate/tutti/lab/fault"
	"github.com/brightgate/tutti/lab/workload"
)

// keepAsking has a client write one key, and read others of its tag, until the test ends. It gives the nodes a name of its
// own, which a gateway's callers cannot.
func keepAsking(t *testing.T, c *devcluster.Cluster, name string, reads int, key func(i int) string) {
	router, err := client.Dial(devtest.Context(t), client.Options{Addrs: c.Address()})
	devtest.Must(t, err)
	t.Cleanup(func() { router.Close() })
	nodes := map[string]*redis.Client{}
	for _, n := range c.Nodes() {
		nodes[n.Addr] = redis.NewClient(&redis.Options{Addr: c.AddressOf(n), Dialer: workload.Dial, ClientName: name})
		t.Cleanup(func() { nodes[n.Addr].Close() })
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		// What failed shows in the figures that the test waits for.
		for ctx, i := t.Context(), 0; ctx.Err() == nil; i++ {
			batch := cmp.Or(nodes[router.Leader(key(i))], nodes[c.Nodes()[0].Addr]).Pipeline()
			batch.Set(ctx, key(i), "held", time.Hour)
			for range reads {
				batch.Get(ctx, key(i)+":other")
			}
			if _, err := batch.Exec(ctx); err != nil && err != redis.Nil {
				_, _ = router.Get(ctx, key(i)) // That finds the leader.
			}
			time.Sleep(20 * time.Millisecond)
		}
	})
}

func anyRow(i int) string { return fmt.Sprintf("{row%d}:a", i%50) }

func TestConsoleAndTopSayWhy(t *testing.T) {
	t.Parallel()
	var disk fault.Switch
	c := devtest.Start(t, devcluster.Config{Nodes: 3, Ensembles: 16, Attach: func(n *devcluster.Node, cmd *exec.Cmd) error {
		if n.Name != "n2" {
			return nil
		}
		return disk.Attach(cmd)
	}})
	devtest.Must(t, disk.Change(func(s *fault.State) { s.SyncDelay = 30 * time.Millisecond })(devtest.Context(t)))
	keepAsking(t, c, "shop", 100, anyRow)
	keepAsking(t, c, "<i>bot</i>", 1000, func(int) string { return "{<b>row\x1b}:a" })
	const findings = `(?s)Slow disk.*ms on n2.*Hot tag.*\{<b>row\\x1b\} gets.*Busiest client.*<i>bot</i> \(user default at 127.0.0.1\)`
	devtest.Must(t, devcluster.Until(devtest.Context(t), time.Second, func() error {
		said, err := c.Admin(devtest.Context(t), "top")
		if !regexp.MustCompile(findings + ".*The mean write waits.*shop").MatchString(said) {
			return fmt.Errorf("top says %s (%v)", said, err)
		}
		return nil
	}))

	p := openPage(t, c.Node("n1").URL)
	p.shows("#findings", findings)
	p.shows("#tags", `\{<b>row\\x1b\}`)
	p.shows("#clients", "<i>bot</i> default@127.0.0.1.*shop")
	p.shows("#charts", `sync [1-9].*slowest \S+ ms on n2.*\d\d:\d\d`)
	p.picture("why")

	p.shows("#root", "Root led by")
	evaluate[bool](p, "window.before = document.querySelector('#root button'); before.className += ' old'; before.focus(); true")
	p.shows("#root button:not(.old)", "Root")
	if !evaluate[bool](p, "document.activeElement.matches('#root button')") {
		t.Error("a refresh has taken the focus away")
	}

	p.do(chromedp.EmulateViewport(390, 844))
	p.picture("phone")
	const hide = "Object.defineProperty(document, 'hidden', {value: %v, configurable: true}); document.dispatchEvent(new Event('visibilitychange')); document.title"
	if title := evaluate[string](p, fmt.Sprintf(hide, true)); title != "Not watching · Tutti" {
		t.Errorf("a hidden tab says %q", title)
	}
	evaluate[string](p, fmt.Sprintf(hide, false))
	p.shows("#verdict", "Healthy|Serving")
}

// startMonitor runs one of Prometheus's programs until the test ends, and returns its address.
func startMonitor(t *testing.T, port int, program string, args ...string) string {
	addr := fmt.Sprint("127.0.0.1:", port)
	cmd := exec.CommandContext(t.Context(), program, append(args, "--web.listen-address="+addr)...)
	cmd.Stderr = t.Output()
	if err := cmd.Start(); err != nil {
		t.Fatalf("run .ci/install-clients: %v", err)
	}
	t.Cleanup(func() { _ = cmd.Wait() })
	return addr
}

// numbers returns the values of a query that are numbers.
func numbers(ctx context.Context, prometheus, query string) (values []string, err error) {
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+prometheus+"/api/v1/query?query="+url.QueryEscape(query), nil)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	var answer struct {
		Data struct{ Result []struct{ Value [2]any } }
	}
	err = json.NewDecoder(response.Body).Decode(&answer)
	for _, series := range answer.Data.Result {
		if value := series.Value[1].(string); value != "NaN" {
			values = append(values, value)
		}
	}
	return values, err
}

func TestPrometheusFillsTheDashboardAndReadsTheExporter(t *testing.T) {
	t.Parallel()
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	text, err := os.ReadFile("../../deploy/grafana.json")
	devtest.Must(t, err)
	devtest.Must(t, json.Unmarshal(text, &dashboard))
	if len(dashboard.Panels) == 0 {
		t.Fatal("the dashboard has no panels")
	}
	queries := []string{
		`sum(redis_up) == 3`, `sum(redis_db_keys) == 50`, `sum(redis_db_keys_expiring) == 50`, `redis_slowlog_length`,
		`min(redis_memory_used_bytes) > 0`, `min(redis_memory_max_bytes) > 0`, `max(redis_exporter_last_scrape_error) == 0`,
		`count(sum by (stage) (tutti_write_stage_duration_seconds_sum) > 0) == 4`,
	}
	variables := strings.NewReplacer("$job", "tutti", "$__rate_interval", "1m")
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries = append(queries, variables.Replace(target.Expr))
		}
	}

	c := devtest.Start(t, devcluster.Config{Nodes: 3, Ensembles: 16})
	keepAsking(t, c, "shop", 1, anyRow)
	ports, err := devcluster.ReservePorts()
	devtest.Must(t, err)
	t.Cleanup(ports.Release)
	var nodes, exporters []string
	for i, n := range c.Nodes() {
		nodes = append(nodes, strings.TrimPrefix(n.URL, "http://"))
		exporters = append(exporters, startMonitor(t, ports.First+1+i, "prometheus-redis-exporter", "--redis.addr=redis://"+n.Addr))
	}
	dir := t.TempDir()
	config := filepath.Join(dir, "prometheus.yml")
	devtest.Must(t, os.WriteFile(config, fmt.Appendf(nil, `global: {scrape_interval: 1s}
scrape_configs:
- {job_name: tutti, static_configs: [{targets: ["%s"]}]}
- {job_name: redis, static_configs: [{targets: ["%s"]}]}
`, strings.Join(nodes, `","`), strings.Join(exporters, `","`)), 0o644))
	prometheus := startMonitor(t, ports.First, "prometheus", "--config.file="+config, "--storage.tsdb.path="+dir, "--log.level=warn")

	ctx := devtest.Context(t)
	for _, query := range queries {
		devtest.Must(t, devcluster.Until(ctx, 200*time.Millisecond, func() error {
			if values, err := numbers(ctx, prometheus, query); len(values) == 0 {
				return fmt.Errorf("no data for %s (%v)", query, err)
			}
			return nil
		}))
	}
}

func TestAlertsFireWhenTheyShould(t *testing.T) {
	t.Parallel()
	if said, err := exec.CommandContext(t.Context(), "promtool", "test", "rules", "testdata/alerts_test.yml").CombinedOutput(); err != nil {
		t.Errorf("promtool, which .ci/install-clients installs: %v\n%s", err, said)
	}
}
