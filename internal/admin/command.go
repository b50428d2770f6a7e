package admin

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/core"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/root"
)

// The settings of a cluster, unless init is told otherwise.
const (
	DefaultEnsembles = 4096
	DefaultPeers     = 5
	DefaultLease     = 350 * time.Millisecond
	DefaultHealAfter = 10 * time.Minute
)

const (
	minLease, maxLease = 50 * time.Millisecond, time.Minute
	// A command has commandTimeout to find the root's leader, and each candidate decideTimeout.
	commandTimeout = 8 * time.Second
	decideTimeout  = 2 * time.Second
)

// InitRequest asks a node to create a cluster.
type InitRequest struct {
	// Addrs must all be founders. So are the nodes that they join, or are joined by.
	Addrs []address.Address `json:"addrs"`
	// Nodes is how many founders to wait for, at the least.
	Nodes              int           `json:"nodes"`
	Ensembles          int           `json:"ensembles"`
	Peers              int           `json:"peers"`
	Lease              time.Duration `json:"lease_ns"`
	HealAfter          time.Duration `json:"heal_after_ns"`
	ResumeAfter        time.Duration `json:"resume_after_ns,omitzero"`
	ResumeWithMajority bool          `json:"resume_with_majority,omitzero"`
	meta.Zoning
	// LeastGeneration and Restoring are set by a restore; see meta.Cluster. The generation itself
	// comes from the founders' clocks.
	LeastGeneration uint32 `json:"least_generation,omitzero"`
	Restoring       uint64 `json:"restoring,string,omitzero"`
	// Needs is the least memory one copy of a backup's keys takes.
	Needs int64 `json:"needs,omitzero"`
	// LeastVersion is that of the cluster that a backup was taken from.
	LeastVersion compat.Version `json:"least_version,omitzero"`
	// Replaces lists the clusters that founders may have been in. The operator has given up their data.
	Replaces []meta.ClusterID `json:"replaces,omitzero"`
}

// InitResult describes a new cluster.
type InitResult struct {
	Cluster string          `json:"cluster"`
	Address address.Cluster `json:"address"`
	Nodes   int             `json:"nodes"`
	// Absent lists the addresses, from --join lists, that did not answer and were left out.
	Absent []address.Address `json:"absent"`
}

// Settings returns the record of the cluster that r asks for, with a new secret. root.Genesis checks the rest.
func (r InitRequest) Settings(id meta.ClusterID) (meta.Cluster, error) {
	if r.Lease < minLease || r.Lease > maxLease {
		return meta.Cluster{}, rpc.Refuse("the lease must be from %v to %v", minLease, maxLease)
	}
	var secret meta.Secret
	cryptorand.Read(secret[:])
	return meta.Cluster{
		ID: id, Secret: secret, Ensembles: r.Ensembles, Peers: r.Peers, Lease: r.Lease, HealAfter: r.HealAfter,
		ResumeAfter: r.ResumeAfter, ResumeWithMajority: r.ResumeWithMajority, Restoring: r.Restoring, Required: r.LeastVersion, Zoning: r.Zoning,
	}, nil
}

// Verb names one of the root's commands.
type Verb string

// The verbs. Each does what the function of the same name in package root says.
const (
	Drain                 Verb = "drain"
	Undrain               Verb = "undrain"
	Remove                Verb = "remove"
	Rebalance             Verb = "rebalance"
	CancelMoves           Verb = "cancel-moves"
	Prefer                Verb = "prefer"
	AcceptLoss            Verb = "accept-loss"
	SetHealAfter          Verb = "set-heal-after"
	SetResumeAfter        Verb = "set-resume-after"
	SetResumeWithMajority Verb = "set-resume-with-majority"
	SetZoning             Verb = "set-zoning"
	AddFeed               Verb = "add-feed"
	RemoveFeed            Verb = "remove-feed"
	// ConfirmResumeOff says that a status at revision Seen showed that every node has heard of the settings that are turning off.
	ConfirmResumeOff Verb = "confirm-resume-off"
	FinishRestore    Verb = "finish-restore"
	Open             Verb = "open"
	Finalize         Verb = "finalize"
	// catchUp changes nothing. A node that asks for it has all that the root had decided by then.
	catchUp Verb = "catch-up"
	// shutOut changes nothing either, but has a precondition, so no copy of an earlier command takes effect after it.
	shutOut Verb = "shut-out"
)

// Command is an operator's request to the root. Every one is safe to repeat, and Seen shuts out late copies: see root.Precondition.
type Command struct {
	Verb Verb   `json:"verb"`
	Node string `json:"node,omitzero"`
	// Nodes has any further ones for Remove.
	Nodes []string `json:"nodes,omitzero"`
	// Count is the moves at once for Rebalance, and the leaders for Prefer.
	Count              int                 `json:"count,omitzero"`
	Ensembles          []quorum.EnsembleID `json:"ensembles,omitzero"`
	HealAfter          time.Duration       `json:"heal_after_ns,omitzero"`
	ResumeAfter        time.Duration       `json:"resume_after_ns,omitzero"`
	ResumeWithMajority bool                `json:"resume_with_majority,omitzero"`
	Seen               meta.Revision       `json:"seen,omitzero"`
	Backup             uint64              `json:"backup,string,omitzero"`
	Version            compat.Version      `json:"version,omitzero"`
	// PeersIn and LeadersIn are, for SetZoning, nil if they are to stay as they are.
	PeersIn   *meta.Quotas `json:"peers_in,omitzero"`
	LeadersIn *string      `json:"leaders_in,omitzero"`
	Feed      Feed         `json:"feed,omitzero"`
	// Since and Seen are as in root.Precondition.
	Since meta.Revision `json:"since,omitzero"`
	// Generation is, for AcceptLoss and Open, the newest that the operator saw among the ensembles.
	Generation uint32 `json:"generation,omitzero"`
	// Spared is, for AcceptLoss, the nodes whose copies are kept even if they are recorded as lost:
	// all but those that the operator saw to be both lost and silent.
	Spared quorum.List `json:"spared,omitzero"`
	// DryRun works out the plan from all that the root has decided, and changes nothing.
	DryRun bool `json:"dry_run,omitzero"`
	// Census and OldDisks are, for AcceptLoss, filled in by the node that takes the command.
	Census   census      `json:"census,omitzero"`
	OldDisks quorum.List `json:"old_disks,omitzero"`
}

// names returns the nodes that the command names.
func (c Command) names() []string {
	if c.Node == "" {
		return c.Nodes
	}
	return append([]string{c.Node}, c.Nodes...)
}

// forRoot is given a way to read the fleet's time, since this node's system clock may be wrong.
func (c Command) forRoot(unixSecond func() (uint32, error)) root.Command {
	switch c.Verb {
	case Drain:
		return root.Drain(c.Node)
	case Undrain:
		return root.Undrain(c.Node)
	case Remove:
		return root.Remove(c.names()...)
	case Rebalance:
		return func(s *meta.State) ([]meta.Record, error) {
			// Whoever only wants to follow a rebalance must not lift its throttle.
			if c.Count == 0 && !root.Plan(s).Done() {
				return root.Rebalance(s.Cluster.MaxMoves)(s)
			}
			return root.Rebalance(c.Count)(s)
		}
	case CancelMoves:
		return func(s *meta.State) ([]meta.Record, error) {
			// Writing the settings again tells whoever follows the rebalance; see Plan.Ordered.
			records, err := root.CancelMoves()(s)
			return append(records, new(*s.Cluster)), err
		}
	case Prefer:
		return root.Prefer(c.Node, c.Count)
	case AcceptLoss:
		return func(s *meta.State) ([]meta.Record, error) {
			generation, err := unixSecond()
			if err != nil && len(c.Ensembles) > 0 {
				return nil, fmt.Errorf("%w; if most machines are gone, start more nodes under new names, and stop none that is running, though it be lost: %w", err, root.ErrBusy)
			}
			return c.Census.forRoot(c.OldDisks).AcceptLoss(c.notYetRestarted(s), generation, c.Spared...)(s)
		}
	case FinishRestore:
		return root.FinishRestore(c.Backup)
	case Open:
		return root.Open(c.Generation)
	case Finalize:
		return root.Finalize(c.Version)
	case catchUp, shutOut:
		return func(*meta.State) ([]meta.Record, error) { return nil, nil }
	case SetResumeAfter:
		return root.SetResumeAfter(c.ResumeAfter)
	case SetResumeWithMajority:
		return root.SetResumeWithMajority(c.ResumeWithMajority)
	case ConfirmResumeOff:
		return root.ConfirmResumeOff(c.Seen)
	case SetZoning:
		return root.SetZoning(c.PeersIn, c.LeadersIn)
	case AddFeed:
		return root.AddFeed(meta.Feed{Name: c.Feed.Name, Prefixes: c.Feed.Prefixes, Keep: c.Feed.Keep, MaxMemory: c.Feed.MaxMemory})
	case RemoveFeed:
		return root.RemoveFeed(c.Feed.Name)
	case SetHealAfter:
		return root.SetHealAfter(c.HealAfter)
	}
	return func(*meta.State) ([]meta.Record, error) { return nil, fmt.Errorf("there is no verb %q", c.Verb) }
}

// notYetRestarted leaves out the ensembles that an earlier copy of an AcceptLoss has restarted. A
// command is sent again if the root changes its leader, and by then they may be whole and serving.
func (c Command) notYetRestarted(s *meta.State) []quorum.EnsembleID {
	return slices.DeleteFunc(slices.Clone(c.Ensembles), func(id quorum.EnsembleID) bool {
		e := s.Ensemble(id)
		return e != nil && e.View.Generation > c.Generation && !root.BeyondRepair(s, e)
	})
}

// rootRequest is what one node asks of the root's leader: a command, a change of users, or a join.
type rootRequest struct {
	Command Command     `json:",omitzero"`
	User    *UserChange `json:",omitzero"`
	Join    *meta.Node  `json:",omitzero"`
	// Ousts is the former owner of the joining node's name, which the asker has found gone.
	Ousts quorum.NodeID `json:",omitzero"`
	// Caller is nil unless a named user has asked.
	Caller *root.Caller `json:",omitzero"`
}

func (p rootRequest) forRoot(unixSecond func() (uint32, error)) root.Command {
	if p.User != nil {
		return p.User.forRoot()
	}
	if p.Join == nil {
		return p.Command.withPrecondition(p.Command.forRoot(unixSecond))
	}
	return func(s *meta.State) ([]meta.Record, error) {
		if owner := Owner(s, p.Join.Name); owner != nil && owner.ID != p.Join.ID && owner.ID != p.Ousts {
			return nil, fmt.Errorf("the name %s has just been taken: %w", owner.Name, root.ErrBusy)
		}
		return root.Join(*p.Join)(s)
	}
}

// Owner returns the node that has a name and is neither lost nor removed, or nil.
func Owner(s *meta.State, name string) *meta.Node {
	for _, n := range s.Nodes() {
		if n.Name == name && n.State < meta.Lost {
			return n
		}
	}
	return nil
}

// Join has the root record a node, in place of ousts if that is not zero. It returns when
// this node's metadata shows it.
func (s *Server) Join(ctx context.Context, joiner meta.Node, ousts quorum.NodeID) error {
	_, err := s.askRoot(ctx, rootRequest{Join: &joiner, Ousts: ousts})
	return err
}

func (s *Server) command(ctx context.Context, c Command) (*Plan, error) {
	if c.DryRun {
		state, err := s.askRoot(ctx, rootRequest{Command: Command{Verb: catchUp}})
		if err != nil {
			return nil, err
		}
		summary, err := root.DryRun(state, c.forRoot(s.node.Load().UnixSecond))
		return planOf(state, summary), asRefusal(err)
	}
	if c.Verb == AcceptLoss {
		a, err := s.awaitLostRecorded(ctx)
		if err != nil {
			return nil, err
		}
		c.Spared, c.OldDisks = append(c.Spared, a.Spared().Without(c.Spared...)...), a.oldDisks()
		if c.Census, err = s.takeCensus(ctx); err != nil {
			return nil, err
		}
	}
	if c.Verb == Open {
		if err := s.beforeOpening(ctx); err != nil {
			return nil, err
		}
	}
	if c.Verb == Finalize {
		if err := s.mayFinalize(ctx, c.Version); err != nil {
			return nil, err
		}
	}
	state, err := s.askRoot(ctx, rootRequest{Command: c})
	if err != nil {
		return nil, err
	}
	return planOf(state, root.Plan(state)), nil
}

// askRoot returns metadata that includes the root's decision.
func (s *Server) askRoot(ctx context.Context, p rootRequest) (*meta.State, error) {
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	n := s.node.Load()
	p.Caller = callerOf(ctx).forRoot()
	decided, err := p.deliver(ctx, s.peers(), func(attempt int) string { return s.guessRoot(attempt).PeerAddr })
	if err != nil {
		return nil, err
	}
	for n.Meta().Revision < decided {
		if !wait.For(ctx, 5*time.Millisecond) {
			return nil, errors.New("the root has committed the request, but the news has not reached this node")
		}
	}
	return n.Meta(), nil
}

// deliver tries one node after another until the root's leader answers, and returns a revision that includes its decision.
func (p rootRequest) deliver(ctx context.Context, caller rpc.Caller, guess func(attempt int) string) (meta.Revision, error) {
	var decided meta.Revision
	var cause error
	adrift := false
	for attempt := 0; ; attempt++ {
		try, cancel := context.WithTimeout(ctx, decideTimeout)
		err := p.send(try, caller, guess(attempt), &decided)
		cancel()
		if err == nil {
			return decided, nil
		}
		if adrift && (isOvertaken(err) || usersHaveChanged(err)) {
			// An earlier try may be what has overtaken this one, and the sender must know that before it repeats.
			return 0, errors.New("the root did not confirm the request, but may have carried it out")
		}
		if rpc.Refused(err) {
			return 0, err
		}
		adrift = adrift || mayHaveBeenDecided(err)
		if ctx.Err() == nil || cause == nil {
			cause = err
		}
		if !wait.For(ctx, 50*time.Millisecond) {
			return 0, fmt.Errorf("the root did not confirm the request, which is safe to repeat; `tutti status` says whether the root is serving: %w", cause)
		}
	}
}

// leadsNoRoot follows a node's name in its answer to a request that it has not looked at. Every release has these words.
const leadsNoRoot = " does not lead the root"

func mayHaveBeenDecided(failure error) bool {
	_, kept := errors.AsType[unsent](failure)
	return !kept && !strings.HasSuffix(failure.Error(), leadsNoRoot)
}

// send passes an operator's deadline on, since the root's leader may be paused too.
func (p rootRequest) send(ctx context.Context, caller rpc.Caller, to string, decided *meta.Revision) error {
	if p.Join != nil || p.Command.Verb == catchUp {
		return caller.Call(ctx, to, peerCommandPath, p, decided)
	}
	return passOn(ctx, caller, to, peerCommandPath, p, decided)
}

// guessRoot alternates between the likeliest leader and any other of the root's peers.
func (s *Server) guessRoot(attempt int) *meta.Node {
	n := s.node.Load()
	state := n.Meta()
	members := state.Ensemble(quorum.Root).View.Members()
	other := cmp.Or(state.Node(members[rand.N(len(members))]), s.cfg.Self)
	if attempt%2 == 1 {
		return other
	}
	return cmp.Or(state.Node(n.RootLeader()), other)
}

// decide runs on the root's leader, and returns a revision that includes the decision.
func (s *Server) decide(ctx context.Context, p rootRequest) (meta.Revision, error) {
	n := s.node.Load()
	command := p.forRoot(n.UnixSecond)
	if p.Caller != nil {
		command = p.Caller.Gives(command)
	}
	err := n.Command(ctx, func(state *meta.State) ([]meta.Record, error) {
		if err := checkDeadline(ctx); err != nil {
			return nil, err
		}
		records, err := command(state)
		return records, asRefusal(err)
	})
	if errors.Is(err, core.ErrNotRoot) {
		err = errors.New(s.cfg.Self.Name + leadsNoRoot)
	}
	return n.Meta().Revision, err
}

// asRefusal marks a command's own error as a refusal, unless it asks to be repeated.
func asRefusal(err error) error {
	switch {
	case err == nil || errors.Is(err, root.ErrBusy):
		return err
	case errors.Is(err, root.ErrOvertaken):
		return errOvertaken
	}
	return rpc.Refuse("%v", err)
}
