package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/protocol/meta"
)

const (
	// appealTo is how many nodes an appeal asks. Each costs a handshake.
	appealTo = 8
	// They have appealTimeout to answer, and their word holds for appealLasts.
	appealTimeout, appealLasts = time.Second, 5 * time.Second
)

// An appeal asks other nodes about a named user's password that one has refused, since that one may be cut off, and not
// have heard of it. The node with the newest users is right.
type appeal struct {
	mu       sync.Mutex
	underWay bool
	// The rest is from the last one that has ended.
	login             []string
	until             time.Duration
	accepted, refused meta.Revision
}

// isFinal reports whether a node's error is incurable, and speaks for the cluster. While that is being found out, it reports false.
func (a *appeal) isFinal(c *Client, from *node, err error) bool {
	refusal, answered := errors.AsType[ServerError](err)
	if !answered {
		return false // Whoever fails the handshake may be a stranger that has the node's last IP address.
	}
	if refusal.Code() != "WRONGPASS" || auth.IsBuiltIn(c.options.User) || len(c.allNodes()) == 1 {
		return incurable(err)
	}
	login := slices.Concat(c.options.auth()...)
	a.mu.Lock()
	defer a.mu.Unlock()
	if c.now() < a.until && slices.Equal(login, a.login) {
		return a.accepted <= max(a.refused, auth.RevisionIn(string(refusal)))
	}
	if !a.underWay {
		a.underWay = true
		go a.hear(c, from, login)
	}
	return false
}

func (a *appeal) hear(c *Client, from *node, login []string) {
	ctx, cancel := context.WithTimeout(c.life, appealTimeout)
	defer cancel()
	others := slices.DeleteFunc(slices.Clone(c.allNodes()), func(n *node) bool { return n == from || c.home.hasLeft(n.addr) })
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	var accepted, refused [appealTo]meta.Revision
	var asking sync.WaitGroup
	for i, n := range others[:min(len(others), appealTo)] {
		asking.Go(func() { accepted[i], refused[i] = tryLogin(ctx, c, n) })
	}
	asking.Wait()
	a.mu.Lock()
	defer a.mu.Unlock()
	a.underWay, a.login, a.until = false, login, c.now()+appealLasts
	a.accepted, a.refused = slices.Max(accepted[:]), slices.Max(refused[:])
}

// tryLogin returns the revision of the users by which a node accepts the client's password, or refuses it. Both are zero if it does not answer.
func tryLogin(ctx context.Context, c *Client, n *node) (accepted, refused meta.Revision) {
	l, err := c.login(ctx, n, &path{via: n.path.Load().via})
	if err != nil {
		refusal, _ := errors.AsType[ServerError](err)
		return 0, auth.RevisionIn(string(refusal))
	}
	defer l.raw.Close()
	defer context.AfterFunc(ctx, func() { l.raw.Close() })()
	reply, err := l.ask("TUTTI.ROLE")
	if err != nil {
		return 0, 0
	}
	if rights, _ := DecodeReply(reply).([]any); len(rights) > 1 {
		revision, _ := rights[1].(int64)
		accepted = meta.Revision(revision)
	}
	return accepted, 0
}
