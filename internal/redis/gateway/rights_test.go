package gateway

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/redis/resp"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// judge is a node that takes any password at revision 2 of its users, and none at any other.
type judge struct {
	*testNode
	id       quorum.NodeID
	revision atomic.Uint64
	// silent keeps named users waiting, and waiting is set once it has.
	silent, waiting atomic.Bool
	// distance delays each login of a named user.
	distance atomic.Int64
	grant    *auth.Grant
}

func (j *judge) Self() quorum.NodeID { return j.id }

func (j *judge) Meta() *meta.State {
	state, _ := j.testNode.Meta().Merge(meta.Delta{Records: []meta.Record{&meta.Users{Revision: meta.Revision(j.revision.Load())}}})
	return state
}

// startJudges returns three nodes at revision 2, and a gateway's accounts with them.
func startJudges(t *testing.T) (judges []*judge, _ *accounts) {
	server, trust := certify(t)
	cfg := Config{ClusterTLS: trust, Log: slog.New(slog.DiscardHandler)}
	var records []meta.Record
	for i := range 3 {
		l := tls.NewListener(listenAnywhere(t), server)
		j := &judge{testNode: newTestNode(l), id: quorum.NodeID(testNodeID + i), grant: auth.NewGrant(auth.Rights{User: "ann", Role: auth.Read})}
		j.revision.Store(2)
		front := resp.NewServer(resp.Config{Backend: j, Dev: true, Authenticate: func(_, _ string) *auth.Grant {
			return map[uint64]*auth.Grant{2: j.grant}[j.revision.Load()]
		}, AwaitUsers: func(ctx context.Context) error {
			if time.Sleep(time.Duration(j.distance.Load())); j.silent.Load() {
				j.waiting.Store(true)
				<-ctx.Done()
			}
			return ctx.Err()
		}})
		defer func() { go front.Serve(l) }()
		t.Cleanup(func() { front.Shutdown(context.Background()) })
		judges, cfg.Addrs = append(judges, j), append(cfg.Addrs, j.addr)
		records = append(records, &meta.Node{Revision: 1, ID: j.id, ClientAddr: j.addr})
	}
	for _, j := range judges {
		j.routes.State, _ = j.routes.State.Merge(meta.Delta{Records: records})
	}
	a := newAccounts(cfg)
	t.Cleanup(a.close)
	return judges, a
}

func logIn(a *accounts, password int) (*account, *wire.Error) {
	return a.login(time.Now().Add(testPatience), netip.Addr{}, "ann", fmt.Sprint(password))
}

func TestANewUserGetsInThoughOneNodeHasNotHeard(t *testing.T) {
	t.Parallel()
	judges, a := startJudges(t)
	judges[0].revision.Store(1)
	for password := range 20 {
		if _, err := logIn(a, password); err != nil {
			t.Fatal(err)
		}
	}
}

func TestARevokedUserIsPutOutThoughOneNodeHasNotHeard(t *testing.T) {
	t.Parallel()
	judges, a := startJudges(t)
	const passwords = 6 // Each node is the witness of two.
	for password := range passwords {
		known, err := logIn(a, password)
		if err != nil {
			t.Fatal(err)
		}
		a.release(known)
	}
	for _, j := range judges[1:] {
		j.revision.Store(3)
		j.grant.Revoke()
	}
	for began := time.Now(); a.count() > 0; a.recheck(t.Context()) {
		if time.Since(began) > testPatience {
			t.Fatalf("%d accounts are left", a.count())
		}
	}
	for password := range passwords {
		if _, err := logIn(a, password); err == nil || err.Code != wire.WrongPass {
			t.Fatalf("a new login gave %v", err)
		}
	}
}

func TestANewGatewayRefusesWhatOnlyOneNodeKnowsToBeRevoked(t *testing.T) {
	t.Parallel()
	judges, first := startJudges(t)
	judges[2].revision.Store(3)
	for place := range uint64(6) {
		a := newAccounts(first.cfg)
		t.Cleanup(a.close)
		a.probe.place.Store(place)
		if _, err := logIn(a, 0); err == nil || err.Code != wire.WrongPass {
			t.Errorf("a gateway that begins at node %d gave %v", place, err)
		}
	}
}

func TestNodesThatLagLetInAllButThoseKnownToBeRevoked(t *testing.T) {
	t.Parallel()
	judges, a := startJudges(t)
	if _, err := logIn(a, 0); err != nil {
		t.Fatal(err)
	}
	judges[2].revision.Store(3)
	judges[2].grant.Revoke()
	await(t, "the account is closed", func() bool {
		a.recheck(t.Context())
		return a.count() == 0
	})
	judges[2].silent.Store(true)
	if _, err := logIn(a, 1); err != nil {
		t.Errorf("a password that no node has refused gave %v", err)
	}
	if _, err := logIn(a, 0); err == nil || err.Code != wire.WrongPass {
		t.Errorf("the revoked password gave %v", err)
	}
}

func TestAPasswordThatNoNodeWouldReadIsWrong(t *testing.T) {
	t.Parallel()
	_, a := startJudges(t)
	for length, want := range map[int]*wire.Error{993: nil, 994: resp.ErrWrongPass, 1 << 20: resp.ErrWrongPass} {
		if _, err := a.login(time.Now().Add(testPatience), netip.Addr{}, "ann", strings.Repeat("x", length)); err != want {
			t.Errorf("%d bytes gave %v", length, err)
		}
	}
}

func TestALoginThatGetsNoAnswerKeepsNoOtherOut(t *testing.T) {
	t.Parallel()
	judges, a := startJudges(t)
	for _, j := range judges {
		j.silent.Store(true)
	}
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		logIn(a, 0)
	}()
	await(t, "the first login has reached a node", func() bool { return judges[0].waiting.Load() || judges[1].waiting.Load() || judges[2].waiting.Load() })
	if _, err := a.login(time.Now().Add(testPatience/2), netip.IPv6Loopback(), "", "right"); err != nil {
		t.Error(err)
	}
	for _, j := range judges {
		j.silent.Store(false)
	}
	<-ended
}

func TestALoginThatIsAlwaysLateGetsInAtALaterTry(t *testing.T) {
	t.Parallel()
	_, a := startJudges(t)
	await(t, "a login that has waited out its time is accepted", func() bool {
		_, err := a.login(time.Now(), netip.IPv6Loopback(), "", "right")
		return err == nil
	})
}

func TestARevokedUsersRetriesHardlyDelayOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, key, asked := &newAccounts(Config{}).refusals, [32]byte{1}, 0
		limiter := auth.NewGuessLimiter(slog.New(slog.DiscardHandler))
		began := time.Now()
		for range 5000 {
			limiter.AttemptRemotely(t.Context(), "10.0.0.1:1", func() (*auth.Grant, auth.Miss) {
				if r.stands(key) {
					return nil, resp.AsMiss(resp.ErrWrongAgain)
				}
				asked++
				r.add(key)
				return nil, resp.AsMiss(resp.ErrWrongPass)
			})
			time.Sleep(time.Millisecond)
		}
		took := time.Since(began)
		if time.Sleep(trustFor); asked > 20 || took > 5100*time.Millisecond || r.stands(key) {
			t.Errorf("5 s of retries took %v and %d questions, and the refusal still stands: %v", took, asked, r.stands(key))
		}
	})
}

func TestAUserGetsInAtALaterTryIfTheClustersAnswerOutlastsEachLogin(t *testing.T) {
	t.Parallel()
	judges, a := startJudges(t)
	const patience = 300 * time.Millisecond
	for _, j := range judges {
		j.distance.Store(int64(2 * patience))
	}
	await(t, "the user is in", func() bool {
		_, err := a.login(time.Now().Add(patience), netip.Addr{}, "ann", "right")
		return err == nil
	})
}
