package admin

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

const (
	overviewPath = "/v1/overview"
	ensemblePath = "/v1/ensemble"
)

const (
	// However many browsers are open, a node asks the others at most once in minRefresh, and
	// asks no more than one of them in each refreshPerNode on average.
	minRefresh     = time.Second
	refreshPerNode = 5 * time.Millisecond
	// Rates are not worked out across a longer gap than this.
	maxRateGap = 30 * time.Second
)

// A cachedOverview is one gathering of reports, shared by every browser until it is stale.
type cachedOverview struct {
	*assessment
	// earlier is the gathering before this one, from which rates are worked out, or nil.
	earlier     *assessment
	at, staleAt time.Time
	every       time.Duration
	document
}

// overviewCache keeps the latest overview. It does nothing while nobody looks.
type overviewCache struct {
	mu     sync.Mutex
	latest *cachedOverview
}

// current returns an overview whose reports are recent and whose metadata is the latest. Only the
// reports may be kept, because the node may have shown a newer view since they were gathered.
func (g *overviewCache) current(self string, gather func() *assessment, reassess func(*assessment) *assessment) *cachedOverview {
	g.mu.Lock()
	defer g.mu.Unlock()
	last := g.latest
	var next cachedOverview
	if last != nil && time.Now().Before(last.staleAt) {
		next = *last
		next.assessment = reassess(last.assessment)
		if next.assessment == last.assessment {
			return last
		}
	} else {
		if last != nil && time.Since(last.staleAt) < maxRateGap {
			next.earlier = last.assessment
		}
		next.at = time.Now()
		next.assessment = gather()
		next.every = refreshEvery(len(next.Nodes))
		next.staleAt = time.Now().Add(next.every)
	}
	next.encode(self)
	g.latest = &next
	return g.latest
}

func (p *cachedOverview) encode(self string) {
	o := p.overview(p.earlier)
	o.Self = self
	o.At = p.at.UTC()
	o.Every = p.every.Milliseconds()
	p.document = newDocument(o)
}

func refreshEvery(nodes int) time.Duration {
	return max(minRefresh, time.Duration(nodes)*refreshPerNode)
}

// latestOverview is not bound to any request, because others may be waiting for it.
func (s *Server) latestOverview() *cachedOverview {
	gather := func() *assessment { return s.withFeeds(context.Background(), s.survey(context.Background(), nil)) }
	return s.overviews.current(s.cfg.Self.Name, gather, s.reassess)
}

func (s *Server) overview(w http.ResponseWriter, r *http.Request) {
	s.latestOverview().serve(w, r)
}

// Inspection is one ensemble, as of the latest Overview.
type Inspection struct {
	EnsembleStatus
	// Slot is that of the key, if the request gave a key rather than an id.
	Slot *int `json:"slot,omitempty"`
	// Target is where it is being moved to, and Outage why it is not serving.
	Target []string `json:"target,omitempty"`
	Outage *Outage  `json:"outage,omitempty"`
}

func (s *Server) inspect(r *http.Request) (*Inspection, error) {
	p, query := s.latestOverview(), r.URL.Query()
	var found Inspection
	id, err := strconv.Atoi(query.Get("id"))
	if query.Has("key") {
		found.Slot = new(slot.Of(query.Get("key")))
		id, err = slot.Ensemble(*found.Slot, p.Ensembles.Total), nil
	}
	i := slices.IndexFunc(p.Details, func(e EnsembleStatus) bool { return int(e.ID) == id })
	if err != nil || i < 0 {
		return nil, &rpc.Error{Code: http.StatusNotFound, Message: "there is no such ensemble"}
	}
	found.EnsembleStatus = p.Details[i]
	if p.Confirmed {
		found.Target = names(p.state, p.state.Ensemble(found.ID).Target)
	}
	for _, outage := range p.Unavailable {
		if slices.Contains(outage.Ensembles, quorum.EnsembleID(id)) {
			found.Outage = outage
		}
	}
	return &found, nil
}
