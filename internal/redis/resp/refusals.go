package resp

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// Here one command of a pipeline can be refused while the others apply. But some stock clients take
// TRYAGAIN or CLUSTERDOWN to mean that the server ran nothing, and send the whole pipeline again:
// go-redis if its first command gets either, and redis-py's cluster client if any gets CLUSTERDOWN.
// A server cannot see where a pipeline begins or ends, so stock clients never get those words.

// audience is who reads a connection's errors.
type audience uint8

const (
	// stockClient is any client that has not shown itself to be something else.
	stockClient audience = iota
	// silentReader is a stock client that has not said what it is, and reads or watches. It may be phpredis's
	// cluster client, to which an ordinary error is an absent key, or a watch that holds.
	silentReader
	// smartClient has opened as the Go client does, and so knows that a refusal is of one command.
	smartClient
	// bareCaller has sent a TUTTI command with no sign of a library around it. It gets TRYAGAIN, which those commands
	// promise, and on which no library that opens silently sends other commands again.
	bareCaller
	// loggedOut can have had nothing run that would matter.
	loggedOut
)

func (s *session) audience() audience {
	switch {
	case s.smart, s.opening.bound && !s.opening.over:
		return smartClient
	case s.addition && s.opening.silent():
		return bareCaller
	case s.role == auth.None:
		return loggedOut
	}
	return stockClient
}

// audienceFor returns who reads the error of a call.
func (s *session) audienceFor(call *command.Call) audience {
	a := s.audience()
	if a == stockClient && s.opening.silent() && call.Spec != nil && call.Reveals() {
		return silentReader
	}
	return a
}

func (a audience) isStock() bool { return a == stockClient || a == silentReader }

// putTo returns what is sent for an error of a request for a slot, which may be a step of a watched transaction.
// It may be called on any goroutine.
func (c *conn) putTo(a audience, at int, arrived time.Time, watched bool, err *wire.Error) *wire.Error {
	if a.isStock() && !watched && at != command.NoSlot && err == failures[kv.NoQuorum] {
		err = cmp.Or(c.referrals.refer(c.server, at, arrived), err)
	}
	if err.Code == wire.Moved && watched {
		err = errWatchLost
	}
	return a.word(err)
}

func (a audience) word(err *wire.Error) *wire.Error {
	misleads := err.Code == wire.ClusterDown && a != smartClient || err.Code == wire.TryAgain && a.isStock()
	refuses := misleads || err.Code == wire.NoWatch
	if misleads {
		err = &wire.Error{Code: wire.Custom, Text: wire.NotApplied + " " + err.Text}
	}
	if refuses && a == silentReader {
		err = &wire.Error{Code: wire.Custom, Text: wire.Loud + err.String()}
	}
	return err
}

// refer returns a redirect to give a stock client in place of a refusal for want of a majority, or nil.
// It may be this node that is cut off, and without CLUSTERDOWN only a redirect makes a cluster client look
// elsewhere. A connection gets the refusal first and then for every other input, so no client is sent round for ever.
func (r *referrals) refer(s *Server, at int, arrived time.Time) *wire.Error {
	backend := s.Backend
	choice, refers := r.next(arrived, time.Now())
	if !refers || !backend.Confirmed() {
		return nil
	}
	state := backend.Meta()
	ensemble := state.Ensemble(quorum.EnsembleID(slot.Ensemble(at, state.Cluster.Ensembles)))
	if ensemble == nil {
		return nil
	}
	others := slices.DeleteFunc(slices.Concat(ensemble.View.Old, ensemble.View.New), func(id quorum.NodeID) bool {
		return id == backend.Self() || state.Node(id) == nil
	})
	if len(others) == 0 {
		return nil
	}
	return s.redirect(state, at, others[choice%len(others)])
}

const (
	// The peer to which a connection is referred changes only after referralGap without a referral.
	referralGap = 500 * time.Millisecond
	// choiceLasts is for how long referrals may follow each other before such a gap is made.
	choiceLasts = 3 * time.Second
)

// referrals chooses the peer. A client follows each redirect by itself, so commands that are sent different ways
// overtake each other. Yet the choice must change at times, since that peer may be cut off too.
type referrals struct {
	mu               sync.Mutex
	turns, choice    int
	chosenAt, lastAt time.Time
	// refers was decided at decidedAt. It binds all that had arrived by then, which may be one pipeline.
	refers    bool
	decidedAt time.Time
}

// next says whether to refer a request that is refused, and where.
func (r *referrals) next(arrived, now time.Time) (choice int, refers bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if arrived.After(r.decidedAt) {
		r.turns++
		r.refers, r.decidedAt = r.turns%2 == 0, now
		if r.refers && arrived.Sub(r.lastAt) >= referralGap {
			r.choice, r.chosenAt = rand.Int(), now
		} else if now.Sub(r.chosenAt) >= choiceLasts {
			r.refers = false
		}
	}
	if !r.refers {
		return 0, false
	}
	r.lastAt = now
	return r.choice, true
}
