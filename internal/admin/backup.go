package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/brightgate/tutti/internal/admin/backup"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
)

const (
	leadersPath = "/v1/leaders"
	exportPath  = "/v1/export"
	importPath  = "/v1/import"
)

// Leaders is where one node would send a request for each ensemble.
type Leaders struct {
	Cluster meta.ClusterID `json:"cluster,string"`
	// Generation completes its meta.Name.
	Generation uint32 `json:"generation,omitzero"`
	Ensembles  int    `json:"ensembles"`
	Peers      int    `json:"peers"`
	// Version is the newest whose formats the cluster's keys may have.
	Version compat.Version `json:"cluster_version"`
	// These are as in meta.Cluster.
	Lease              time.Duration     `json:"lease_ns"`
	HealAfter          time.Duration     `json:"heal_after_ns"`
	ResumeAfter        time.Duration     `json:"resume_after_ns"`
	ResumeWithMajority bool              `json:"resume_with_majority,omitzero"`
	Restoring          uint64            `json:"restoring,string"`
	Nodes              []address.Address `json:"nodes"`
	meta.Zoning
	// Leaders has an index into Nodes for each ensemble. It is empty until they exist.
	Leaders []int `json:"leaders"`
	// Closed has the slots that wait for `tutti open`.
	Closed slot.Runs `json:"closed_slots,omitempty"`
	// Time is the fleet's time of day, or zero if the node does not know it.
	Time table.Wall `json:"time,omitzero"`
}

func (s *Server) leaders(*http.Request) (*Leaders, error) {
	node := s.node.Load()
	routes := node.Routes()
	c, index := routes.State.Cluster, map[quorum.NodeID]int{}
	l := &Leaders{Cluster: c.ID, Ensembles: c.Ensembles, Peers: c.Peers, Restoring: c.Restoring, Time: node.TimeOfDay()}
	l.Generation, l.Version = routes.State.Name().Generation, node.Gate.Standing().Stamp
	l.Lease, l.HealAfter, l.ResumeAfter, l.Zoning = c.Lease, c.HealAfter, c.ResumeAfter, c.Zoning
	l.ResumeWithMajority = c.ResumeWithMajority
	for _, n := range routes.State.Nodes() {
		if n.State != meta.Removed {
			index[n.ID], l.Nodes = len(l.Nodes), append(l.Nodes, address.Of(n))
		}
	}
	for e := range routes.State.Ensembles() {
		if e.Closed && e.ID != quorum.Root {
			l.Closed = l.Closed.With(slot.Range(int(e.ID), c.Ensembles))
		}
	}
	for _, route := range routes.Leaders {
		l.Leaders = append(l.Leaders, index[route.Node])
	}
	return l, nil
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
	op.err = asRefusal(backup.Entries(op.Entries, func(e table.Entry) error {
		backup.Restore(tx, e)
		return tx.TakeRefusal()
	}))
	if tx.Urge(kv.Restoring); op.err != nil {
		tx.Discard()
	}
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
		if _, err := s.askRoot(ctx, rootRequest{Command: Command{Verb: catchUp}}); err != nil {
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
	case outcome == kv.Undecided:
		return errors.New("a request across slots has marked one of its keys; if that lasts, see `tutti resolve`")
	}
	return fmt.Errorf("node %s is not serving it; `tutti status` says why", s.cfg.Self.Name)
}
