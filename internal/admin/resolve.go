package admin

import (
	"context"
	"encoding/hex"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/participant"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

const (
	unresolvedPath  = "/v1/unresolved"
	peerDoubtsPath  = "/member/v2/doubts"
	peerVerdictPath = "/member/v2/verdict"
)

// Unresolved is the requests across slots whose decisions may have been among the data that was given up.
type Unresolved struct {
	Requests []UnresolvedRequest `json:"requests"`
	// Unheard counts the ensembles whose leaders have not answered. They may have more.
	Unheard int `json:"unheard"`
}

// UnresolvedRequest is a participant.Orphan whose keys wait for a verdict.
type UnresolvedRequest struct {
	ID             string               `json:"id"`
	Changes        []participant.Change `json:"changes"`
	CommitSurvives bool                 `json:"commit_survives"`
	// Needs is "apply" or "release" if the other verdict would tear the request. It is empty while any ensemble is unheard.
	Needs string `json:"needs,omitzero"`
	// Unchecked is set if an older release has left too little to tell that.
	Unchecked bool `json:"unchecked,omitzero"`
}

type resolveRequest struct {
	ID    string `json:"id"`
	Apply bool   `json:"apply"`
}

// ownDoubts is what one node answers. It has judged by metadata that had at least the Generation.
type ownDoubts struct {
	Generation uint32
	Served     []quorum.EnsembleID
	Doubts     []participant.Orphan
}

func (s *Server) ownDoubts(*http.Request) (own ownDoubts, _ error) {
	n := s.node.Load()
	own.Generation = n.Meta().Generation()
	own.Served, own.Doubts = n.Doubts()
	return own, nil
}

// orphanSearch is what all the nodes have answered.
type orphanSearch struct {
	state     *meta.State
	ensembles int
	leaders   map[quorum.EnsembleID]*meta.Node
	doubts    []participant.Orphan
}

func (s *Server) findOrphans(ctx context.Context) (*orphanSearch, error) {
	state, err := s.askRoot(ctx, rootRequest{Command: Command{Verb: catchUp}})
	if err != nil || state.Name().Generation == 0 {
		return new(orphanSearch), err
	}
	q := &orphanSearch{state: state, ensembles: state.Cluster.Ensembles, leaders: map[quorum.EnsembleID]*meta.Node{}}
	var mu sync.Mutex
	add := func(n *meta.Node, own ownDoubts) {
		mu.Lock()
		defer mu.Unlock()
		if own.Generation >= state.Generation() {
			for _, id := range own.Served {
				q.leaders[id] = n
			}
			q.doubts = append(q.doubts, own.Doubts...)
		}
	}
	s.askOthers(state.Nodes(), func(n *meta.Node, timeout time.Duration) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		var own ownDoubts
		if err := s.peers().Call(ctx, n.PeerAddr, peerDoubtsPath, nil, &own); err == nil {
			add(n, own)
		}
	})
	own, _ := s.ownDoubts(nil)
	add(s.cfg.Self, own)
	q.doubts = participant.Gather(q.doubts)
	return q, nil
}

func (q *orphanSearch) unresolved() *Unresolved {
	u := &Unresolved{Requests: []UnresolvedRequest{}, Unheard: q.ensembles - len(q.leaders)}
	for _, d := range q.doubts {
		if len(d.Parts) > 0 {
			r := UnresolvedRequest{ID: hex.EncodeToString(d.ID[:]), Changes: d.Changes, CommitSurvives: d.CommitSurvives, Unchecked: d.Unlisted && !d.HasRemnant}
			for needed, other := range map[string]bool{"apply": false, "release": true} {
				if _, err := d.Verdict(other); err != nil && u.Unheard == 0 {
					r.Needs = needed
				}
			}
			u.Requests = append(u.Requests, r)
		}
	}
	return u
}

func (s *Server) listUnresolved(r *http.Request) (*Unresolved, error) {
	q, err := s.findOrphans(r.Context())
	return q.unresolved(), err
}

// resolve does nothing if no such request is left, since it may be repeated.
func (s *Server) resolve(ctx context.Context, req resolveRequest) (done struct{}, err error) {
	q, err := s.findOrphans(ctx)
	if err != nil {
		return done, err
	}
	if unheard := q.unresolved().Unheard; unheard > 0 {
		return done, fmt.Errorf("no verdict can be given now, because the request may have more keys in the ensembles that have not answered, which are %d; see `tutti status`", unheard)
	}
	i := slices.IndexFunc(q.doubts, func(d participant.Orphan) bool { return hex.EncodeToString(d.ID[:]) == req.ID })
	if i < 0 {
		return done, nil
	}
	v, err := q.doubts[i].Verdict(req.Apply)
	if err != nil {
		return done, rpc.Refuse("%v", err)
	}
	return done, s.deliverVerdict(ctx, q, v)
}

// deliverVerdict needs a search that every ensemble has answered.
func (s *Server) deliverVerdict(ctx context.Context, q *orphanSearch, v participant.Verdict) error {
	ctx, cancel := context.WithTimeout(ctx, decideTimeout)
	defer cancel()
	home := q.leaders[quorum.EnsembleID(slot.Ensemble(v.Home, q.ensembles))]
	return passOn(ctx, s.peers(), home.PeerAddr, peerVerdictPath, v, nil)
}

// storeVerdict runs on the home's leader.
func (s *Server) storeVerdict(ctx context.Context, v participant.Verdict) (done struct{}, err error) {
	if err := checkDeadline(ctx); err != nil {
		return done, err
	}
	if err = s.run(ctx, slot.Ensemble(v.Home, s.node.Load().Ensembles()), &v); err == nil && v.Contradicted {
		err = rpc.Refuse("the request has been given the opposite verdict, which stands")
	}
	return done, err
}

// silence fails if there is something to open, and an ensemble has not answered. One that is being founded does not
// count: it may wait long for a survivor, and stays closed meanwhile. The root refuses by itself while it awaits a census.
func (q *orphanSearch) silence() error {
	closed, unheard := false, 0
	for e := range q.state.Ensembles() {
		if e.ID != quorum.Root && !e.View.Founding() {
			closed = closed || e.Closed
			if q.leaders[e.ID] == nil {
				unheard++
			}
		}
	}
	if !closed || unheard == 0 || q.state.AwaitsCensus() {
		return nil
	}
	// It is no refusal, so that the client outlasts an election.
	return fmt.Errorf("nothing has been opened, because requests across slots may wait for `tutti resolve` in the ensembles that have not answered, which are %d; see `tutti status`", unheard)
}

// beforeOpening fails while a request may be unresolved, and deletes the commits and remnants of which no part is left.
func (s *Server) beforeOpening(ctx context.Context) error {
	q, err := s.findOrphans(ctx)
	switch u := q.unresolved(); {
	case len(u.Requests) > 0:
		return rpc.Refuse("nothing has been opened, because requests across slots have lost their decisions, and their keys wait for your verdict: tutti resolve")
	case err != nil:
		return err
	case u.Unheard > 0:
		return q.silence()
	}
	for _, d := range q.doubts {
		if err := s.deliverVerdict(ctx, q, participant.Verdict{Commit: d.Commit, Apply: true}); err != nil {
			return err
		}
	}
	return nil
}

// Unresolved lists the requests that wait for a verdict. It keeps trying until ctx ends.
func (c *Client) Unresolved(ctx context.Context) (u *Unresolved, err error) {
	err = retry(ctx, func() error { return c.call(ctx, unresolvedPath, nil, &u) })
	return u, err
}

// Resolve stores the verdict on one of them. It keeps trying until ctx ends.
func (c *Client) Resolve(ctx context.Context, id string, apply bool) error {
	return retry(ctx, func() error { return c.call(ctx, unresolvedPath, resolveRequest{id, apply}, nil) })
}
