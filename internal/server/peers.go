package server

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/node"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// The calls by which nodes find and form a cluster. They come before membership, so each
// carries the cluster's id where it matters. No release before 0.5 has these paths.
const (
	helloPath   = "/cluster/v2/hello"
	joinPath    = "/cluster/v2/join"
	claimPath   = "/cluster/v2/claim"
	genesisPath = "/cluster/v2/genesis"
)

const (
	helloTimeout = 2 * time.Second
	// waiterMemory is how long a node that has asked to join counts as still waiting.
	waiterMemory = 10 * time.Second
)

// hello asks a node who it is.
type hello struct {
	// Survey also asks which nodes it knows of.
	Survey bool `json:",omitzero"`
	// Expect is the name of the member that the caller, which is at From, believes it is calling.
	Expect string          `json:",omitzero"`
	From   address.Address `json:",omitzero"`
}

// greeting answers a hello.
type greeting struct {
	Node meta.Node
	// Run differs in each of its processes.
	Run uint64 `json:",omitzero"`
	// Cluster is the one that it belongs to, and Founding the one that its init is creating.
	Cluster, Founding meta.ClusterID
	// Awaited is the one that its --join names.
	Awaited meta.ClusterID `json:",omitzero"`
	// Former is the one that it was in before it started on an empty directory.
	Former         meta.ClusterID `json:",omitzero"`
	Seeds, Waiters []address.Address
	// Inviter is, for a node in no cluster, the last member that came looking for it.
	Inviter address.Address `json:",omitzero"`
	// Time is what its system clock says.
	Time time.Time
}

func (s *server) peerHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("POST "+helloPath, rpc.Post(s.greet))
	mux.Handle("POST "+joinPath, rpc.Post(s.admit))
	mux.Handle("POST "+claimPath, rpc.Post(s.acceptClaim))
	mux.Handle("POST "+genesisPath, rpc.Post(s.acceptGenesis))
	mux.Handle("/", rpc.Within(s.cluster, s.admin.PeerHandler()))
	current := rpc.RefuseOlder(mux)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// Without TLS, a web page open on this machine could reach the port. Its posts have an origin.
		if r.Header.Get("Origin") != "" {
			rpc.Fail(w, &rpc.Error{Code: http.StatusForbidden, Message: "this port is for nodes"})
			return
		}
		if !strings.EqualFold(r.Host, s.self.PeerAddr) {
			// The caller may have gone by an old IP address, and must not keep to it.
			w.Header().Set("Connection", "close")
		}
		current.ServeHTTP(w, r)
	})
}

func (s *server) hello(ctx context.Context, to address.Address, h hello) (g greeting, err error) {
	ctx, cancel := context.WithTimeout(ctx, helloTimeout)
	defer cancel()
	err = s.caller.Call(ctx, to.Peer(), helloPath, h, &g)
	if answer, ok := errors.AsType[*rpc.Error](err); ok && answer.Code == http.StatusMisdirectedRequest {
		return g, errOlderRelease // It takes a path that it does not know for a member's call.
	}
	return g, err
}

func (s *server) greet(_ context.Context, h hello) (greeting, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() != nil {
		return greeting{}, errStopping
	}
	g := greeting{Node: s.self, Run: s.runID, Cluster: s.cluster(), Founding: s.founding, Awaited: s.Join.Name.Cluster, Former: s.former, Time: time.Now()}
	if s.Faults != nil {
		g.Time = g.Time.Add(s.Faults.WallOffset())
	}
	if g.Cluster == 0 && h.Expect == s.Name && h.From != s.inviter {
		s.inviter = h.From
		s.nudge()
	}
	if h.Survey {
		s.forgetWaiters()
		g.Seeds, g.Waiters = s.Join.Nodes, slices.Collect(maps.Keys(s.waiters))
		g.Inviter = s.inviter
	}
	return g, nil
}

func (s *server) invitedBy() address.Address {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.inviter
}

func (s *server) forgetWaiters() {
	maps.DeleteFunc(s.waiters, func(_ address.Address, at time.Time) bool { return time.Since(at) > waiterMemory })
}

func (s *server) nudge() { wait.Wake(s.wake) }

var errStopping = errors.New("the node is stopping")

// adopt makes this node a member, given encoded metadata that lists it. A claimed node
// adopts only the cluster that claimed it.
func (s *server) adopt(encoded []byte) error {
	r := codec.NewReader(encoded)
	given := meta.ReadDelta(&r)
	if err := r.Finish(); err != nil {
		return err
	}
	state, _ := new(meta.State).Merge(given)
	if state.Cluster == nil || state.Node(s.self.ID) == nil {
		return errors.New("the metadata does not list this node")
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	switch id := state.Cluster.ID; {
	case s.ctx.Err() != nil:
		return errStopping
	case s.dir.Cluster == id:
		return nil
	case s.dir.Cluster != 0 || s.destined().Cluster != 0 && !state.Name().Continues(s.destined()):
		return errors.New("this node belongs to another cluster")
	}
	if err := s.stampNewDirectory(state.Cluster.Required); err != nil {
		return err
	}
	defer s.nudge()
	if root := state.Ensemble(quorum.Root); root != nil && root.View.Version == 1 {
		s.arrival.End() // This is the genesis, so init has just dialled the node, and there is nothing to catch up with.
	}
	// The store may now hold the metadata even if this fails, so the process must not go on.
	err := s.start(given)
	if err != nil && !errors.Is(err, node.ErrNoCluster) {
		s.fail(s.explain(err))
	}
	return err
}
