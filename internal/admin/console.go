package admin

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/brightgate/tutti/internal/quorum"
	"github.com/brightgate/tutti/internal/rpc"
	"github.com/brightgate/tutti/internal/slot"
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

// A picture is one gathering of reports, shared by every browser until it is stale.
type picture struct {
	*assessment
	staleAt           time.Time
	plain, compressed []byte
}

// gallery keeps the latest picture. It does nothing while nobody looks.
type gallery struct {
	mu     sync.Mutex
	latest *picture
}

func (g *gallery) current(self string, gather func() *assessment) *picture {
	g.mu.Lock()
	defer g.mu.Unlock()
	var earlier *assessment
	if p := g.latest; p != nil && time.Now().Before(p.staleAt) {
		return p
	} else if p != nil && time.Since(p.staleAt) < maxRateGap {
		earlier = p.assessment
	}
	at, a := time.Now(), gather()
	every := max(minRefresh, time.Duration(len(a.Nodes))*refreshPerNode)
	o := a.overview(earlier)
	o.Self, o.At, o.Every = self, at.UTC(), every.Milliseconds()
	plain, _ := json.Marshal(o)
	var compressed bytes.Buffer
	z, _ := gzip.NewWriterLevel(&compressed, gzip.BestSpeed)
	_, _ = z.Write(plain)
	_ = z.Close()
	g.latest = &picture{a, time.Now().Add(every), plain, compressed.Bytes()}
	return g.latest
}

// picture is not bound to any request, because others may be waiting for it.
func (s *Server) picture() *picture {
	return s.gallery.current(s.cfg.Self.Name, func() *assessment { return s.survey(context.Background()) })
}

func (s *Server) overview(w http.ResponseWriter, r *http.Request) {
	p := s.picture()
	body := p.plain
	if strings.Contains(r.Header.Get("Accept-Encoding"), "gzip") {
		w.Header().Set("Content-Encoding", "gzip")
		body = p.compressed
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	_, _ = w.Write(body) // fails only if the browser has gone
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
	p, query := s.picture(), r.URL.Query()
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
	found.Target = names(p.state, p.state.Ensemble(found.ID).Target)
	for _, outage := range p.Unavailable {
		if slices.Contains(outage.Ensembles, quorum.EnsembleID(id)) {
			found.Outage = outage
		}
	}
	return &found, nil
}
