package gateway

import (
	"context"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/base/fair"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/protocol/admission"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/redis/resp"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// embedded is the gateway inside a node, by which that forwards its stock clients' commands for the slots that it does not lead.
// To other nodes it is a gateway like any other. It judges no passwords, since its node has done that.
type embedded struct {
	*Gateway
	options client.Options
	life    context.Context

	mu      sync.Mutex
	byLogin map[resp.Login]*borrowed
}

// borrowed is an account that connects in the background. Its callers are counted under the lock of embedded.
type borrowed struct {
	account
	end context.CancelFunc
	// unused rings when it has had no caller for keepUnusedFor.
	unused *time.Timer
}

// Embed is resp.Config.Embed.
func Embed(node *resp.Server) resp.Onward {
	e := &embedded{Gateway: newGateway(Config{Log: slog.New(slog.DiscardHandler)}, node.Ledger), byLogin: map[resp.Login]*borrowed{}}
	e.inNode = true
	e.options = client.Options{TLS: node.FellowTLS, Dial: node.DialOnward}
	e.life, e.stopBackground = context.WithCancel(context.Background())
	e.background.Go(func() { e.pauses.run(e.life) })
	return e
}

// Close implements resp.Onward.
func (e *embedded) Close() {
	e.stopBackground()
	e.background.Wait()
}

// Open implements resp.Onward.
func (e *embedded) Open(login resp.Login, from netip.Addr, sender *kv.Sender, charged *fair.Account) resp.Passage {
	used := e.acquire(login)
	c := e.newCaller(from, sender, &used.account, charged)
	return passage{c, login.Grant == nil || login.Grant.Role >= auth.Write, func() { e.release(login, used) }}
}

// AwaitWrites implements resp.Onward.
func (e *embedded) AwaitWrites(slot int, arrived time.Time) *wire.Error {
	var uses admission.Footprint
	uses.AddSlots(slot, slot)
	if !(&caller{gateway: e.Gateway}).passFence(uses, e.answerBy(arrived)) {
		return errFenced
	}
	return nil
}

type passage struct {
	*caller
	canWrite bool
	release  func()
}

// Forward implements resp.Passage. A node does not say what else is in its input.
func (p passage) Forward(commands []*resp.Forwarded) {
	for _, f := range commands {
		f.Writes = f.Writes && p.canWrite // A reader's script needs no announcement, and could get no truce for one.
	}
	p.onlyReads = !slices.ContainsFunc(commands, func(f *resp.Forwarded) bool { return f.Writes })
	p.caller.Forward(commands)
}

// Close implements resp.Passage.
func (p passage) Close() {
	p.release()
	p.gateway.sources.leave(p.source)
}

func (e *embedded) acquire(login resp.Login) *borrowed {
	e.mu.Lock()
	defer e.mu.Unlock()
	b := e.byLogin[login]
	if b == nil {
		ctx, end := context.WithCancel(e.life)
		b = &borrowed{end: end}
		b.unused = time.AfterFunc(keepUnusedFor, func() { e.closeIfUnused(login, b) })
		e.byLogin[login] = b
		go e.connect(ctx, login, &b.account)
	}
	b.callers++
	return b
}

func (e *embedded) release(login resp.Login, b *borrowed) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if b.callers--; login.Grant != nil && login.Grant.Revoked() {
		b.unused.Reset(0)
	} else {
		b.unused.Reset(keepUnusedFor)
	}
}

func (e *embedded) closeIfUnused(login resp.Login, b *borrowed) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if b.callers == 0 && e.byLogin[login] == b {
		delete(e.byLogin, login)
		b.end()
	}
}

// connect gives an account its client, until ctx ends.
func (e *embedded) connect(ctx context.Context, login resp.Login, a *account) {
	options := e.options
	options.Addrs, options.Replay, options.User, options.Password = []string{login.Cluster}, login.Replay, login.User, login.Password
	if cluster := a.connect(ctx, options, func(error) {}); cluster != nil {
		context.AfterFunc(ctx, func() { cluster.Close() })
	}
}
