//go:build clients

package clients

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/admin/activity"
	"github.com/brightgate/tutti/internal/admin/console"
	"github.com/brightgate/tutti/internal/base/hot"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/lab/devtest"
)

var (
	screenshots = flag.String("screenshots", "", "keep pictures of the console in this `directory`")
	linger      = flag.Duration("linger", 0, "wait this long before each picture, to let its charts fill")
)

// page is a tab of headless Chromium. An exception, or anything that the page's security policy
// blocks, fails the test.
type page struct {
	ctx context.Context
	t   *testing.T
}

func openPage(t *testing.T, url string) page {
	chromium, err := exec.LookPath("chromium")
	if err != nil {
		t.Fatalf("run .ci/install-clients: %v", err)
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(chromium), chromedp.DisableGPU, chromedp.IgnoreCertErrors,
		chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true), chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	ctx, stop := chromedp.NewExecAllocator(context.Background(), options...)
	ctx, _ = chromedp.NewContext(ctx)
	var listening sync.WaitGroup
	t.Cleanup(func() { _ = chromedp.Cancel(ctx); stop(); listening.Wait() })
	messages := chromedp.Console(ctx)
	listening.Go(func() {
		for m := range messages {
			if m.IsException() || m.Source == "security" {
				t.Errorf("the page says: %v", m)
			}
		}
	})
	p := page{ctx, t}
	p.do(chromedp.EmulateViewport(1440, 900), chromedp.Navigate(url))
	return p
}

func (p page) do(steps ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	ctx, cancel := context.WithTimeout(p.ctx, devtest.Patience)
	defer cancel()
	devtest.Must(p.t, chromedp.Do(ctx, steps...))
}

func evaluate[T any](p page, script string) T {
	p.t.Helper()
	value, err := chromedp.Run(p.ctx, chromedp.Evaluate[T](script))
	devtest.Must(p.t, err)
	return value
}

// shows waits until an element's text matches.
func (p page) shows(selector, pattern string) {
	p.t.Helper()
	devtest.Must(p.t, devcluster.Until(devtest.Context(p.t), 100*time.Millisecond, func() error {
		text := evaluate[string](p, fmt.Sprintf("document.querySelector(%q)?.innerText ?? ''", selector))
		if !regexp.MustCompile("(?is)" + pattern).MatchString(text) {
			return fmt.Errorf("%s shows %q, want %q", selector, text, pattern)
		}
		return nil
	}))
}

func (p page) click(selector string) {
	evaluate[bool](p, fmt.Sprintf("!document.querySelector(%q).scrollIntoView()", selector))
	at := evaluate[[2]float64](p, fmt.Sprintf("(({x, y}) => [x + 2, y + 2])(document.querySelector(%q).getBoundingClientRect())", selector))
	p.do(chromedp.MouseClickXY(at[0], at[1]))
}

func (p page) picture(name string) {
	if *screenshots != "" {
		time.Sleep(*linger)
		png, err := chromedp.Run(p.ctx, chromedp.FullScreenshot(100))
		devtest.Must(p.t, err)
		devtest.Must(p.t, os.WriteFile(filepath.Join(*screenshots, name+".png"), png, 0o644))
	}
}

// awaitSettledLeaders waits out the handovers that follow a founding, since the page lists only the
// last few changes of leader. A preferred leader that lost its first election rests for 8 leases, or
// twice that, before it is handed its ensembles.
func awaitSettledLeaders(t *testing.T, c *devcluster.Cluster) {
	const quiet = 17 * admin.DefaultLease
	ctx, last, since := devtest.Context(t), uint64(0), time.Now()
	devtest.Must(t, devcluster.Until(ctx, 200*time.Millisecond, func() error {
		views, err := c.Views(ctx)
		if err != nil {
			return err
		}
		var epochs uint64
		for _, v := range views.Ensembles {
			epochs += v.Epoch
		}
		if epochs != last {
			last, since = epochs, time.Now()
		}
		if time.Since(since) < quiet {
			return errors.New("leaderships are still moving")
		}
		return nil
	}))
}

func TestConsoleFollowsACluster(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Config{Nodes: 9, Zones: 3, Ensembles: 4096})
	var sale sync.WaitGroup
	defer sale.Wait()
	selling, stop := context.WithCancel(t.Context())
	defer stop()
	sale.Go(func() { _, _ = c.Admin(selling, "bench", "--duration", "10m") })

	p := openPage(t, c.Node("n0").URL)
	p.shows("#verdict", "^Healthy")
	p.shows("#legend", "4,096 healthy")
	p.shows("#zones", `3 of 3 up.*n0\s+leads \d+.*gossip lag`)
	p.shows("#charts", `write p99 [1-9].*reads [1-9].*writes [1-9]`)
	p.shows("#hot", `#\d+\s+n\d\s+[1-9]`)
	p.picture("healthy")

	const key = "{row7}:ä & <b>"
	awaitSettledLeaders(t, c)
	where, err := c.Locate(devtest.Context(t), key)
	devtest.Must(t, err)
	p.do(chromedp.SendKeys("#key", key))
	p.shows("#inspector", fmt.Sprintf(`Ensemble %d\b.*slot %d\b.*Led by %s`, slot.Ensemble(slot.Of(key), 4096), slot.Of(key), where.Leader.Name))
	p.click("#modes [value=load]")
	p.shows("#legend", "requests/s")
	p.picture("key")
	p.click("#modes [value=state]")
	p.click("#map")
	p.shows("#inspector", `Ensemble 0\b.*Slots 0–3`)
	p.click("#close")

	awaitSettledLeaders(t, c)
	c.Node("n4").Freeze()
	p.shows("#verdict", "degraded")
	p.shows("#alerts", "n4 not answering.*Wait a moment.*resume or start it.*recover --lost")
	p.shows("#elections", "elected, epoch [2-9]")
	p.shows("#when", "Partial: 1 of 9 nodes")
	p.picture("frozen")
	c.Node("n4").Thaw()

	_, err = c.Add(devtest.Context(t), 3)
	devtest.Must(t, err)
	p.shows("#figures", `12 of 12`)
	_, err = c.Admin(devtest.Context(t), "rebalance", "--max-moves", "24")
	devtest.Must(t, err)
	p.shows("#moves", `queued.*n\d → n\d+`)
	p.shows("#verdict", "while peers move")
	p.picture("rebalancing")
	_, err = c.Admin(devtest.Context(t), "rebalance", "--cancel", "--wait")
	devtest.Must(t, err)

	root, err := c.LocateRoot(devtest.Context(t))
	devtest.Must(t, err)
	for _, n := range root.Peers() {
		if n.Name != "n0" {
			n.Freeze()
		}
	}
	p.shows("#root", "no leader")
	p.shows("#verdict", `\d+ ensembles unavailable`)
	p.shows("#alerts", "no majority.*Start n.*paused.*Give up lost data")
	if alerts := evaluate[string](p, "document.querySelector('#alerts').innerText"); strings.Contains(alerts, "tutti recover") {
		t.Errorf("the console suggests giving up nodes that are only paused: %s", alerts)
	}
	p.shows("#figures", `at least \S+ keys.*not counted`)
	p.click("#alerts button")
	p.shows("#inspector", "Not serving.*no majority")
	p.picture("no-quorum")

	c.Node("n0").Freeze()
	p.shows("#verdict", "Waiting for news")
	p.shows("#silence", "n0 is not answering.*Every node has a console")
	p.picture("silent")
	for _, n := range c.Nodes() {
		n.Thaw()
	}
	p.shows("#verdict", "^Healthy")
}

func TestConsoleTakesTheReadPasswordAndShowsTheUsers(t *testing.T) {
	t.Parallel()
	credentials := t.TempDir()
	devtest.Must(t, auth.Generate(credentials, []string{"127.0.0.1"}, time.Hour))
	reader, err := auth.LoadClient(auth.ClientFiles(credentials, auth.Read))
	devtest.Must(t, err)
	c := devtest.Start(t, devcluster.Config{Nodes: 1, Credentials: credentials})
	p := openPage(t, strings.Replace(c.Node("n0").URL, "://", "://read:"+reader.Password+"@", 1))
	p.shows("#verdict", "^Healthy")
	for _, line := range []string{"user add arena --role write --prefix a: --max-memory 2GiB --max-writes 500", "user add club --role write --prefix c:"} {
		_, err = c.Admin(t.Context(), strings.Fields(line)...)
		devtest.Must(t, err)
	}
	p.shows("#users", `arena\s+0 B of 2 GiB\s+0 of 500 writes/s\s+club\s+0 B\s+0 writes/s`)
	p.picture("users")
}

// openMadeUp shows the console of a node that gives these answers.
func openMadeUp(t *testing.T, answers map[string]any) page {
	mux := http.NewServeMux()
	mux.Handle("/", console.Handler())
	for path, answer := range answers {
		mux.HandleFunc(path, func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(answer) })
	}
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return openPage(t, server.URL)
}

func TestConsoleWarnsWhenOneMoreFailureStopsSalesAndItsFiguresAgreeOnceItHas(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Config{Nodes: 5, Ensembles: 8})
	p := openPage(t, c.Node("n0").URL)
	p.shows("#verdict", "^Healthy")
	c.Node("n4").Freeze()
	p.shows("#alerts", `^n4 not answering\s+Clients are served, since the other peers carry on.\s+Wait`)
	c.Node("n3").Freeze()
	p.shows("#alerts", "n3, n4 not answering.*One more failure can stop sales")
	p.shows("#verdict", "no node to spare")

	// In an outage, requests come and none is served.
	load := hot.Load{Requests: 700 * int64(activity.Step.Seconds())}
	moment := activity.Moment{At: time.Unix(1000, 0)}
	moment.Total, moment.Tags = load, []hot.Item[string]{{Of: "{row7}", Load: load}}
	moment.Stages, moment.Errors = map[string]float64{}, map[string]float64{}
	p = openMadeUp(t, map[string]any{"/v1/activity": activity.Report{Until: moment.At, StepSeconds: activity.Step.Seconds(),
		Moments: []activity.Moment{moment}, Nodes: []activity.Node{}, Findings: []activity.Finding{}}})
	p.shows("#tags", `Received.*700/s`)
	p.shows("#charts", `Requests\s+received 700/s\s*reads 0/s`)
}

// A thousand nodes do not fit on one machine, so here the page draws a made-up overview.
func TestConsoleDrawsTheLargestCluster(t *testing.T) {
	t.Parallel()
	const nodes = 1000
	o := admin.Overview{Self: "n0", Every: 100, Moves: []admin.Move{}, Status: &admin.Status{
		RootLeader: "n0", Peers: 5, Lease: "500ms", Ensembles: admin.Totals{Total: slot.Count, Serving: slot.Count},
		Unavailable: []*admin.Outage{}, Elections: []admin.Election{},
	}}
	for i := range nodes {
		o.Nodes = append(o.Nodes, &admin.NodeStatus{Name: fmt.Sprint("n", i), Zone: fmt.Sprint("z", i%5), State: "active", Up: i%400 != 7, Leads: 14 + i%7,
			Addr: address.Address{Host: "127.0.0.1", ClientPort: 1, PeerPort: 2, HTTPPort: 3}})
	}
	states := bytes.Repeat([]byte("s"), slot.Count)
	for id := range states {
		o.Map.Leaders, o.Map.Load, o.Map.Keys = append(o.Map.Leaders, id%nodes), append(o.Map.Load, 100_000/(1+id*7919%slot.Count)), append(o.Map.Keys, 55)
		if id%67 == 0 {
			states[id] = 'd'
		}
	}
	o.Map.States = string(states)
	p := openMadeUp(t, map[string]any{"/v1/overview": o})
	p.shows("#legend", "16,139 healthy.*245 degraded")
	p.shows("#alerts", "n7, n407, n807 not answering")
	p.picture("largest")
	p.click("[data-node='0']")
	p.shows("#caption", "^n0 .* leads 14")
	var took []float64
	for range 10 {
		time.Sleep(200 * time.Millisecond)
		took = append(took, evaluate[float64](p, "performance.getEntriesByName('draw')[0].duration"))
	}
	t.Logf("milliseconds to draw: %.0f", took)
}
