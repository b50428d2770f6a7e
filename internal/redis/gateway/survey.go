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
	// ctx ends at the first deadline. A flush has a new one for each step.
	ctx      context.Context
	deadline time.Time
	payer    uint32
}

// survey runs ask once the cluster has been reached, the fence has let it read what it begins with, and it is this caller's turn.
// It has no place while it is at the fence, where a bulk load can keep it for a second.
func (c *caller) survey(arrived time.Time, beginsWith func(surveyed) admission.Footprint, ask func(surveyed) *wire.Error) *wire.Error {
	deadline := c.gateway.answerBy(arrived)
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	cluster, err := c.cluster(ctx)
	if err != nil {
		return err
	}
	s := surveyed{Client: cluster, ensembles: cluster.Ensembles(), ctx: ctx, deadline: deadline, payer: c.payer}
	if !c.passFence(beginsWith(s), deadline) {
		return errFenced
	}
	err = errBusy
	c.inTurn(ctx, c.gateway.surveys, func() { err = ask(s) })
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
func (s surveyed) awaitMarks() { s.AwaitSpans(s.ctx) }

// A question is a command for the leader of an ensemble.
type question struct {
	ensemble int
	args     command.Args
}

// ask sends some questions at once, and returns their replies or the first error. Each may write if writes is 1.
func (s surveyed) ask(writes int, questions ...question) ([]any, *wire.Error) {
	replies, failures := make([]any, len(questions)), make([]*wire.Error, len(questions))
	calls := make([]*client.Call, len(questions))
	var answered sync.WaitGroup
	for i, q := range questions {
		asked := []client.Relayed{{Encoded: wire.AppendCommand(nil, q.args), ReplyLimit: maxScanReply}}
		first, _ := slot.Range(q.ensemble, s.ensembles)
		calls[i] = &client.Call{Timeout: max(time.Until(s.deadline), 1), Done: func(call *client.Call) {
			defer answered.Done()
			if call.Err != nil {
				failures[i] = failureOf(call.Err)
			} else {
				replies[i], failures[i] = client.DecodeReply(call.Replies[0].Body), wire.ParseError(call.Replies[0].Body)
			}
		}}
		calls[i].Relay(client.Relay{Slot: first, Commands: asked, Writes: writes, Costly: true, Payer: s.payer})
	}
	answered.Add(len(calls))
	s.Start(calls...)
	answered.Wait()
	return replies, cmp.Or(failures...)
}

// askNumbers is ask for replies that are integers.
func (s surveyed) askNumbers(writes int, questions []question) ([]int, *wire.Error) {
	replies, err := s.ask(writes, questions...)
	numbers := make([]int, len(replies))
	for i, reply := range replies {
		number, ok := reply.(int64)
		if numbers[i] = int(number); !ok {
			return nil, cmp.Or(err, errMalformed)
		}
	}
	return numbers, nil
}

// atCursor returns a command for the ensemble of a cursor.
func atCursor(name string, cursor uint64, options ...[]byte) question {
	return question{int(cursor / mux.ScanPlaces), append(command.Args{[]byte(name), strconv.AppendUint(nil, cursor, 10)}, options...)}
}

// Count implements resp.Upstream. Each ensemble is counted at an instant of its own.
func (c *caller) Count(arrived time.Time) (total int, err *wire.Error) {
	everything := func(s surveyed) admission.Footprint { return s.reading(0, s.ensembles) }
	err = c.survey(arrived, everything, func(cluster surveyed) *wire.Error {
		cluster.awaitMarks()
		all := make([]question, cluster.ensembles)
		for i := range all {
			all[i] = question{i, command.Args{[]byte("TUTTI.COUNT"), []byte(strconv.Itoa(i))}}
		}
		counts, err := cluster.askNumbers(0, all)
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
		f := &resp.Forwarded{Received: arrived, Permit: c.enter(uses, time.Now(), nil)}
		defer func() { g.leave(f.Permit, time.Now()) }()
		if !g.awaitPermit(f.Permit, cluster.deadline) || !f.Permit.Launch(admission.Slow) {
			return errFenced
		}
		now := time.Now()
		if err := c.mayWrite(f, g.pauses.instant(now), now); err != nil {
			return err
		}
		return g.flush(cluster)
	})
}

// checkFlushable keeps a FLUSHALL that the cluster refuses from holding up every other command. It sends a step
// without a cursor, of which a node complains only if it would have run the step.
func (s surveyed) checkFlushable() *wire.Error {
	_, err := s.ask(0, question{0, command.Args{[]byte("TUTTI.FLUSH"), []byte("none")}})
	if err = cmp.Or(err, errMalformed); err.Text != command.ErrInteger.Text {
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
			// Libraries pass each page to DEL, so it should not have more slots than that takes.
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
	replies, err := cluster.ask(0, atCursor("TUTTI.SCAN", cursor, options...))
	if err != nil {
		return 0, nil, err
	}
	page, _ := replies[0].([]any)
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
