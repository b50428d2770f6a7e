package gateway

import (
	"cmp"
	"context"
	"strconv"
	"sync"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/admission"
	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/mux"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/resp"
	"github.com/brightgate/tutti/internal/redis/scan"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// SCAN, DBSIZE and FLUSHALL are surveys: they ask one ensemble after another. Each question goes to its
// ensemble's leader like any command, so a failover neither skips an ensemble nor counts one twice.
const (
	// maxSurveys bounds those under way at once, and so their memory. Others wait.
	maxSurveys = 8
	// scanFor is how long one SCAN goes on from ensemble to ensemble in search of keys.
	scanFor = 20 * time.Millisecond
	// maxScanReply is more than a node's longest reply to TUTTI.SCAN.
	maxScanReply = 32 << 20
)

var errMalformed = wire.Errorf(wire.Err, "a node's reply made no sense")

// surveyed is a cluster, and the time that the survey has.
type surveyed struct {
	*client.Client
	ensembles int
	deadline  time.Time
	payer     uint32
}

// survey runs ask once the cluster has been reached, the fence has let it read what it begins with, and it is this caller's turn.
// It has no place while it is at the fence, where a bulk load can keep it for a second.
func (c *caller) survey(arrived time.Time, beginsWith func(surveyed) admission.Footprint, ask func(surveyed) *wire.Error) *wire.Error {
	g := c.gateway
	for c.account.client.Load() == nil {
		if time.Now().After(g.answerBy(arrived)) {
			return notApplied(c.account.lastTrouble())
		}
		time.Sleep(retryAfter)
	}
	s := surveyed{Client: c.account.client.Load(), payer: c.payer}
	s.ensembles = s.Ensembles()
	if s.deadline = g.answerBy(arrived); !c.passFence(beginsWith(s), s.deadline) {
		return errFenced
	}
	ctx, cancel := context.WithDeadline(context.Background(), s.deadline)
	defer cancel()
	err := errBusy
	c.inTurn(ctx, g.surveys, func() { err = ask(s) })
	return err
}

func readsNothing(surveyed) admission.Footprint { return nil }

// reading returns the footprint of a read of some ensembles, from first up to end.
func (s surveyed) reading(first, end int) (uses admission.Footprint) {
	for ensemble := first; ensemble < min(end, s.ensembles); ensemble++ {
		uses.AddSlots(slot.Range(ensemble, s.ensembles))
	}
	return uses
}

// scanning is reading for the ensemble of a cursor.
func (s surveyed) scanning(cursor uint64) admission.Footprint {
	ensemble := int(min(cursor/mux.ScanPlaces, slot.Count))
	return s.reading(ensemble, ensemble+1)
}

// awaitMarks is needed because a node answers a survey without waiting for them.
func (s surveyed) awaitMarks() {
	ctx, cancel := context.WithDeadline(context.Background(), s.deadline)
	defer cancel()
	s.AwaitSpans(ctx)
}

// question returns a call that sends a command to the leader of an ensemble, and then gives done the
// reply or an error.
func question(cluster surveyed, ensemble, writes int, args command.Args, done func([]byte, *wire.Error)) *client.Call {
	asked := []client.Relayed{{Encoded: wire.AppendCommand(nil, args), ReplyLimit: maxScanReply}}
	first, _ := slot.Range(ensemble, cluster.ensembles)
	call := &client.Call{Timeout: max(time.Until(cluster.deadline), 1)}
	call.Relay(client.Relay{Slot: first, Commands: asked, Writes: writes, Costly: true, Payer: cluster.payer})
	call.Done = func(*client.Call) {
		switch {
		case call.Err == nil:
			done(call.Replies[0].Body, wire.ParseError(call.Replies[0].Body))
		case lastingError(call.Err) != nil:
			done(nil, lastingError(call.Err))
		default:
			done(nil, notApplied(call.Err))
		}
	}
	return call
}

// askAll sends a command with one argument to many ensembles at once, and returns their replies, which are integers.
// An argument belongs to the ensemble that has its quotient by perEnsemble.
func askAll(cluster surveyed, name string, writes int, arguments []uint64, perEnsemble uint64) ([]int, *wire.Error) {
	numbers, failures := make([]int, len(arguments)), make([]*wire.Error, len(arguments))
	calls := make([]*client.Call, len(arguments))
	var answered sync.WaitGroup
	for i, argument := range arguments {
		args := command.Args{[]byte(name), strconv.AppendUint(nil, argument, 10)}
		calls[i] = question(cluster, int(argument/perEnsemble), writes, args, func(reply []byte, err *wire.Error) {
			number, ok := client.DecodeReply(reply).(int64)
			if numbers[i] = int(number); !ok {
				failures[i] = cmp.Or(err, errMalformed)
			}
			answered.Done()
		})
	}
	answered.Add(len(calls))
	cluster.Start(calls...)
	answered.Wait()
	return numbers, cmp.Or(failures...)
}

// Count implements resp.Upstream. Each ensemble is counted at an instant of its own.
func (c *caller) Count(arrived time.Time) (total int, err *wire.Error) {
	everything := func(s surveyed) admission.Footprint { return s.reading(0, s.ensembles) }
	err = c.survey(arrived, everything, func(cluster surveyed) *wire.Error {
		cluster.awaitMarks()
		all := make([]uint64, cluster.ensembles)
		for i := range all {
			all[i] = uint64(i)
		}
		counts, err := askAll(cluster, "TUTTI.COUNT", 0, all, 1)
		for _, count := range counts {
			total += count
		}
		return err
	})
	return total, err
}

// Flush implements resp.Upstream. All its steps are one write to the fence.
func (c *caller) Flush(arrived time.Time) *wire.Error {
	g := c.gateway
	return c.survey(arrived, readsNothing, func(cluster surveyed) *wire.Error {
		if err := cluster.checkFlushable(); err != nil {
			return err
		}
		var uses admission.Footprint
		uses.AddEverything()
		f := &resp.Forwarded{Received: arrived, Ticket: c.enter(uses, time.Now(), nil)}
		defer func() { g.leave(f.Ticket, time.Now()) }()
		if !g.awaitTicket(f.Ticket, cluster.deadline) || !f.Ticket.Launch(admission.Slow) {
			return errFenced
		}
		now := time.Now()
		if err := c.mayWrite(f, g.pauses.instant(now), now); err != nil {
			return err
		}
		return flushCluster(cluster.ensembles, func(cursors []uint64) ([]int, *wire.Error) {
			cluster.deadline = g.answerBy(time.Now())
			return askAll(cluster, "TUTTI.FLUSH", 1, cursors, mux.ScanPlaces)
		})
	})
}

// checkFlushable keeps a FLUSHALL that the cluster refuses from holding up every other command. It sends a step
// without a cursor, of which a node complains only if it would have run the step.
func (s surveyed) checkFlushable() *wire.Error {
	ended := make(chan *wire.Error, 1)
	s.Start(question(s, 0, 0, command.Args{[]byte("TUTTI.FLUSH"), []byte("none")}, func(_ []byte, err *wire.Error) { ended <- err }))
	if err := cmp.Or(<-ended, errMalformed); err.Text != command.ErrInteger.Text {
		return err
	}
	return nil
}

// Scan implements resp.Upstream. Its cursors are the nodes' own, and good on any gateway.
func (c *caller) Scan(arrived time.Time, cursor uint64, count, wanted int, options command.Args) (uint64, [][]byte, *wire.Error) {
	var keys [][]byte
	var end uint64
	first := func(s surveyed) admission.Footprint {
		cursor, end = scan.Span(cursor, wanted, s.ensembles)
		return s.scanning(cursor)
	}
	err := c.survey(arrived, first, func(cluster surveyed) *wire.Error {
		began, slots := time.Now(), map[int]bool{}
		for cursor < end {
			next, found, err := scanEnsemble(cluster, cursor, options)
			if err != nil {
				return err
			}
			cursor = next
			keys = append(keys, found...)
			for _, key := range found {
				slots[slot.Of(key)] = true
			}
			// Libraries pass each page to MGET or DEL, so it should not have more slots than those take.
			mayOverflow := len(slots) > 0 && len(slots)+slot.Count/cluster.ensembles >= basket.MaxSlots
			if cursor >= end || len(keys) >= count || mayOverflow || time.Since(began) > scanFor || !c.passFence(cluster.scanning(cursor), began.Add(scanFor)) {
				break
			}
		}
		if cursor >= end {
			cursor = 0
		}
		return nil
	})
	return cursor, keys, err
}

// scanEnsemble takes one step of a SCAN, within the cursor's ensemble.
func scanEnsemble(cluster surveyed, cursor uint64, options command.Args) (next uint64, keys [][]byte, err *wire.Error) {
	cluster.awaitMarks()
	var page []any
	ended := make(chan *wire.Error, 1)
	args := append(command.Args{[]byte("TUTTI.SCAN"), strconv.AppendUint(nil, cursor, 10)}, options...)
	cluster.Start(question(cluster, int(cursor/mux.ScanPlaces), 0, args, func(reply []byte, err *wire.Error) {
		page, _ = client.DecodeReply(reply).([]any)
		ended <- err
	}))
	if err := <-ended; err != nil {
		return 0, nil, err
	}
	if len(page) != 2 {
		return 0, nil, errMalformed
	}
	digits, _ := page[0].(string)
	next, parseErr := strconv.ParseUint(digits, 10, 64)
	if parseErr != nil {
		return 0, nil, errMalformed
	}
	names, _ := page[1].([]any)
	for _, name := range names {
		key, _ := name.(string)
		keys = append(keys, []byte(key))
	}
	return next, keys, nil
}
