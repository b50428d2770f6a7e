package admin

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/participant"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// stoppedClock moves only when a test says so.
type stoppedClock struct{ now, boot atomic.Int64 }

func (c *stoppedClock) read(*http.Request) (clockReading, error) {
	return clockReading{mono.Time(c.now.Load()), quorum.Boot(c.boot.Load())}, nil
}

// node returns the address of one that has this clock, and handles petitions.
func (c *stoppedClock) node(t *testing.T, handle func(context.Context, rootRequest) error) string {
	mux := http.NewServeMux()
	mux.Handle(peerClockPath, rpc.Get(c.read))
	mux.Handle(peerCommandPath, rpc.Post(func(ctx context.Context, p rootRequest) (int, error) { return 0, handle(ctx, p) }))
	return serving(t, withDeadline(c.read, mux).ServeHTTP).HTTP()
}

func TestARequestLapsesAtEveryNodeThatItIsPassedTo(t *testing.T) {
	for what, c := range map[string]struct {
		relayPauses, leaderPauses time.Duration
		leaderRestarts            int64
		lapses                    bool
	}{
		"short pauses":              {10 * time.Minute, 10 * time.Minute, 0, false},
		"a long pause of the relay": {time.Hour, 0, 0, true},
		"pauses that add up":        {30 * time.Minute, 30 * time.Minute, 0, true},
		"a restart of the leader":   {0, 0, 1, true},
	} {
		var relaysClock, leadersClock stoppedClock
		caller := rpc.NewCaller(nil)
		leader := leadersClock.node(t, func(ctx context.Context, _ rootRequest) error {
			leadersClock.now.Add(int64(c.leaderPauses))
			leadersClock.boot.Add(c.leaderRestarts)
			return checkDeadline(ctx)
		})
		relay := relaysClock.node(t, func(ctx context.Context, p rootRequest) error {
			relaysClock.now.Add(int64(c.relayPauses))
			return p.send(ctx, caller, leader, &p.Command.Seen)
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		p := rootRequest{Command: Command{Verb: Drain}}
		err := p.send(ctx, caller, relay, &p.Command.Seen)
		if cancel(); (err != nil) != c.lapses || err != nil && err.Error() != errLapsed.Error() {
			t.Errorf("after %s, a request that had an hour gives %v", what, err)
		}
	}
}

func TestAVerdictLapsesOnItsWayToTheHome(t *testing.T) {
	var clock stoppedClock
	mux := http.NewServeMux()
	mux.Handle(peerClockPath, rpc.Get(clock.read))
	mux.HandleFunc(peerVerdictPath, func(http.ResponseWriter, *http.Request) { t.Error("the home is given the verdict") })
	home := serving(t, func(w http.ResponseWriter, r *http.Request) {
		clock.now.Add(int64(time.Hour))
		withDeadline(clock.read, mux).ServeHTTP(w, r)
	})
	s := &Server{cfg: Config{Peers: rpc.NewCaller(nil)}}
	q := &orphanSearch{ensembles: 1, leaders: map[quorum.EnsembleID]*meta.Node{0: {PeerAddr: home.HTTP()}}}
	if err := s.deliverVerdict(t.Context(), q, participant.Verdict{Apply: true}); err == nil || err.Error() != errLapsed.Error() {
		t.Errorf("a verdict that is an hour late gives %v", err)
	}
}

func TestALastTryThatLapsesDoesNotHideWhyTheOthersFailed(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	cause := errors.New("some ensembles have not answered")
	failures := []error{cause, errors.New(errLapsed.Error()), context.Canceled}
	err := retry(ctx, func() error {
		failure := failures[0]
		if failures = failures[1:]; len(failures) == 0 {
			cancel()
		}
		return failure
	})
	if err != cause {
		t.Errorf("it reports %v", err)
	}
}
