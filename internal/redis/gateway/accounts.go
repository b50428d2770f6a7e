package gateway

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/mux"
	"github.com/brightgate/tutti/internal/redis/resp"
	"github.com/brightgate/tutti/internal/redis/wire"
)

const (
	// trustFor is how long the cluster's word on a password, or on its own health, is relied on.
	trustFor = time.Second
	// keepUnusedFor is how long an account's connections outlast its last caller.
	keepUnusedFor = time.Minute
	// maxAccounts bounds the sets of credentials in use at once, each of which has its own connections.
	maxAccounts = 256
	// guesserPatience is short, because other sources may be queued behind a guesser in auth.GuessLimiter.
	guesserPatience = 100 * time.Millisecond
	// longestTurn is how long a login keeps others from asking the cluster. Silent nodes can make its answer take much longer.
	// A node checks a wrong password in less, so the gateway's queue there does not grow.
	longestTurn = 50 * time.Millisecond
	// askFor is how long the cluster has to judge a password, though the login has been answered by then. A distant one
	// with a silent node needs more than a login's time. So does the last of a long queue of callers, which try again.
	askFor = 3 * answerWithin
)

var (
	errUsersLag     = wire.Errorf(wire.TryAgain, "the nodes that can be reached know no such user and password, but their list of users is out of date")
	errManyAccounts = wire.Errorf(wire.TryAgain, "this gateway is serving %d users already", maxAccounts)
)

// account is the connections to the cluster that callers with the same credentials share. The
// gateway has no credentials of its own, so a caller can do through it just what the nodes allow.
type account struct {
	// client is nil only for the anonymous account, until the cluster first answers.
	client  atomic.Pointer[client.Client]
	trouble atomic.Pointer[error] // why it is nil

	// grant is nil only for the anonymous account.
	grant *auth.Grant

	// These are under the lock of accounts.
	callers  int
	lastUsed time.Time
	// witness is the verdict.from of the last node to accept the credentials. Asking it again takes no new connection.
	witness int
	// acceptedAt is the revision of the users by which it was opened.
	acceptedAt meta.Revision
}

func (a *account) lastTrouble() error {
	if err := a.trouble.Load(); err != nil {
		return *err
	}
	return nil
}

type accounts struct {
	cfg Config
	// anonymous is for a cluster without credentials, and otherwise nil.
	anonymous *account
	// pinned is the first account's client. Even when closed, it shares the cluster's name and addresses with all later ones.
	pinned atomic.Pointer[client.Client]
	// asking has a token while the cluster is asked about a new password. Nodes slow down an address
	// from which wrong ones come, so a crowd of guesses would hold up the gateway's own connections.
	asking chan struct{}
	// guessing has a token while one of the guessers is asking, or waiting to, and arriving while any other source is.
	// So the two kinds take turns, and a crowd of either does not keep the other out.
	guessing, arriving chan struct{}
	guessers           guessers
	refusals           refusals
	probe              revisionProbe
	// opening counts the questions about new passwords, which end with life.
	opening sync.WaitGroup
	life    context.Context
	end     context.CancelFunc

	mu    sync.Mutex
	known map[[sha256.Size]byte]*account
	// revoked has credentials that were once good, and the revision by which they were not. No node with older users can bring them back.
	revoked map[[sha256.Size]byte]meta.Revision
}

func newAccounts(cfg Config) *accounts {
	a := &accounts{cfg: cfg, asking: make(chan struct{}, 1), known: make(map[[sha256.Size]byte]*account)}
	a.guessing, a.arriving = make(chan struct{}, 1), make(chan struct{}, 1)
	a.life, a.end = context.WithCancel(context.Background())
	a.refusals.byKey = make(map[[sha256.Size]byte]refused)
	a.revoked = make(map[[sha256.Size]byte]meta.Revision)
	a.probe.place.Store(uint64(rand.Int32())) // or all gateways would ask the same node
	if cfg.ClusterTLS == nil {
		a.anonymous = new(account)
	}
	return a
}

// run connects the anonymous account, or else closes those that are unused or revoked, until ctx ends.
func (a *accounts) run(ctx context.Context) {
	if a.anonymous != nil {
		a.connectAnonymous(ctx)
		return
	}
	ticker := time.NewTicker(trustFor)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			a.closeUnused(keepUnusedFor)
			a.recheck(ctx)
		case <-ctx.Done():
			return
		}
	}
}

// connectAnonymous tries until the account has a client, or until ctx ends. It logs each new reason for failing.
func (a *accounts) connectAnonymous(ctx context.Context) {
	for warned := map[string]bool{}; ctx.Err() == nil; {
		attempt, cancel := context.WithTimeout(ctx, time.Second)
		cluster, err := a.dial(attempt, "", "")
		if err == nil {
			cancel()
			a.anonymous.client.Store(cluster)
			a.pinned.Store(cluster)
			a.cfg.Log.Info("reached the cluster")
			return
		}
		a.anonymous.trouble.Store(&err)
		if kind := kindOfTrouble(err); !warned[kind] && ctx.Err() == nil {
			warned[kind] = true
			a.cfg.Log.Warn("cannot use the cluster yet; if it has credentials, give --ca", "error", err)
		}
		<-attempt.Done()
		cancel()
	}
}

// kindOfTrouble is the same for errors that differ only in which node has been asked, or in how that was out of reach.
func kindOfTrouble(err error) string {
	if refusal := nodeError(err); refusal != nil {
		kind, _, _ := strings.Cut(refusal.String(), ":")
		return kind
	}
	if _, isNetwork := errors.AsType[net.Error](err); isNetwork {
		return "no answer"
	}
	for errors.Unwrap(err) != nil {
		err = errors.Unwrap(err)
	}
	return err.Error()
}

// dial keeps all accounts to one cluster, and so has every node tried that any of them knows of. Those of the
// configuration may be long gone.
func (a *accounts) dial(ctx context.Context, user, password string) (*client.Client, error) {
	options := client.Options{Addrs: a.cfg.Addrs, Replay: a.cfg.Replay, User: user, Password: password, TLS: a.cfg.ClusterTLS}
	options.SameCluster, options.CurrentRootCAs = a.pinned.Load(), a.cfg.CurrentRootCAs
	return client.Dial(ctx, options)
}

// clients returns those of all accounts.
func (a *accounts) clients() []*client.Client {
	if a.anonymous != nil {
		if cluster := a.anonymous.client.Load(); cluster != nil {
			return []*client.Client{cluster}
		}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	var clients []*client.Client
	for _, known := range a.known {
		clients = append(clients, known.client.Load())
	}
	return clients
}

// login returns the account for credentials that the cluster accepts. The caller must release it.
func (a *accounts) login(deadline time.Time, from netip.Addr, user, password string) (*account, *wire.Error) {
	if password == "" || !resp.FitsLogin(user, password) {
		return nil, resp.ErrWrongPass
	}
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	key := sha256.Sum256(fmt.Appendf(nil, "%d %s%s", len(user), user, password))
	if known := a.acquire(key); known != nil {
		return known, nil
	}
	if a.refusals.stands(key) {
		return nil, resp.ErrWrongAgain
	}
	kind, patience := a.arriving, ctx.Done()
	if a.guessers.add(from) {
		brief, cancel := context.WithTimeout(ctx, guesserPatience)
		defer cancel()
		kind, patience = a.guessing, brief.Done()
	}
	var held []chan struct{}
	defer func() { giveUp(held) }()
	for _, turn := range [...]chan struct{}{kind, a.asking} {
		select {
		case turn <- struct{}{}:
			held = append(held, turn)
		case <-patience:
			return nil, errBusy
		}
		if known := a.acquire(key); known != nil {
			return known, nil
		}
		patience = ctx.Done()
	}
	if a.full() {
		return nil, errManyAccounts
	}
	type result struct {
		opened  *account
		refusal *wire.Error
	}
	// The turn goes with the question, whose account is there for the caller's next try if this one has run out of time.
	done, turn := make(chan result), held
	held = nil
	endTurn := sync.OnceFunc(func() { giveUp(turn) })
	a.opening.Go(func() {
		defer time.AfterFunc(longestTurn, endTurn).Stop()
		opened, refusal := a.ask(key, from, user, password)
		endTurn()
		select {
		case done <- result{opened, refusal}:
		case <-ctx.Done():
			if opened != nil {
				a.release(opened)
			}
		}
	})
	select {
	case r := <-done:
		return r.opened, r.refusal
	case <-ctx.Done():
		return nil, errNoReply
	}
}

func giveUp(turns []chan struct{}) {
	for _, turn := range turns {
		<-turn
	}
}

// ask opens and keeps an account, or notes why it cannot.
func (a *accounts) ask(key [sha256.Size]byte, from netip.Addr, user, password string) (*account, *wire.Error) {
	ctx, cancel := context.WithTimeout(a.life, askFor)
	defer cancel()
	created, refusal := a.open(ctx, key, user, password)
	if refusal != nil {
		if refusal.Code == wire.WrongPass {
			a.refusals.add(key)
		}
		return nil, refusal
	}
	a.guessers.remove(from)
	return a.add(key, created)
}

// add keeps a new account, unless logins that were under way beside it have opened the same one, or taken the last place.
func (a *accounts) add(key [sha256.Size]byte, created *account) (*account, *wire.Error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	known := a.known[key]
	if known == nil && len(a.known) < maxAccounts {
		a.known[key] = created
		return created, nil
	}
	if created.client.Load().Close(); known == nil {
		return nil, errManyAccounts
	}
	known.callers++
	return known, nil
}

// open asks the cluster about credentials, and returns an account with one caller.
func (a *accounts) open(ctx context.Context, key [sha256.Size]byte, user, password string) (*account, *wire.Error) {
	first := a.pinned.Load() == nil
	cluster, err := a.dial(ctx, user, password)
	if err != nil {
		if lasting := lastingError(err); lasting != nil {
			return nil, lasting
		}
		a.cfg.Log.Warn("cannot ask the cluster about a password", "error", err)
		// The reason names nodes, and the caller is still a stranger.
		if refusal := nodeError(err); refusal != nil && mux.IsMismatch(refusal.String()) {
			kind, _, _ := strings.Cut(refusal.Text, ":")
			return nil, wire.Errorf(wire.ClusterDown, "%s: the password was not checked, since the gateway cannot use the nodes at its --addr; see its log", kind)
		}
		return nil, errNoReply
	}
	v, refusal := a.judge(ctx, key, user, cluster)
	if refusal != nil {
		cluster.Close()
		return nil, refusal
	}
	if first && !a.pinned.CompareAndSwap(nil, cluster) {
		// Another login has come first after all, and may have found another cluster.
		cluster.Close()
		return a.open(ctx, key, user, password)
	}
	if auth.IsBuiltIn(user) {
		user = v.role.String()
	}
	created := &account{callers: 1, witness: v.from, acceptedAt: v.revision, grant: auth.NewGrant(auth.Rights{User: user, Role: v.role, Prefixes: v.prefixes})}
	created.client.Store(cluster)
	return created, nil
}

// judge returns the rights of credentials that one node has accepted, unless others know better.
func (a *accounts) judge(ctx context.Context, key [sha256.Size]byte, user string, cluster *client.Client) (verdict, *wire.Error) {
	var newest meta.Revision
	switch {
	case auth.IsBuiltIn(user):
	case a.firstNamed() == nil:
		newest = unknownRevision // The probe has had nobody to ask through.
	default:
		newest = a.probe.look(ctx, cluster)
	}
	// This is not the node that the probe has just asked.
	v := askRights(ctx, cluster, int(a.probe.place.Load()+1), newest)
	a.probe.note(v.revision)
	a.mu.Lock()
	defer a.mu.Unlock()
	switch {
	case !v.given():
		return v, errNoReply
	case v.outdated && v.revision < a.revoked[key]:
		return v, resp.ErrWrongPass
	case !v.wrong:
		return v, nil
	}
	if a.revoked[key] = v.revision; v.outdated && uint64(v.revision) < a.probe.newest.Load() {
		return v, errUsersLag
	}
	return v, resp.ErrWrongPass
}

func (a *accounts) acquire(key [sha256.Size]byte) *account {
	a.mu.Lock()
	defer a.mu.Unlock()
	known := a.known[key]
	if known != nil {
		known.callers++
	}
	return known
}

func (a *accounts) release(used *account) {
	a.mu.Lock()
	defer a.mu.Unlock()
	used.callers--
	used.lastUsed = time.Now()
	used.closeIfOver()
}

// recheck asks the cluster about every account, and ends those whose rights have been withdrawn. A node closes the connections
// of a revoked password, so an answer on an old connection is as good as a new login. If no node answers, the last word stands.
func (a *accounts) recheck(ctx context.Context) {
	var newest meta.Revision
	if cluster := a.firstNamed(); cluster != nil {
		newest = a.probe.look(ctx, cluster)
	}
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	var asking sync.WaitGroup
	defer asking.Wait()
	a.mu.Lock()
	defer a.mu.Unlock()
	for key, known := range a.known {
		first, newest := known.witness, newest
		if auth.IsBuiltIn(known.grant.User) {
			newest = 0
		}
		asking.Go(func() {
			v := askRights(ctx, known.client.Load(), first, newest)
			a.mu.Lock()
			defer a.mu.Unlock()
			known.witness = v.from
			a.probe.note(v.revision)
			if v.withdraws(known.grant.Rights) && (!v.outdated || v.revision > known.acceptedAt) && a.known[key] == known {
				a.revoked[key] = v.revision
				delete(a.known, key)
				known.grant.Revoke()
				known.closeIfOver()
			}
		})
	}
}

// firstNamed returns the client of a named user, or nil. It keeps to one, since the probe connects that to every node.
func (a *accounts) firstNamed() (cluster *client.Client) {
	a.mu.Lock()
	defer a.mu.Unlock()
	var first string
	for _, known := range a.known {
		if user := known.grant.User; !auth.IsBuiltIn(user) && (cluster == nil || user < first) {
			first, cluster = user, known.client.Load()
		}
	}
	return cluster
}

// closeIfOver closes a revoked account once its last caller has had its replies. It is called under the lock of accounts.
func (a *account) closeIfOver() {
	if a.callers == 0 && a.grant.Revoked() {
		a.client.Load().Close()
	}
}

// full reports whether there is no room for another account, even without those that nobody uses.
func (a *accounts) full() bool {
	if a.count() >= maxAccounts {
		a.closeUnused(0)
	}
	return a.count() >= maxAccounts
}

func (a *accounts) count() int {
	a.mu.Lock()
	defer a.mu.Unlock()
	return len(a.known)
}

// closeUnused keeps the last account, whose client follows the nodes' addresses.
func (a *accounts) closeUnused(after time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for key, known := range a.known {
		if known.callers == 0 && time.Since(known.lastUsed) >= after && len(a.known) > 1 {
			delete(a.known, key)
			known.client.Load().Close()
		}
	}
}

func (a *accounts) close() {
	a.end()
	a.opening.Wait()
	for _, cluster := range a.clients() {
		cluster.Close()
	}
}

// guessers is the sources whose last attempt with a new password has not succeeded.
type guessers struct {
	mu sync.Mutex
	// earlier is what sources was when it last got full, so that a source which has just been added is not forgotten.
	sources, earlier map[netip.Addr]bool
}

// add notes an attempt, and reports whether its source was a guesser already.
func (g *guessers) add(from netip.Addr) bool {
	// A flood from more sources than this is a job for a firewall.
	const most = 4096
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.sources == nil || len(g.sources) >= most {
		g.earlier, g.sources = g.sources, make(map[netip.Addr]bool)
	}
	already := g.sources[from] || g.earlier[from]
	g.sources[from] = true
	return already
}

func (g *guessers) remove(from netip.Addr) {
	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.sources, from)
	delete(g.earlier, from)
}
