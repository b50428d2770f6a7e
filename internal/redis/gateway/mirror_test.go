package gateway

import (
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/base/fair"
)

func TestSubscribersWhoWaitForOneWatchDoNotEachPayForIt(t *testing.T) {
	t.Parallel()
	_, g := startWatchedNode(t)
	// Opening a watch uses up the allowance for a third of a second, so it would take the crowd over six seconds to pay.
	const each = time.Second / 3
	g.mirrors.mu.Lock()
	g.mirrors.opening = g.front.Ledger.NewQueue(fair.Capacity{Rate: float64(perEnsembleOpened) / float64(each)})
	g.mirrors.mu.Unlock()
	deafCaller(t, g, "SUBSCRIBE watch:"+watchedPrefix+"another").awaitMessage("snapshot")

	var crowd []*testCaller
	began := time.Now()
	for range 20 {
		crowd = append(crowd, deafCaller(t, g, "SUBSCRIBE watch:"+watchedPrefix))
	}
	for i, c := range crowd {
		if reply, err := c.in.ReadString('\n'); reply != "*3\r\n" {
			t.Fatalf("subscriber %d got %q (%v)", i, reply, err)
		}
		c.awaitMessage("snapshot")
	}
	if took := time.Since(began); took > 10*each {
		t.Errorf("the crowd has waited for %v", took)
	}
}

func TestASubscriptionWaitsForTheClusterAndEndsOnlyIfThatIsTheWrongOne(t *testing.T) {
	t.Parallel()
	l := listenAnywhere(t)
	right := deafCaller(t, startGateway(t, Config{Addrs: []string{l.Addr().String()}}), "SUBSCRIBE watch:a")
	wrong := deafCaller(t, startGateway(t, Config{Addrs: []string{"0123456789abcdef@" + l.Addr().String()}}), "SUBSCRIBE watch:a")
	for _, c := range []*testCaller{right, wrong} {
		c.expect("[subscribe watch:a 1]", `[message watch:a {"type":"progress","as_of":null}]`)
	}
	startNode(t, l, nil)
	right.awaitMessage("start")
	wrong.awaitMessage("error")
}
