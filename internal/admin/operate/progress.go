package operate

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/term"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/network/rpc"
)

const (
	pollEvery = 100 * time.Millisecond
	// explainAfter is how long there may be no progress before the operator is told why.
	explainAfter = 15 * time.Second
)

var errInterrupted = errors.New("interrupted; the cluster goes on with the plan, and the same command follows it again")

// follow shows progress until nothing is left, or nothing has changed for giveUp, unless that
// is zero. It outlasts any failure of the nodes that it asks.
func (o Operator) follow(ctx context.Context, plan *admin.Plan, unit string, giveUp time.Duration, remaining func(*admin.Plan) (int, error)) (*admin.Plan, error) {
	bar := o.print().newBar(unit, 0)
	defer bar.end()
	last, moved, explained := -1, time.Now(), false
	for {
		left, err := remaining(plan)
		if err != nil {
			return nil, err
		}
		bar.show(left)
		switch stalled := time.Since(moved); {
		case left == 0:
			return plan, nil
		case left != last:
			last, moved, explained = left, time.Now(), false
		case giveUp > 0 && stalled > giveUp:
			return plan, nil
		case stalled > explainAfter && !explained:
			bar.end()
			o.explainStall(ctx)
			explained = true
		}
		if !wait.For(ctx, pollEvery) {
			return nil, errInterrupted
		}
		poll, cancel := context.WithTimeout(ctx, explainAfter)
		next, err := o.Client.Plan(poll)
		cancel()
		if rpc.Refused(err) {
			return nil, err
		} else if err == nil {
			plan = next
		}
	}
}

func (o Operator) explainStall(ctx context.Context) {
	status, err := o.Client.Status(ctx, false)
	if err != nil {
		o.say("Still waiting: %v", err)
		return
	}
	var down []string
	for _, n := range status.Nodes {
		if !n.Up {
			down = append(down, n.Name)
		}
	}
	o.say("Still waiting: %d moving, %d queued, %s down %v.", status.Ensembles.Moving, status.Ensembles.Queued, count(len(down), "node"), down)
	o.print().outages(status)
}

// A bar redraws one line on a terminal. Elsewhere it prints a line for each tenth.
type bar struct {
	to           printer
	unit         string
	live, open   bool
	total, tenth int
	// quietUntil is when it may first show anything.
	quietUntil time.Time
}

// newBar takes the total as far as it is known. It grows if more is ever left.
func (p printer) newBar(unit string, total int) *bar {
	f, ok := p.out.(*os.File)
	return &bar{to: p, unit: unit, total: total, live: ok && term.IsTerminal(int(f.Fd()))}
}

// quietAtFirst is for one of several bars, of which most may be over at once.
func (b *bar) quietAtFirst() { b.quietUntil = time.Now().Add(250 * time.Millisecond) }

func (b *bar) show(left int) {
	const width = 30
	if b.total = max(b.total, left); b.total == 0 || time.Now().Before(b.quietUntil) {
		return
	}
	done := b.total - left
	filled := width * done / b.total
	line := fmt.Sprintf("[%s%s] %d of %d %s", strings.Repeat("#", filled), strings.Repeat("-", width-filled), done, b.total, b.unit)
	if b.live {
		fmt.Fprintf(b.to.out, "\r%s\x1b[K", line)
		b.open = true
	} else if tenth := 10 * done / b.total; tenth > b.tenth {
		b.tenth = tenth
		b.to.say("%s", line)
	}
}

func (b *bar) end() {
	if b.open {
		b.to.say("")
		b.open = false
	}
}
