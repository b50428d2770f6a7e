package admin

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/netip"
	"strconv"
	"sync"
	"time"

	"github.com/brightgate/tutti/internal/admin/backup"
	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/node"
	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/core"
	"github.com/brightgate/tutti/internal/protocol/cut"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// This file is one node's part in a backup: it pins its keys for a cut, keeps them, and exports them.

const (
	// Pinned keys keep alive whatever is overwritten meanwhile, which for each cut is at most a copy of the ensembles
	// that the node led. So a node keeps only a few cuts. Those of admins are counted apart, and nobody else can
	// keep them waiting.
	mostCuts, mostCutsOfOneAddress = 3, 2
	// A cut is dropped when its backup has not been heard from for pinLife.
	pinLife = 15 * time.Second
	// exportWriteTimeout frees the place of an export whose reader has stopped.
	exportWriteTimeout = 30 * time.Second
)

var (
	errTooManyCuts = errors.New("it is keeping the keys of other backups that are still running")
	errCutGone     = rpc.Refuse("the node no longer has the keys of this cut")
)

// cutClaim says who wants a cut.
type cutClaim struct {
	ID     uint64
	Caller netip.Addr
	Admin  bool
	// Base, unless it is zero, is the cut with which this one will be compared. The two share a place.
	Base uint64
	// Series, unless it is zero, is shared by the cuts for one directory. Like an id, it is the follower's secret.
	Series uint64
	// Knows is the newest version that a follower can read.
	Knows compat.Version
}

// supersedes reports whether a cut is of no more use once this one is wanted.
func (c cutClaim) supersedes(old cutClaim) bool {
	return old.ID != c.Base && c.Series != 0 && old.Series == c.Series
}

type reserveRequest struct {
	cutClaim
	// Until is a time on the node's clock by which the coordinator has given up. A node that woke from a freeze
	// would otherwise be reserved for a cut that was made without it, and refuse all others for seconds.
	Until mono.Time
}

// clockReading is a node's clock, and the run of the node that it belongs to.
type clockReading struct {
	Now  mono.Time
	Boot quorum.Boot
}

type cutOrder struct {
	ID     uint64
	Boot   quorum.Boot
	Window cut.Window
}

type cutResult struct {
	Pinned []quorum.EnsembleID
	Late   bool
	// Generation is that of the earliest meta.Name under which the pinned keys may be saved.
	Generation uint32      `json:",omitzero"`
	Clearance  clearance   `json:",omitzero"`
	Settings   *changeable `json:",omitzero"`
}

// changeable is the settings of `tutti set` and `tutti feed`, as a node has them at some revision of its metadata.
type changeable struct {
	Revision               meta.Revision
	HealAfter, ResumeAfter time.Duration
	ResumeWithMajority     bool
	meta.Zoning
	Feeds []meta.Feed `json:",omitempty"`
}

func (c *changeable) orLater(other *changeable) *changeable {
	if c == nil || other != nil && other.Revision > c.Revision {
		return other
	}
	return c
}

// cutName is the argument of the calls that keep and drop a cut. Its id is a secret of the backup that asked for it.
type cutName struct {
	ID uint64 `json:"id,string"`
}

// pins is the cuts that a node keeps.
type pins struct {
	node func() *node.Node

	mu   sync.Mutex
	cuts map[uint64]*keptCut
}

type keptCut struct {
	cutClaim
	// reservation is the id under which the node was reserved: the cut's own, or that of one that it superseded.
	reservation uint64
	clearance   clearance
	// ordered is set once the reservation has been used. It is guarded by pins.mu.
	ordered bool
	// keys is nil until the cut has been made. It is guarded by pins.mu.
	keys core.Pinned
	// generation is as in cutResult, and is set with keys.
	generation uint32
	exports    chan struct{}
	expiry     *time.Timer
	// kept ends when the cut is dropped.
	kept context.Context
	drop context.CancelFunc
}

func (p *pins) reserve(ctx context.Context, claim reserveRequest) (none struct{}, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if ctx.Err() != nil || p.node().Now() > claim.Until {
		return none, core.ErrCutLate // The coordinator has given up, and may have dropped the cut already.
	}
	unused := p.succeed(claim.cutClaim)
	if !p.hasPlaceFor(claim.cutClaim) {
		p.node().CancelCut(unused)
		return none, busy(errTooManyCuts)
	}
	c := &keptCut{cutClaim: claim.cutClaim, reservation: claim.ID, exports: make(chan struct{}, backup.Parallel)}
	if err := p.node().ReserveCut(claim.ID, claim.Admin); err != nil {
		if unused == 0 {
			return none, busy(err)
		}
		// Its coordinator went silent. Ending the reservation would make the node rest for as long again.
		c.reservation = unused
	}
	c.clearance = clearanceOf(p.node())
	c.kept, c.drop = context.WithCancel(context.Background())
	c.expiry = time.AfterFunc(pinLife, func() { _, _ = p.drop(c.kept, cutName{claim.ID}) })
	p.cuts[claim.ID] = c
	return none, nil
}

// succeed drops the cuts that a new one supersedes, and the base of its base. So a place never has more than two cuts.
// It returns the reservation of one that was never ordered, which the caller must use or cancel, or else zero.
func (p *pins) succeed(claim cutClaim) (unused uint64) {
	if base := p.cuts[claim.Base]; base != nil {
		base.expiry.Reset(pinLife)
		p.remove(base.Base)
	}
	for _, c := range p.cuts {
		if !claim.supersedes(c.cutClaim) {
			continue
		}
		if !c.ordered && c.Admin == claim.Admin && unused == 0 {
			unused, c.reservation = c.reservation, 0
		}
		p.remove(c.ID)
	}
	return unused
}

func busy(reason error) error {
	return &rpc.Error{Code: http.StatusTooManyRequests, Message: reason.Error()}
}

func (p *pins) hasPlaceFor(claim cutClaim) bool {
	all, own, bases := 0, 0, map[uint64]bool{claim.Base: true}
	for _, c := range p.cuts {
		bases[c.Base] = true
	}
	for _, c := range p.cuts {
		if c.Admin == claim.Admin && !bases[c.ID] {
			all++
			if c.Caller == claim.Caller {
				own++
			}
		}
	}
	return all < mostCuts && own < mostCutsOfOneAddress
}

func (p *pins) readClock(*http.Request) (clockReading, error) {
	n := p.node()
	return clockReading{n.Now(), n.Incarnation()}, nil
}

// useReservation returns that of a cut, or zero if the cut has been dropped.
func (p *pins) useReservation(id uint64) uint64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	c := p.cuts[id]
	if c == nil {
		return 0
	}
	c.ordered = true
	return c.reservation
}

func (p *pins) order(ctx context.Context, o cutOrder) (result cutResult, err error) {
	keys, pinnedIn, err := p.node().Pin(ctx, p.useReservation(o.ID), o.Boot, o.Window)
	if errors.Is(err, core.ErrCutLate) {
		return cutResult{Late: true}, nil
	} else if err != nil {
		return result, err
	}
	state := p.node().Meta()
	result.Settings = &changeable{state.Revision, state.Cluster.HealAfter, state.Cluster.ResumeAfter, state.Cluster.ResumeWithMajority, state.Cluster.Zoning, state.Cluster.Feeds.List()}
	result.Generation = state.Name().Generation
	if pinnedIn > state.Cluster.Generation {
		result.Generation = max(result.Generation, pinnedIn)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	c := p.cuts[o.ID]
	if c == nil {
		return result, core.ErrCutUnreserved
	}
	c.keys, c.generation = keys, result.Generation
	result.Clearance = c.clearance
	c.expiry.Reset(pinLife)
	for id := range keys {
		result.Pinned = append(result.Pinned, id)
	}
	return result, nil
}

// renew returns a copy of a cut, which then lasts for another pinLife, as does its base.
func (p *pins) renew(id uint64) (keptCut, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	c := p.cuts[id]
	if c == nil {
		return keptCut{}, errCutGone
	}
	c.expiry.Reset(pinLife)
	if base := p.cuts[c.Base]; base != nil {
		base.expiry.Reset(pinLife)
	}
	return *c, nil
}

func (p *pins) keep(_ context.Context, name cutName) (none struct{}, err error) {
	_, err = p.renew(name.ID)
	return none, err
}

func (p *pins) drop(_ context.Context, name cutName) (none struct{}, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.remove(name.ID)
	return none, nil
}

func (p *pins) remove(id uint64) {
	if c := p.cuts[id]; c != nil {
		c.expiry.Stop()
		c.drop()
		delete(p.cuts, id)
		p.node().CancelCut(c.reservation)
	}
}

// export streams the keys that an ensemble had at a cut.
func (p *pins) export(w http.ResponseWriter, r *http.Request) {
	id, errCut := strconv.ParseUint(r.FormValue("cut"), 10, 64)
	ensemble, errEnsemble := strconv.ParseInt(r.FormValue("ensemble"), 10, 32)
	if errCut != nil || errEnsemble != nil {
		rpc.Fail(w, rpc.Refuse("an export needs the numbers of a cut and an ensemble: run `tutti backup` of the same release as the nodes"))
		return
	}
	c, _ := p.renew(id)
	keys, pinned := c.keys[quorum.EnsembleID(ensemble)]
	if !pinned {
		rpc.Fail(w, errCutGone)
		return
	}
	c.stream(w, r, func(w io.Writer) error { return backup.Write(w, keys) })
}

// stream runs an export when it has its turn.
func (c keptCut) stream(w http.ResponseWriter, r *http.Request, export func(io.Writer) error) {
	select {
	case c.exports <- struct{}{}:
		defer func() { <-c.exports }()
	case <-c.kept.Done():
		rpc.Fail(w, errCutGone)
		return
	case <-r.Context().Done():
		return
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	_ = export(exportWriter{w, c.kept}) // the reader can tell a stream that is cut short
}

// exportWriter fails when its reader has stopped, or its cut has been dropped.
type exportWriter struct {
	http.ResponseWriter
	kept context.Context
}

func (w exportWriter) Write(b []byte) (int, error) {
	control := http.NewResponseController(w.ResponseWriter)
	if err := errors.Join(w.kept.Err(), control.SetWriteDeadline(time.Now().Add(exportWriteTimeout))); err != nil {
		return 0, err
	}
	interrupted := make(chan struct{})
	spare := context.AfterFunc(w.kept, func() {
		defer close(interrupted)
		_ = control.SetWriteDeadline(time.Now()) // fails only if the connection is closed
	})
	n, err := w.ResponseWriter.Write(b)
	if !spare() {
		<-interrupted
	}
	return n, err
}
