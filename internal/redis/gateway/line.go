package gateway

import (
	"errors"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/base/prefetch"
	"github.com/brightgate/tutti/internal/protocol/admission"
	"github.com/brightgate/tutti/internal/protocol/mux"
	"github.com/brightgate/tutti/internal/redis/resp"
	"github.com/brightgate/tutti/internal/redis/wire"
)

const (
	// maxRun and maxRunBytes bound a run.
	maxRun      = mux.MaxGroup
	maxRunBytes = 32 << 10
	// No node would take a command for an ordinary one if it is longer than costlyBytes, or its reply than costlyReply.
	costlyBytes, costlyReply = 8 << 10, 16 << 10
	// After a node has found one of a caller's scripts costly, the others count as such for costlyFor.
	costlyFor = time.Second
	// keptCommands bounds the buffers of a line that is reused.
	keptCommands = 32
	// A line that the Go client cannot take at the moment waits for at least retryAfter, and at most longestRetry.
	retryAfter, longestRetry = 10 * time.Millisecond, 250 * time.Millisecond
)

// line is unanswered commands of one caller that follow each other on one slot.
//
// The simple way to keep them in order is to send each when the last has been answered. But then a
// pipeline of writes would take a sync for each. So the line sends a run: some writes followed by
// some reads, as one chain, of which a node runs nothing after a command that it has turned down.
// Only one run is under way at a time, and the Go client ends it only when each of its writes has
// started or never will. So nothing that is sent later can overtake it.
//
// A read is never sent ahead of a write in one run. If the leader failed, the write's outcome would
// be unknown, and the read could not be sent again without the risk of seeing that later write.
//
// One goroutine at a time drives a line: the one that finds that its turn has come, and then each that learns how a
// run ended. All but arrivals belongs to that one.
type line struct {
	caller *caller
	turn   turn
	// arrivals come after waiting, and are under the caller's lock.
	arrivals []*resp.Forwarded
	// waiting starts with the run that is under way, if there is one.
	waiting []*resp.Forwarded
	// length counts the commands of the run, and writes those at its start that may write.
	length, writes int
	// answered is when the cluster last answered one of the line's commands.
	// If justAnswered is set, that was a moment ago. Most lines end then, and need not read the clock.
	answered     time.Time
	justAnswered bool
	// obstacle is why the last run was not applied, or nil.
	obstacle error
	// costly is set once the line has had a command that is not ordinary.
	costly bool
	// launched is a time by which the writes of the run had been cleared.
	launched mono.Time

	call    client.Call
	relayed []client.Relayed
	// grown is set once the line's buffers are too large to be worth reusing.
	grown bool
	// Most lines only ever have one command. These spare them memory elsewhere, which would be cold.
	firstArrival, firstWaiting [1]*resp.Forwarded
	firstReply                 [1]mux.Reply
	firstRelayed               [1]client.Relayed
}

var spareLines sync.Pool

func newLine(c *caller, slot int) *line {
	l, reused := spareLines.Get().(*line)
	if !reused {
		l = new(line)
		l.arrivals = l.firstArrival[:0]
		l.waiting = l.firstWaiting[:0]
		l.call.Replies, l.relayed = l.firstReply[:0], l.firstRelayed[:0]
		l.call.Done = func(*client.Call) { l.ended() }
	}
	prefetch.Value(l)
	l.caller = c
	l.turn = turn{Slot: slot, Holder: l}
	return l
}

func (l *line) free() {
	if l.grown {
		return
	}
	l.caller = nil
	clear(l.relayed)
	clear(l.call.Replies)
	l.answered, l.justAnswered = time.Time{}, false
	l.obstacle = nil
	l.costly = false
	spareLines.Put(l)
}

// takeArrivals is called with the caller's lock held.
func (l *line) takeArrivals() {
	if len(l.arrivals) == 0 {
		return
	}
	l.waiting = append(l.waiting, l.arrivals...)
	clear(l.arrivals)
	l.arrivals = l.arrivals[:0]
}

// deadline returns when a command must be answered. Time that it spends behind commands which are
// being served is not held against it, or a long pipeline could fail on a healthy cluster.
func (l *line) deadline(f *resp.Forwarded) time.Time {
	g, from := l.caller.gateway, later(f.Arrived, l.answered)
	return from.Add(f.Doubt.Left(g.pauses.instant(from), g.answerBy(from).Sub(from)))
}

// takeTurn implements holder.
func (l *line) takeTurn(answered time.Time) {
	l.answered = later(l.answered, answered)
	l.advance()
}

func (l *line) noteAnswer(now time.Time) {
	if l.justAnswered {
		l.answered, l.justAnswered = now, false
	}
}

// advance sends the next run, or ends the line if it is empty.
func (l *line) advance() {
	for l.caller.refill(l) {
		// The line has a command, so the caller's account cannot change.
		account, now := l.caller.account, time.Now()
		if l.noteAnswer(now); !l.mayStart() {
			return
		}
		cluster := account.client.Load()
		if cluster == nil {
			l.obstacle = account.lastTrouble()
		}
		switch {
		case l.failHopeless(now):
			continue
		case cluster == nil:
			time.AfterFunc(l.retryPause(now), l.advance)
		case l.waiting[0].Permit.Stage() == admission.Waiting:
			l.caller.gateway.awaitFence(l.waiting[0].Permit, l.deadline(l.waiting[0]), l.takeTurn)
		case !l.prepare(now):
			continue
		default:
			cluster.Start(&l.call)
		}
		return
	}
	l.free()
}

// mayStart reports whether the first command need wait for no request across slots. Otherwise the line advances later.
func (l *line) mayStart() bool {
	p := l.waiting[0].Place
	if p == nil {
		return true
	}
	p.Wake = l.advance
	_, starts, answered := l.caller.start(p)
	if starts {
		l.answered = later(l.answered, answered)
	}
	return starts
}

// retryPause is as long again as the line has waited already. A flood has tens of thousands of lines, whose
// tries would otherwise take all of the gateway's time.
func (l *line) retryPause(now time.Time) time.Duration {
	first := l.waiting[0]
	waited := min(now.Sub(first.Arrived), now.Sub(l.answered))
	return max(min(waited, longestRetry, l.deadline(first).Sub(now)), retryAfter)
}

// isCostly only saves a trip. It is the node that decides what is ordinary.
func (c *caller) isCostly(f *resp.Forwarded, now time.Time) bool {
	return len(f.Encoded) > costlyBytes || f.Scripted && int64(c.gateway.pauses.instant(now)) < c.scriptsCostlyUntil.Load()
}

// failHopeless ends the first commands, for as long as their time is up or the fence has refused them. Deadlines rise along a line.
// It reports whether there were any.
func (l *line) failHopeless(now time.Time) bool {
	failed := 0
	for _, f := range l.waiting {
		if now.Before(l.deadline(f)) && f.Permit.Stage() != admission.Refused {
			break
		}
		l.fail(f, neverSent(f.Permit, l.obstacle))
		failed++
	}
	l.dropFirst(failed)
	return failed > 0
}

func (l *line) fail(f *resp.Forwarded, err *wire.Error) {
	l.caller.fail(f, l.answered, err)
}

// failWhere ends the commands for which reason returns an error. No run may be under way.
func (l *line) failWhere(reason func(*resp.Forwarded) *wire.Error) {
	l.waiting = slices.DeleteFunc(l.waiting, func(f *resp.Forwarded) bool {
		err := reason(f)
		if err != nil {
			l.fail(f, err)
		}
		return err != nil
	})
}

// prepare makes the line's call of the longest run at its head. It reports false if the first
// command's time is up, or the fence does not let it go.
func (l *line) prepare(now time.Time) bool {
	first := l.waiting[0]
	l.call.Timeout = l.deadline(first).Sub(now)
	if l.call.Timeout <= 0 {
		return false
	}
	l.costly = l.costly || l.caller.isCostly(first, now)
	l.length, l.writes = l.launchRun()
	if l.length == 0 {
		return false
	}
	c := l.caller
	clear(l.relayed)
	l.relayed = l.relayed[:0]
	for _, f := range l.waiting[:l.length] {
		l.relayed = append(l.relayed, client.Relayed{Encoded: f.Encoded, ReplyLimit: f.ReplyLimit})
		f.Doubt.Sending(c.gateway.pauses.instant(now))
	}
	l.call.Relay(client.Relay{Slot: l.turn.Slot, Commands: l.relayed, Writes: l.writes, RESP3: first.RESP3, Costly: l.costly,
		Payer: c.payer, Group: c.gateway.sources.groupOf(c.source, l.writes > 0), Sender: l})
	if l.writes > 0 {
		l.launched = l.caller.gateway.pauses.instant(time.Now())
	}
	l.grown = l.grown || cap(l.waiting) > keptCommands || l.costly && l.length > 1
	return true
}

// nextRun returns as many of the commands as can travel as one run.
func nextRun(commands []*resp.Forwarded) []*resp.Forwarded {
	size := 0
	for i, f := range commands {
		if size += len(f.Encoded); i == 0 {
			continue
		}
		writeAfterRead := f.Writes && !commands[i-1].Writes
		if writeAfterRead || f.RESP3 != commands[0].RESP3 || size > maxRunBytes || i == maxRun {
			return commands[:i]
		}
	}
	return commands
}

// launchRun launches as much of the next run as the fence and the sequence let go. It returns the number of commands, and how many of those write.
func (l *line) launchRun() (length, writes int) {
	pace := admission.Prompt
	if l.costly {
		pace = admission.Slow
	}
	for _, f := range nextRun(l.waiting) {
		if !l.caller.mayStart(f.Place) || !f.Permit.Launch(pace) {
			break
		}
		length++
		if f.Writes {
			writes++
		}
	}
	return length, writes
}

// Waiting implements client.Sender. The first write of a run is its oldest.
func (l *line) Waiting(now time.Time) bool {
	return l.caller.mayWrite(l.waiting[0], l.launched, now) == nil
}

// Prefetch implements client.Sender.
func (l *line) Prefetch() {
	prefetch.Value(l)
	prefetch.Value(l.waiting[0])
}

// ended acts on the result of a run.
func (l *line) ended() {
	for _, f := range l.waiting[:l.length] {
		f.Permit.Land()
	}
	switch err := l.call.Err; {
	case err == nil:
		l.gotReplies(l.call.Replies)
	case errors.Is(err, client.ErrNotApplied):
		l.notSent(err)
	default:
		l.gotReplies(nil)
	}
}

// gotReplies answers the commands of a run that are over, and sends the rest again. Without replies, every fate is unknown.
func (l *line) gotReplies(replies []mux.Reply) {
	var few [8]admission.Sent
	run := few[:0]
	for i, f := range l.waiting[:l.length] {
		run = append(run, admission.Sent{Writes: f.Writes, Fate: admission.Unknown, Doubt: &f.Doubt})
		if replies != nil {
			run[i].Fate = fateOf(replies[i].Status)
		}
	}
	over := admission.Settle(run)
	for i, sent := range run[:over] {
		if sent.Fate == admission.Unknown {
			l.fail(l.waiting[i], resp.ErrUnknown)
		} else {
			l.justAnswered = true
			l.caller.reply(l.waiting[i], replies[i].Body)
		}
	}
	if l.dropFirst(over); over < len(replies) {
		if l.costly && over > 0 {
			// A node may serve only a few commands of each such run, and each answer renews the time of the rest.
			l.caller.gateway.recall(l.waiting[:len(replies)-over]...)
		}
		switch refusal := wire.ParseError(replies[over].Body); {
		case replies[over].Status == mux.TooBig:
			l.makeRoom(refusal)
			return
		case replies[over].Status == mux.MustWait:
			l.becomeCostly()
		case refusal != nil:
			l.obstacle = client.ServerError(refusal.String())
		}
	}
	l.advance()
}

// becomeCostly is for a line whose first command a node will not run as an ordinary one.
func (l *line) becomeCostly() {
	g := l.caller.gateway
	if l.costly = true; l.waiting[0].Scripted {
		l.caller.scriptsCostlyUntil.Store(int64(g.pauses.instant(time.Now()).Add(costlyFor)))
	}
	g.recall(l.waiting[:min(len(l.waiting), maxRun)]...)
}

// makeRoom sends the first command again once the caller has room for its reply.
func (l *line) makeRoom(tooBig *wire.Error) {
	size, _ := strconv.Atoi(tooBig.Text)
	l.costly = l.costly || size > costlyReply
	l.caller.gateway.recall(l.waiting[:min(len(l.waiting), maxRun)]...)
	// The margin lets a value that keeps growing be read at last.
	l.caller.reserve(l.waiting[0], size+size/8, func(waited bool, err *wire.Error) {
		l.justAnswered = l.justAnswered || waited
		if l.waiting[0].Unheard() {
			// A few bytes of requests can stand for gigabytes of replies.
			l.failWhere(func(*resp.Forwarded) *wire.Error { return errHungUp })
		} else if err != nil {
			l.fail(l.waiting[0], err)
			l.dropFirst(1)
		}
		l.advance()
	})
}

// notSent deals with a run that had no effect. Its commands are tried again until their own time
// is up, unless the reason will last.
func (l *line) notSent(err error) {
	l.obstacle = err
	if lasting := lastingError(err); lasting != nil {
		l.failWhere(func(*resp.Forwarded) *wire.Error { return lasting })
	}
	now := time.Now()
	l.failWhere(func(f *resp.Forwarded) *wire.Error {
		if !f.Writes {
			return nil
		}
		return l.caller.mayWrite(f, 0, now)
	})
	if errors.Is(err, client.ErrBusy) && len(l.waiting) > 0 {
		time.AfterFunc(l.retryPause(now), l.advance)
		return
	}
	// The Go client may have ended the call on this very stack, and could do so again and again.
	go l.advance()
}

func (l *line) dropFirst(n int) {
	l.waiting = slices.Delete(l.waiting, 0, n)
}
