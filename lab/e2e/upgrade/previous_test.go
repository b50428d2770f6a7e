//go:build long

package upgrade

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/demo/onsale"
	"github.com/brightgate/tutti/lab/devtest"
)

// benchUntil runs a checked sale in the older release's Go client. No request may fail.
func (o *older) benchUntil(over context.Context, args string) {
	cmd := o.command(o.was, strings.Fields("bench --json --duration 1h --seats 30000 --reads 300 --timeout 30s "+args)...)
	var errors strings.Builder
	cmd.Stderr = &errors
	defer context.AfterFunc(over, func() { _ = cmd.Process.Signal(os.Interrupt) })()
	out, err := cmd.Output()
	var report onsale.Report
	if err == nil {
		err = json.Unmarshal(out, &report)
	}
	if o.t.Logf("bench %s: %+v", args, report.Summary); err != nil || len(report.Failures) > 0 || report.Summary == (onsale.Summary{}) {
		o.t.Errorf("bench %s ended with %v, and these requests failed: %v\n%s", args, err, report.Failures, &errors)
	}
}

// orderUntil holds two seats and a place in a pool, and pays or releases, as the manual does. It returns how many orders were paid.
func (o *older) orderUntil(over context.Context, door *redis.Client) (paid int) {
	const (
		hold    = "CAS.DO hold:# IFVER gig:{a#} 0 SET gig:{a#} held PX 600000 IFVER gig:{b#} 0 SET gig:{b#} held PX 600000 TAKE gig:{floor} gig:{floor}:# 1 PX 600000"
		pay     = "CAS.DO pay:# IFEQ gig:{a#} held SET gig:{a#} sold IFEQ gig:{b#} held SET gig:{b#} sold PERSIST gig:{floor}:#"
		release = "CAS.DO release:# IFEQ gig:{a#} held DEL gig:{a#} IFEQ gig:{b#} held DEL gig:{b#} DEL gig:{floor}:#"
	)
	for i := 0; over.Err() == nil; i++ {
		for _, line := range []string{hold, []string{pay, release}[i%2]} {
			line = strings.ReplaceAll(line, "#", fmt.Sprint(i))
			if reply, err := door.Do(o.t.Context(), words(line)...).Int64Slice(); err != nil || reply[0] != 1 {
				o.t.Errorf("%s got %v, %v", line, reply, err)
				return paid
			}
		}
		paid += 1 - i%2
		time.Sleep(5 * time.Millisecond)
	}
	return paid
}

// salesInFeed reads a group to its end, and counts the seats that were sold.
func (o *older) salesInFeed(door *redis.Client, group string) int {
	sold := map[any]bool{}
	for {
		streams, err := door.XReadGroup(o.ctx(), &redis.XReadGroupArgs{Group: group, Consumer: "c", Streams: []string{"feed:sales", ">"}, Count: 1000, Block: 2 * time.Second}).Result()
		if err == redis.Nil {
			return len(sold)
		}
		devtest.Must(o.t, err)
		for _, entry := range streams[0].Messages {
			if entry.Values["value"] == "sold" {
				sold[entry.Values["key"]] = true
			}
			devtest.Must(o.t, door.XAck(o.ctx(), "feed:sales", group, entry.ID).Err())
		}
	}
}

// The previous release's own gateway and Go clients sell throughout. The nodes go to this release, back, and forward again for good.
func TestThePreviousReleaseUpgradesNodeByNodeUnderASale(t *testing.T) {
	const release = "0.5.0"
	was := buildRelease(t, release)
	o := &older{release: release, was: was, is: devtest.Binary}
	o.is(t) // No compiler must run beside the cluster.
	o.mixed = launch(t, devcluster.Config{}, was, was, was, was)
	o.found("init", "--ensembles", "8", "--lease", "2s") // The long lease keeps a busy machine from looking like a frozen one.
	newDoor, oldDoor := o.awaitUpgrade("--healthy"), o.gateway()
	o.succeeds(was, "feed", "add", "sales", "--prefix", "gig:", "--max-memory", "64MiB")
	for _, line := range []string{"POOL.SET gig:{floor} 1000000", "XGROUP CREATE feed:sales old 0", "XGROUP CREATE feed:sales new 0"} {
		ask(t, oldDoor, words(line))
	}

	over, end := context.WithCancel(context.Background())
	var load sync.WaitGroup
	defer load.Wait()
	defer end()
	var paid int
	load.Go(func() { o.benchUntil(over, "--writes 300") })
	load.Go(func() { o.benchUntil(over, "--writes 50 --basket 3") })
	load.Go(func() { paid = o.orderUntil(over, oldDoor) })

	nodes := o.Nodes()
	o.roll(o.is, nodes...)
	o.reaches(admin.Rolled, today-1)
	o.roll(was, nodes...)
	o.reaches(admin.Finalized, today-1)
	o.roll(o.is, nodes...)
	o.comesToSay("upgrade finalize", fmt.Sprintf("at version %d. ", today))
	o.reaches(admin.Finalized, today)
	o.roll(o.is, nodes...) // They read both versions' forms back from their disks.
	end()
	load.Wait()

	for group, door := range map[string]*redis.Client{"old": oldDoor, "new": newDoor} {
		if got, want := ask(t, door, words("POOL.GET gig:{floor}")), fmt.Sprint([]int{1000000, 0, paid}); got != want || paid == 0 {
			t.Errorf("the %s gateway shows the pool as %s, and not %s", group, got, want)
		}
		if got := o.salesInFeed(door, group); got != 2*paid {
			t.Errorf("the %s gateway's feed has %d of %d sales", group, got, 2*paid)
		}
	}
	o.understoodEveryMessage()
	nodes[0].Kill()
	wantRefusal(t, o.restart(was, nodes[0]))
}
