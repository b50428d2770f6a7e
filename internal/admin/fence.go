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
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/root"
)

// A copy of a command can wait for any time in a paused node, or behind a cut, while the operator repeats it elsewhere and
// goes on to others. So each says which revision its sender had seen, and each shuts out all that were sent before it.

// errOvertaken is final for that copy. A sender that is still waiting reads the revision again, and sends another.
var errOvertaken = &rpc.Error{Code: http.StatusPreconditionFailed, Message: "the cluster has changed since the command was sent; run it again"}

func isOvertaken(err error) bool {
	refusal, ok := errors.AsType[*rpc.Error](err)
	return ok && refusal.Code == errOvertaken.Code
}

// A copy that went unanswered may have been carried out, and then undone by another operator. So its sender repeats it
// only if that changes nothing, or if nobody has since written the record that the command is about.
var errSuperseded = errors.New("the command may have been carried out already, and what it concerns has changed since, perhaps by another operator's order. " +
	"So it was not carried out again: check how things stand, and run it again if you still want it")

// wouldOverrule reports whether the records that a repeat would write may undo a later command.
func (c Command) wouldOverrule(s *meta.State, records []meta.Record) bool {
	// CancelMoves always writes the settings again.
	if c.Since == 0 || len(records) == 0 || c.Verb == CancelMoves && len(records) == 1 {
		return false
	}
	if c.Node == "" {
		return s.Cluster.Revision > c.Since
	}
	return slices.ContainsFunc(s.Nodes(), func(n *meta.Node) bool { return n.Name == c.Node && n.Revision > c.Since })
}

// isFenced is false of the verbs that name what they apply to, such as a generation or a backup, and that nothing undoes.
func (v Verb) isFenced() bool {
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

// fence has a decision write the root's own record again, even if it changes nothing. Little else writes that
// record, so its revision dates the last command. A sender that gives no revision is never refused.
func (c Command) fence(decide root.Command) root.Command {
	if !c.Verb.isFenced() {
		return decide
	}
	return func(s *meta.State) ([]meta.Record, error) {
		own, owner := s.Ensemble(quorum.Root), Owner(s, c.Node)
		// The name may have passed to another machine.
		if c.Seen != 0 && (own.Revision > c.Seen || owner != nil && owner.Revision > c.Seen) {
			return nil, errOvertaken
		}
		records, err := decide(s)
		if err == nil && c.wouldOverrule(s, records) {
			return nil, errSuperseded
		}
		isOwn := func(rec meta.Record) bool { return slices.Equal(rec.Key(), own.Key()) }
		if err == nil && !slices.ContainsFunc(records, isOwn) {
			records = append(records, new(*own))
		}
		return records, err
	}
}
