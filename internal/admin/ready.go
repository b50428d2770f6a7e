package admin

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/brightgate/tutti/internal/protocol/core"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// A roll and a disruption budget take each ready node for one that its ensembles can count on.
// Nothing in the cluster itself waits for readiness. See journal/names-and-readiness.md.

func (s *Server) ready(r *http.Request) (health, error) {
	n := s.node.Load()
	if err := s.checkup.Get(func() (time.Duration, error) { return checkupLasts, s.examineSelf() }); err != nil {
		return health{}, err
	}
	switch {
	case !n.Confirmed():
		return health{}, errUnconfirmed
	case len(n.Routes().Leaders) == 0 || beingCreated(n.Meta()):
		return health{}, errors.New("the ensembles are being created")
	case n.Meta().Cluster.Restoring != 0:
		return health{}, errRestoring
	case s.leaving.Load():
		return health{}, errors.New("the node is stopping")
	case !s.cfg.Arrival.settled.Load():
		return health{}, errArriving
	case inherits(n.Meta(), s.cfg.Self):
		return health{}, errors.New("the node is taking over the peers of the one that it replaces")
	}
	return s.health(r)
}

func (s *Server) examineSelf() error {
	n := s.node.Load()
	state, status := n.Meta(), n.Status()
	if err := whyUnfit(n.Self(), state, status); err != nil {
		return err
	}
	return checkLinks(n.Self(), status, func(id quorum.NodeID) *report {
		if witness := state.Node(id); witness != nil {
			// Other probes share the result, so it is not bound to one request.
			return s.ask(context.Background(), witness, reportTimeout)
		}
		return nil
	})
}

// checkLinks fails if the node hears only a bare majority of some ensemble, while a member that it misses is running.
// That one may count as ready too, so the node that joins the two could be stopped. A dead one counts against a roll by itself.
// Any member of that majority may be the one that joins them, so all are asked.
func checkLinks(self quorum.NodeID, status core.Status, ask func(quorum.NodeID) *report) error {
	var witnesses, missed quorum.List
	for _, p := range status.Peers {
		silent, heard := only(p.View.Members(), status.Silent.Has), only(p.View.Members(), status.Heard.Has)
		if len(silent) > 0 && toSpare(p.View, append(quorum.List{self}, heard...)) == 0 {
			witnesses, missed = append(witnesses, heard.Without(witnesses...)...), append(missed, silent.Without(missed...)...)
		}
	}
	var asking errgroup.Group
	asking.SetLimit(gatherFanOut)
	for _, id := range witnesses {
		asking.Go(func() error {
			switch r := ask(id); {
			case r == nil:
				return errors.New("the node misses neighbours, and cannot find out whether others hear them; see `tutti status`")
			case slices.ContainsFunc(missed, r.Heard.Has):
				return errors.New("the node cannot hear neighbours that others do; see `tutti status`")
			}
			return nil
		})
	}
	return asking.Wait()
}

// whyUnfit says why a running node cannot be counted on, if so. A full node has none, since all tend to
// fill together, and the roll that gives them more room must be able to go on.
func whyUnfit(self quorum.NodeID, state *meta.State, status core.Status) error {
	remains := func(id quorum.NodeID) bool {
		n := state.Node(id)
		return !status.Lost.Has(id) && (n == nil || n.State < meta.Lost)
	}
	switch {
	case !remains(self):
		return errors.New("the node has been declared lost, or removed")
	case status.DiskStalled:
		return errors.New("the node's disk has stalled")
	case len(only(status.Silent, remains)) > len(status.Heard):
		return errors.New("the node cannot hear most of its neighbours")
	case status.Aside != "" && !status.Probation:
		return errors.New("the node is set aside; see `tutti status`")
	}
	return nil
}

// checkupLasts keeps strangers, who may ask for readiness, from stopping the node's lanes at will.
const checkupLasts = 250 * time.Millisecond
