package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/protocol/root"
)

// This file is the sender's side of root.Precondition.

var errOvertaken = &rpc.Error{Code: http.StatusPreconditionFailed, Message: root.ErrOvertaken.Error()}

func isOvertaken(err error) bool {
	refusal, ok := errors.AsType[*rpc.Error](err)
	return ok && refusal.Code == errOvertaken.Code
}

// hasPrecondition is false of the verbs that name what they apply to, such as a generation or a backup, and that nothing undoes.
func (v Verb) hasPrecondition() bool {
	return !slices.Contains([]Verb{AcceptLoss, ConfirmResumeOff, FinishRestore, catchUp}, v)
}

// makeFinal returns a refusal once no copy of the command can still take effect, or else adds that one may.
func (c *Client) makeFinal(ctx context.Context, refusal error) error {
	if _, err := c.plan(ctx, commandPath, Command{Verb: shutOut}); err != nil {
		return fmt.Errorf("%w; but a node that did not answer may have a copy of the command, which could not be called off: %v", refusal, err)
	}
	return refusal
}

// withoutRoot is retry for a change that one node makes by itself. No commit can shut out an unanswered copy of that, so a
// failure is reported only once every copy has lapsed. Even so, a node may have acted on one just before it fell silent.
func (c *Client) withoutRoot(ctx context.Context, try func() error) error {
	c.unanswered = time.Time{}
	err := retry(ctx, try)
	if err == nil || c.unanswered.IsZero() {
		return err
	}
	wait.For(ctx, time.Until(c.unanswered))
	return fmt.Errorf("%w; but a node that did not answer may have carried the command out first, which `tutti status` will show once that node is back", err)
}

func (c Command) withPrecondition(decide root.Command) root.Command {
	if !c.Verb.hasPrecondition() {
		return decide
	}
	return root.Precondition{Nodes: c.names(), Seen: c.Seen, Since: c.Since}.Around(decide)
}
