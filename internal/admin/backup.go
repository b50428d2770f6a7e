package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/admin/backup"
	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

const (
	leadersPath = "/v1/leaders"
	exportPath  = "/v1/export"
	importPath  = "/v1/import"
)

const (
	// A snapshot keeps alive whatever is overwritten while it is being read. So a node holds
	// only a few, and drops one whose reader stops: soon, if another is waiting for its place.
	maxExports         = backup.Parallel
	exportWriteTimeout = 30 * time.Second
	exportYieldAfter   = 2 * time.Second
)

// Leaders is where one node would send a request for each ensemble.
type Leaders struct {
	Cluster   meta.ClusterID `json:"cluster,string"`
	Ensembles int            `json:"ensembles"`
	Peers     int            `json:"peers"`
	// These are as in meta.Cluster. Earlier releases leave the three durations out.
	Lease       time.Duration     `json:"lease_ns"`
	HealAfter   time.Duration     `json:"heal_after_ns"`
	ResumeAfter time.Duration     `json:"resume_after_ns"`
	Restoring   uint64            `json:"restoring,string"`
	Nodes       []address.Address `json:"nodes"`
	// Leaders has an index into Nodes for each ensemble. It is empty until they exist.
	Leaders []int `json:"leaders"`
	// Time is the fleet's time of day, or zero if the node does not know it.
	Time kv.Wall `json:"time,omitzero"`
}

func (s *Server) leaders(*http.Request) (*Leaders, error) {
	node := s.node.Load()
	routes := node.Routes()
	c, index := routes.State.Cluster, map[quorum.NodeID]int{}
	l := &Leaders{Cluster: c.ID, Ensembles: c.Ensembles, Peers: c.Peers, Restoring: c.Restoring, Time: node.TimeOfDay()}
	l.Lease, l.HealAfter, l.ResumeAfter = c.Lease, c.HealAfter, c.ResumeAfter
	for _, n := range routes.State.Nodes() {
		if n.State != meta.Removed {
			index[n.ID], l.Nodes = len(l.Nodes), append(l.Nodes, address.Of(n))
		}
	}
	for _, route := range routes.Leaders {
		l.Leaders = append(l.Leaders, index[route.Node])
	}
	return l, nil
}

type snapshotOp struct{ kv.Snapshot }

func (op *snapshotOp) Run(tx *kv.Txn) { op.Snapshot = tx.Snapshot() }

// export streams an ensemble's keys. The snapshot is a read like any other: it is taken under
// the lease, and sent only once everything in it is committed.
func (s *Server) export(w http.ResponseWriter, r *http.Request) {
	leave := s.exports.enter(r.Context(), auth.Source(r.RemoteAddr), roleOf(r))
	if leave == nil {
		return
	}
	defer leave()
	var op snapshotOp
	ensemble, err := strconv.Atoi(r.URL.Query().Get("ensemble"))
	switch {
	case err != nil:
		err = rpc.Refuse("the parameter ensemble must be a number")
	case s.node.Load().Meta().Cluster.Restoring != 0:
		err = errRestoring
	default:
		err = s.run(r.Context(), ensemble, &op)
	}
	if err != nil {
		rpc.Fail(w, err)
		return
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	_ = backup.Write(impatientWriter{w, &s.exports.waiting}, op.Snapshot) // the reader can tell a stream that is cut short
}

// exports bounds how many snapshots are held for backups. All callers share maxExports places. As many
// more are spares, of which one address may have one, so that readers elsewhere cannot keep it waiting.
// The admin password has as many spares again, so that nobody without it can keep its backup waiting at all.
type exports struct {
	shared  chan struct{}
	waiting atomic.Int64

	mu                  sync.Mutex
	spares, adminSpares map[netip.Addr]*spare
}

// spare is an address's own place. It lasts for as long as any export holds it or waits for it.
type spare struct {
	place chan struct{}
	users int
}

func newExports() *exports {
	return &exports{shared: make(chan struct{}, maxExports), spares: map[netip.Addr]*spare{}, adminSpares: map[netip.Addr]*spare{}}
}

// enter waits for a place, and returns the function that gives it back, or nil if ctx ends first.
func (e *exports) enter(ctx context.Context, from netip.Addr, role auth.Role) (leave func()) {
	select {
	case e.shared <- struct{}{}:
		return func() { <-e.shared }
	default:
	}
	e.waiting.Add(1)
	defer e.waiting.Add(-1)
	own, done := e.spareFor(from, role)
	select {
	case own <- struct{}{}:
		return func() { <-own; done() }
	case e.shared <- struct{}{}:
		leave = func() { <-e.shared }
	case <-ctx.Done():
	}
	done()
	return leave
}

// spareFor returns an address's own place, or nil if all spares are given out. The caller must call done.
func (e *exports) spareFor(from netip.Addr, role auth.Role) (place chan struct{}, done func()) {
	e.mu.Lock()
	defer e.mu.Unlock()
	spares := e.spares
	if role == auth.Admin {
		spares = e.adminSpares
	}
	s := spares[from]
	if s == nil {
		if len(spares) == maxExports {
			return nil, func() {}
		}
		s = &spare{place: make(chan struct{}, 1)}
		spares[from] = s
	}
	s.users++
	return s.place, func() {
		e.mu.Lock()
		defer e.mu.Unlock()
		if s.users--; s.users == 0 {
			delete(spares, from)
		}
	}
}

type impatientWriter struct {
	http.ResponseWriter
	othersWaiting *atomic.Int64
}

func (w impatientWriter) Write(b []byte) (int, error) {
	control := http.NewResponseController(w.ResponseWriter)
	if err := control.SetWriteDeadline(time.Now().Add(exportWriteTimeout)); err != nil {
		return 0, err
	}
	written, done := context.WithCancel(context.Background())
	var watching sync.WaitGroup
	defer watching.Wait()
	defer done()
	watching.Go(func() {
		for wait.For(written, exportYieldAfter) {
			if w.othersWaiting.Load() > 0 {
				_ = control.SetWriteDeadline(time.Now()) // fails only if the connection is closed
			}
		}
	})
	return w.ResponseWriter.Write(b)
}

// importRequest is a run of one ensemble's encoded entries. It is safe to repeat.
type importRequest struct {
	Backup   uint64 `json:"backup,string"`
	Ensemble int    `json:"ensemble"`
	Entries  []byte `json:"entries"`
}

type importOp struct {
	importRequest
	meta func() *meta.State
	// It writes only in the epoch caughtUpIn, and ranIn is the one that it found.
	caughtUpIn, ranIn uint64
	err               error
}

// Run checks that the restore is still under way at the moment of the write, and not before, so that a delayed
// batch cannot follow a client's write. This node's metadata shows that only if it has caught up since it was
// elected. Otherwise an earlier leader may have heard that the restore is over, and served clients.
func (op *importOp) Run(tx *kv.Txn) {
	op.ranIn, op.err = tx.Epoch(), nil
	if restoring := op.meta().Cluster.Restoring; restoring == 0 || restoring != op.Backup {
		op.err = rpc.Refuse("the cluster is not restoring this backup")
		return
	}
	if op.ranIn != op.caughtUpIn {
		op.err = errNewEpoch
		return
	}
	op.err = asRefusal(backup.Entries(op.Entries, func(e kv.Entry) error {
		tx.Restore(e)
		return nil
	}))
}

var errNewEpoch = errors.New("it has just had an election")

func (s *Server) importEntries(ctx context.Context, req importRequest) (done struct{}, err error) {
	op := &importOp{importRequest: req, meta: s.node.Load().Meta}
	if epoch, ok := s.importEpochs.Load(req.Ensemble); ok {
		op.caughtUpIn = epoch.(uint64)
	}
	if err := s.run(ctx, req.Ensemble, op); err != nil {
		return done, err
	}
	if op.err == errNewEpoch {
		if _, err := s.petition(ctx, petition{Command: Command{Verb: catchUp}}); err != nil {
			return done, err
		}
		op.caughtUpIn = op.ranIn
		s.importEpochs.Store(req.Ensemble, op.caughtUpIn)
		if err := s.run(ctx, req.Ensemble, op); err != nil {
			return done, err
		}
	}
	return done, op.err
}

// run returns nil once op is committed.
func (s *Server) run(ctx context.Context, ensemble int, op kv.Op) error {
	n := s.node.Load()
	if ensemble < 0 || ensemble >= n.Ensembles() {
		return rpc.Refuse("there is no ensemble %d", ensemble)
	}
	switch outcome, err := n.Run(ctx, quorum.EnsembleID(ensemble), op); {
	case err != nil || outcome == kv.Done:
		return err
	case outcome == kv.Full:
		return rpc.Refuse("the peers of ensemble %d are out of memory or disk space: raise --memory-limit, or add nodes and rebalance", ensemble)
	}
	return fmt.Errorf("node %s is not serving it; `tutti status` says why", s.cfg.Self.Name)
}
