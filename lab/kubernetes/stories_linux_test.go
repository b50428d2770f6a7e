package kubernetes

import (
	"errors"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	apps "k8s.io/api/apps/v1"
)

var small = []string{"TUTTI_ENSEMBLES=64"}

// DNS is later than the 1.75 s after which leaderships would return to a node that had started.
func TestARollWithLateDNSFailsNoRequest(t *testing.T) {
	actOut(t, small, func(c *cluster) { c.roll(2500 * time.Millisecond) })
}

// roll replaces each pod as soon as the last is ready, without even the manifest's minReadySeconds.
// Every other pod gets the address that its neighbour has just given up.
func (c *cluster) roll(lag time.Duration) {
	c.found()
	c.lag = lag
	app, old := c.startApplication(), slices.Clone(c.nodes)
	app.during(func() {
		for i, was := range slices.Backward(old) {
			ip := c.freshIP()
			if i%2 == 0 {
				ip = old[i+1].ip
			}
			was.delete()
			c.startNode(i, ip)
			n, began := c.nodes[i], time.Now()
			c.eventually(func() error {
				leads, unready := c.nodes[(i+1)%len(old)].leaders()[n.name], n.probe()
				// At first the metadata may still have the leaderships of the old pod.
				if !n.published() && (unready == nil || leads > 0 && time.Since(began) > lag*9/10) {
					c.t.Fatalf("nobody can dial %s, but it leads %d ensembles, and its probe says: %v", n.name, leads, unready)
				}
				return unready
			})
			c.t.Logf("%s was ready after %v", n.name, time.Since(began).Round(time.Millisecond))
		}
	})
	for _, counter := range app.counters {
		c.t.Logf("%s: %d requests, the slowest in %v", counter.name, counter.done, counter.slowest.Round(time.Millisecond))
	}
}

// This acts out the StatefulSet controller, which under the policy Parallel replaces the last pod without a look at the others.
func TestAnUpdateBesideTwoDeadPodsLosesNoMajority(t *testing.T) {
	t.Parallel()
	actOut(t, small, func(c *cluster) {
		c.found()
		for _, n := range c.nodes[:2] {
			n.stop(syscall.SIGKILL)
		}
		last := len(c.nodes) - 1
		_, refused := c.nodes[last].tutti("ok-to-stop " + c.nodes[last].name)
		if c.set.Spec.UpdateStrategy.Type != apps.OnDeleteStatefulSetStrategyType || refused == nil {
			c.nodes[last].delete()
		}
		time.Sleep(3 * time.Second) // A new pod takes at least this long to be scheduled and started.
		c.nodes[2].succeeds("status --wait 20s")
	})
}

func TestTheJobFoundsOneClusterWhateverHappens(t *testing.T) {
	t.Parallel()
	actOut(t, small, func(c *cluster) {
		founded := func() bool {
			var health []byte
			c.eventually(func() (err error) {
				health, err = c.nodes[0].get("", "/healthz")
				return err
			})
			return strings.Contains(string(health), `"member":true`)
		}
		if c.api.failing.Store("get"); c.runJob() || founded() {
			t.Fatal("the Job went on without knowing whether a name has been published")
		}
		if c.api.failing.Store("create"); c.runJob() || !founded() {
			t.Fatal("the Job was to found the cluster, and then fail")
		}
		c.api.failing.Store("")
		c.found()
		c.nodes[0].succeeds("status --healthy --wait 1m")
		c.found()

		for _, n := range c.nodes {
			n.stop(syscall.SIGKILL)
		}
		clear(c.claims)
		for i := range c.nodes {
			c.startNode(i, c.freshIP())
		}
		if !c.runJob() || founded() {
			t.Fatal("on nodes without their volumes, the Job was to succeed and do nothing")
		}
		if c.api.configMaps.Delete("tutti-cluster"); c.runJob() || founded() {
			t.Fatal("nodes that know their cluster's name have founded another")
		}
	})
}

func TestAFullRestartNeedsNoOperator(t *testing.T) {
	t.Parallel()
	actOut(t, small, func(c *cluster) {
		c.found()
		app, old := c.startApplication(), slices.Clone(c.nodes)
		app.countOnce()
		for _, n := range old {
			n.stop(syscall.SIGKILL)
			n.delete()
		}
		// For a while, every name leads to the wrong node.
		c.lag = time.Second
		for i := range old {
			c.startNode(i, old[(i+1)%len(old)].ip)
		}
		c.awaitReady()
		c.nodes[0].succeeds("status --healthy --wait 1m")
		app.countOnce()
	})
}

func TestWhatHasWorkedNeedsNoDNS(t *testing.T) {
	t.Parallel()
	actOut(t, small, func(c *cluster) {
		c.found()
		app, operator := c.startApplication(), c.nodes[0]
		// So far, the Go client and the sidecar need hardly any node. The cluster's address lacks the last.
		must(c.t, errors.Join(app.counters[0].next(), app.counters[1].next()))
		operator.succeeds("status --healthy --wait 1m")

		c.dns.answerAfter(outage)
		app.stop(syscall.SIGTERM)
		app.start()
		app.awaitSidecar()
		app.during(func() {
			for _, n := range c.nodes[:2] {
				operator.succeeds("ok-to-stop --wait 1m " + n.name)
				n.stop(syscall.SIGTERM)
				operator.succeeds("status --wait 1m")
				// The elections that follow the stop can put another node behind for a moment, and that is then named too.
				named := regexp.MustCompile(`cannot count on (tutti-\d+, )*` + n.name + `,`)
				if out, err := operator.tutti("ok-to-stop --zone zone2"); err == nil || !named.MatchString(out) {
					t.Errorf("a zone may stop beside a node that is down: %s", out)
				}
				n.start()
				c.eventually(n.probe)
			}
		})

		for _, n := range c.nodes {
			n.stop(syscall.SIGKILL)
		}
		for _, n := range c.nodes {
			n.start()
		}
		c.awaitReady()
		operator.succeeds("ok-to-stop --zone zone2 --wait 1m")
		app.countOnce()
	})
}

func TestPodsRejoinOnARemovedOrAnEmptyVolume(t *testing.T) {
	t.Parallel()
	actOut(t, small, func(c *cluster) {
		c.found()
		app, operator, last := c.startApplication(), c.nodes[0], c.nodes[5]
		app.countOnce()

		c.lag = time.Second
		c.nodes[4].delete()
		delete(c.claims, 4)
		c.startNode(4, c.freshIP())
		c.eventually(c.nodes[4].probe)
		if out, _ := operator.tutti("status"); !strings.Contains(out, " 0 moving, 0 queued") {
			t.Errorf("a pod on an empty volume is ready before it has its peers back:\n%s", out)
		}

		operator.succeeds("remove " + last.name)
		const refused = 78
		first := last.wait()
		if last.start(); first != refused || last.wait() != refused {
			t.Fatal("a node that has been removed was to stay out for as long as its pod lasts")
		}
		last.delete()
		c.startNode(5, c.freshIP())
		c.awaitReady()
		if out := operator.succeeds("status --healthy --wait 1m"); !strings.Contains(out, "6 of 6 up") {
			t.Error(out)
		}
		app.countOnce()
	})
}
