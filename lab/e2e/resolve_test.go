package e2e

import (
	"bytes"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/lab/devtest"
	"github.com/brightgate/tutti/lab/workload"
)

// Two requests have each marked a seat on a node that survives, when the node that was to decide them is destroyed.
func TestRequestsThatLostTheirDecisionsWaitForTheOperator(t *testing.T) {
	t.Parallel()
	cluster, ctx := devtest.Start(t, devcluster.Config{Nodes: 3, Peers: 1, Ensembles: 6}), devtest.Context(t)
	tutti := func(args ...string) string {
		t.Helper()
		out, err := cluster.Admin(ctx, args...)
		devtest.Must(t, err)
		return out
	}
	c := dialWith(t, client.Options{Addrs: []string{printedAddress.FindString(tutti("status"))}})
	victim, seats := cluster.Node("n2"), map[bool][]string{}
	for i := range seatCount {
		seat := fmt.Sprint("seat:", i)
		_, err := c.Do(ctx, "SET", seat, "free", "EX", "3600")
		devtest.Must(t, err)
		seats[c.Leader(seat) == victim.Addr] = append(seats[c.Leader(seat) == victim.Addr], seat)
	}
	lost, kept := seats[true], seats[false]
	take := func(step basket.Step) basket.Reply {
		node := redis.NewClient(&redis.Options{Addr: cluster.Name() + "@" + c.Leader(string(step.Args[1])), Dialer: workload.Dial})
		defer node.Close()
		var args []any
		for _, arg := range step.Args {
			args = append(args, arg)
		}
		body, err := node.Do(ctx, args...).Text()
		devtest.Must(t, err)
		return basket.Reply{Body: []byte(body)}
	}
	var prepares []basket.Step
	for i := range 2 {
		request, _, _ := basket.ParseAny(bytes.Fields(fmt.Appendf(nil, "MSET %s ann %s ann", lost[i], kept[i])))
		coordinator := basket.NewCoordinator(request, [16]byte{15: byte(i)}, time.Minute)
		open := coordinator.Start()[0]
		for _, step := range coordinator.Handle(open, take(open), 0) {
			if string(step.Args[1]) == kept[i] {
				prepares = append(prepares, step)
			}
		}
	}
	victim.Kill()
	for _, step := range prepares {
		take(step)
	}

	tutti("recover", "--lost", "n2", "--yes")
	tutti("recover", "--accept-data-loss", "--yes")
	time.Sleep(time.Second) // The marks have asked their home by now.
	listing := tutti("resolve")
	if _, err := cluster.Admin(ctx, "backup", t.TempDir()); err == nil || !strings.Contains(err.Error(), "tutti resolve") {
		t.Errorf("with a request unresolved, a backup gives %v", err)
	}
	for i, verdict := range []struct{ word, owner string }{{"apply", "ann"}, {"release", "free"}} {
		if _, err := cluster.Admin(ctx, "open"); err == nil || !strings.Contains(err.Error(), "tutti resolve") {
			t.Fatalf("with a request unresolved, open gives %v", err)
		}
		id := regexp.MustCompile(`Request (\w+):.*\n  "` + kept[i] + `": "free" -> "ann"; a timer -> no timer`).FindStringSubmatch(listing)
		if id == nil {
			t.Fatalf("%s is not listed:\n%s", kept[i], listing)
		}
		if verdict.word == "release" {
			if _, err := cluster.Admin(ctx, "resolve", id[1], "release"); err == nil || !strings.Contains(err.Error(), "When in doubt, give the verdict apply") {
				t.Fatalf("a release that may undo a sale gives %v", err)
			}
			tutti("resolve", id[1], "release", "--yes")
		} else {
			tutti("resolve", id[1], "apply")
		}
		if owner, err := c.Do(ctx, "GET", kept[i]); fmt.Sprintf("%s", owner) != verdict.owner {
			t.Errorf("after the verdict to %s, the seat is %q: %v", verdict.word, owner, err)
		}
	}
	tutti("backup", t.TempDir())
	tutti("open")
}
