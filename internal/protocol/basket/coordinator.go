package basket

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/base/slot"
)

// A Step is a command that a Coordinator wants sent to the leader of a slot. It may be sent again only if it is
// certain not to have applied.
type Step struct {
	Slot   int
	Args   [][]byte
	Writes bool
	// Bytes is about how much it has to write or read.
	Bytes int
	// After is how long to wait first.
	After time.Duration
	// Decides is set for the one step by which the request takes effect.
	Decides bool
	// Tidies is set if it only does what the cluster would do later. Such a step may be sent after the timeout.
	Tidies bool

	command string
	part    int
	// queues is set if it asks for a turn at its keys.
	queues bool
}

// Fate is what became of a step, or of a whole request.
type Fate uint8

const (
	Answered Fate = iota
	NotApplied
	Unknown
	// Cramped is the fate of a read that Needs more Room.
	Cramped
)

// Reply is how a step has ended. Body is the string that it was Answered with, and must not change afterwards.
type Reply struct {
	Fate Fate
	Body []byte
}

// Coordinator takes one request through its slots:
//
//  1. It reads a ticket from the home, or else the reply that is saved there.
//  2. Each slot checks its clauses and marks their keys. Ensembles with subscribers are then told that all have.
//  3. The home stores the commit and the reply. That is when the request takes effect, and its outcome is known.
//  4. Each slot applies its part, and then the home forgets the commit.
//
// It may stop at any point, since the cluster settles whatever marks it leaves. Its calls must not overlap.
type Coordinator struct {
	request *Request
	closes  bool
	timeout time.Duration
	// parts is in the order of their slots.
	parts    []part
	decision Decision
	// openedAt is Ruling.Now of the attempt's ticket.
	openedAt int64
	// homeReserves is set if its Ruling said TakesReservations.
	homeReserves bool
	refusing     refusing
	// numbered is the Number of the last prepare.
	numbered uint64

	// awaited counts the steps of the round under way, and stopped is set if one of them was not applied.
	awaited int
	stopped bool
	// markedAt is when it sent the oldest prepare whose marks it has.
	markedAt time.Duration
	// nextSince is since when it may have been next at the slot that it waits for, or zero if it is not. The key
	// stays idle until the next one asks, so its pauses start short again.
	nextSince time.Duration
	// awaitedSlots counts those that it has got by waiting.
	awaitedSlots int
	// doubted is set if a decide may have applied unseen.
	doubted bool
	// looks counts the rounds of a request that only reads. It marks nothing if cannotMark is set.
	looks      int
	changed    bool
	cannotMark bool

	known  bool
	fate   Fate
	result Result

	now   time.Duration
	steps []Step
}

type part struct {
	Place
	// clauses are the request's, by index. Its vote is on those that were last sent.
	clauses, sent []int
	bytes         int
	// verbs has a bit for each Verb among them.
	verbs uint16
	// tried is set if it is in the latest round, and marked if it has marks there.
	tried, marked bool
	vote          Vote
}

// NewCoordinator returns one that gives up after the timeout. The seed must be secret, and random.
func NewCoordinator(r *Request, seed [16]byte, timeout time.Duration) *Coordinator {
	c := &Coordinator{request: r, closes: r.Closes(), timeout: timeout, parts: make([]part, 0, min(len(r.Clauses), 4))}
	c.decision.ID, c.decision.Home, c.decision.Keep = seed, slot.Of(r.Key), r.Keep
	if r.Keep > 0 {
		c.decision.Fingerprint, c.decision.Caller, c.decision.LastLoss = r.Fingerprint(), r.Caller, r.LastLoss
	}
	var p *part
	var tagged []byte
	for i := 0; i < len(r.Clauses) && len(c.parts) <= MaxSlots; i++ {
		if key := r.Clauses[i].Key; len(tagged) == 0 || !bytes.HasPrefix(key, tagged) {
			var s int
			s, tagged = slot.OfTagged(key)
			p = c.partIn(s)
		}
		const perClause = 64
		p.verbs |= 1 << r.Clauses[i].Verb
		p.clauses, p.bytes = append(p.clauses, i), p.bytes+perClause+len(r.Clauses[i].Key)+len(r.Clauses[i].Value)
	}
	return c
}

// partIn adds one if the slot has none.
func (c *Coordinator) partIn(s int) *part {
	at := 0
	for at < len(c.parts) && c.parts[at].Slot < s {
		at++
	}
	if at == len(c.parts) || c.parts[at].Slot != s {
		c.parts = slices.Insert(c.parts, at, part{Place: Place{Slot: s}, clauses: make([]int, 0, 8)})
	}
	return &c.parts[at]
}

// Outcome returns the request's, once that is known. There may still be steps then.
func (c *Coordinator) Outcome() (_ Result, _ Fate, known bool) { return c.result, c.fate, c.known }

// Needs returns the size of the values that the slots have last found.
func (c *Coordinator) Needs() (bytes int) {
	for i := range c.parts {
		bytes += c.parts[i].vote.Size
	}
	return bytes
}

// Start returns the first steps.
func (c *Coordinator) Start() []Step {
	switch {
	case len(c.parts) > MaxSlots:
		c.end(Answered, Result{Error: errManySlots.Error()})
	case c.OnlyReads():
		c.look(0)
	default:
		c.open()
	}
	return c.steps
}

// Handle takes in how a step has ended, so long after the start, and returns the steps that follow.
func (c *Coordinator) Handle(s Step, reply Reply, now time.Duration) []Step {
	c.now, c.steps = now, nil
	r := codec.NewReader(reply.Body)
	fate := func() Fate {
		if reply.Fate == Answered && r.Finish() != nil {
			return Unknown
		}
		return reply.Fate
	}
	switch s.command {
	case OpenCommand:
		ruling := readRuling(&r)
		c.opened(fate(), ruling)
	case CheckCommand:
		vote := readVote(&r)
		c.checked(s.part, fate(), vote)
	case PrepareCommand:
		if vote := readVote(&r); c.refusing.pending {
			c.afterReserving(fate(), vote)
		} else {
			c.prepared(s.part, s.After > 0, fate(), vote)
		}
	case reserveToPlace:
		vote := readVote(&r)
		c.reservedToPlace(fate(), vote)
	case PlaceCommand:
		placing := readPlacing(&r)
		c.placed(fate(), placing)
	case DecideCommand:
		ruling := readRuling(&r)
		c.decided(fate(), ruling)
	case ApplyCommand:
		if c.endsRound(fate() == Answered) && !c.stopped {
			c.sendHome(Step{command: ForgetCommand, Writes: true, Tidies: true}, &Decision{Commit: Commit{Attempt: c.decision.Attempt}})
		}
	case LookCommand:
		vote := readVote(&r)
		c.looked(s.part, fate(), vote)
	}
	return c.steps
}

func (c *Coordinator) end(fate Fate, result Result) { c.known, c.fate, c.result = true, fate, result }

func (r *Ruling) supersedes() bool { return r.Standing == Superseded || r.Standing == Outdated }

// endAs is for a ruling that supersedes.
func (c *Coordinator) endAs(r Ruling) {
	if r.Standing == Outdated {
		c.end(Unknown, Result{Error: errBeforeLoss.Error()})
	} else {
		c.end(Answered, r.Result)
	}
}

// endsRound counts a step of the round, and reports whether it was the last.
func (c *Coordinator) endsRound(ok bool) bool {
	c.awaited--
	c.stopped = c.stopped || !ok
	return c.awaited == 0
}

func (c *Coordinator) sendHome(s Step, d *Decision) {
	s.Slot, s.Args = c.decision.Home, [][]byte{[]byte(s.command), c.request.Key, d.append(make([]byte, 0, 128))}
	c.steps = append(c.steps, s)
}

func (c *Coordinator) sendPart(s Step) {
	p := &c.parts[s.part]
	key, about := c.request.Clauses[p.clauses[0]].Key, Part{Attempt: c.decision.Attempt, Place: p.Place, Insists: c.cannotMark, Age: c.now + s.After}
	if s.queues {
		about.Turn = min(longestTurn, c.timeout-about.Age)
	}
	if s.command == ApplyCommand {
		about.With = c.neighbours(p)
	}
	words := 0
	if !s.Tidies {
		if p.sent = p.clauses; s.command == CheckCommand && !c.refusing.pending && p.verbs == 1<<IfVersion|1<<Set {
			// A SET fails only by a caller's mistake, which the prepare will find.
			p.sent = slices.DeleteFunc(slices.Clone(p.sent), func(i int) bool { return c.request.Clauses[i].Verb == Set })
		}
		for _, i := range p.sent {
			words += len(c.request.Clauses[i].words)
		}
		about.Room = p.vote.Size + max(c.request.Room-c.Needs(), 0)/len(c.parts)
	}
	s.Slot, s.Bytes = p.Slot, p.bytes
	s.Args = append(make([][]byte, 0, 3+words), []byte(s.command), key, about.Append(make([]byte, 0, 48)))
	for i := 0; i < len(p.sent) && !s.Tidies; i++ {
		s.Args = append(s.Args, c.request.Clauses[p.sent[i]].words...)
	}
	c.steps = append(slices.Grow(c.steps, len(c.parts)-s.part), s)
}

// neighbours returns the Numbers of the other parts in a part's ensemble.
func (c *Coordinator) neighbours(p *part) (numbers []uint64) {
	own := slot.Ensemble(p.Slot, c.request.Ensembles)
	for _, other := range c.decision.Places {
		if other != p.Place && slot.Ensemble(other.Slot, c.request.Ensembles) == own {
			numbers = append(numbers, other.Number)
		}
	}
	return numbers
}

// open begins an attempt.
func (c *Coordinator) open() {
	id := c.decision.ID[:]
	binary.LittleEndian.PutUint64(id, binary.LittleEndian.Uint64(id)+1)
	c.decision.Places, c.decision.Result = nil, Result{}
	c.sendHome(Step{command: OpenCommand}, &c.decision)
	c.awaited = 1
	// In a sale most requests lose. They find that out here, before their marks can hold anybody up.
	for i := range c.parts {
		p := &c.parts[i]
		likely := p.clauses[0] == len(c.request.Clauses)-1 && c.lastTake().ExpectsSuccess()
		if p.tried = c.request.Keep > 0 && !c.closes && !likely && !c.refusing.pending; p.tried {
			c.awaited++
			c.sendPart(Step{command: CheckCommand, part: i})
		}
	}
}

func (c *Coordinator) lastTake() PlentyHint { return c.request.Plenty.hintFor(c.request) }

func (c *Coordinator) opened(fate Fate, ruling Ruling) {
	if fate == Answered && ruling.supersedes() {
		c.endAs(ruling)
	}
	c.decision.Generation, c.decision.Epoch, c.decision.Until = ruling.Generation, ruling.Epoch, ruling.Until
	c.openedAt, c.homeReserves = ruling.Now, ruling.Result.Failed == TakesReservations
	c.afterReading(fate)
}

// patientChecks is how often a request checks a busy slot again before it joins in the race for it.
const patientChecks = 8

func (c *Coordinator) checked(i int, fate Fate, vote Vote) {
	if c.parts[i].vote = vote; fate != Answered {
		c.parts[i].vote = Vote{}
	}
	c.afterReading(fate)
}

func (c *Coordinator) afterReading(fate Fate) {
	if !c.endsRound(fate == Answered) || c.known {
		return
	}
	busy := slices.IndexFunc(c.parts, func(p part) bool { return p.tried && p.vote.Busy })
	switch refusal := c.refusal(); {
	case c.stopped:
		c.giveUp()
	case !refusal.Applied():
		c.refuse(refusal, false)
	case c.refusing.reserved && busy >= 0:
		c.checkAgain(c.pause())
	case c.refusing.reserved:
		c.startOver()
	case c.refusing.pending:
		c.reserve(0)
	case busy >= 0 && c.looks < patientChecks:
		c.awaited, c.looks = 1, c.looks+1
		c.sendPart(Step{command: CheckCommand, part: busy, After: c.pause()})
	default:
		c.prepare(0, len(c.parts), 0)
	}
}

// prepare starts a round with those of some parts that have no marks.
func (c *Coordinator) prepare(from, to int, after time.Duration) {
	if c.now+after >= c.timeout {
		c.giveUp()
		return
	}
	if !slices.ContainsFunc(c.parts, func(p part) bool { return p.marked }) {
		c.markedAt = c.now + after
	}
	for i := range c.parts {
		p := &c.parts[i]
		if p.tried = from <= i && i < to && !p.marked; p.tried {
			c.awaited++
			c.numbered++
			p.Number = c.numbered
			c.sendPart(Step{command: PrepareCommand, part: i, Writes: true, After: after, queues: after > 0 || c.insists()})
		}
	}
}

// longestWaitWithMarks is well below the time after which the cluster would abort the attempt.
const longestWaitWithMarks = 150 * time.Millisecond

func (c *Coordinator) prepared(i int, queued bool, fate Fate, vote Vote) {
	p := &c.parts[i]
	if p.vote = vote; fate != Answered {
		p.vote = Vote{Busy: true}
	}
	p.marked = !p.vote.Busy && p.vote.Applied()
	if fate == Unknown {
		c.release(i, false)
	}
	switch {
	case !queued:
		c.nextSince = c.now
	case p.marked:
		c.nextSince, c.awaitedSlots = 0, c.awaitedSlots+1
	case p.vote.Next:
		c.nextSince = cmp.Or(c.nextSince, c.now)
	default:
		c.nextSince = 0
	}
	if !c.endsRound(fate != NotApplied) {
		return
	}
	busy := slices.IndexFunc(c.parts, func(p part) bool { return p.tried && !p.marked })
	switch refusal := c.refusal(); {
	case !refusal.Applied():
		c.releaseAll()
		c.refuse(refusal, true)
	case c.Needs() > c.request.Room:
		c.endCramped()
	case c.stopped:
		c.giveUp()
	case busy >= 0:
		// It waits for a slot only while it has no marks in later ones. So no two requests wait for each other.
		// An older request that has the turn there may be waiting for these marks.
		if c.letGo(busy, c.insists()); c.nextSince == 0 && queued || c.now-c.markedAt > longestWaitWithMarks {
			c.letGo(0, c.insists() || c.nextSince != 0)
		}
		c.prepare(busy, busy+1, c.pause())
	case slices.ContainsFunc(c.parts, func(p part) bool { return !p.marked }):
		c.prepare(0, len(c.parts), 0)
	default:
		c.place()
	}
}

// Pause returns how long to wait before trying again, for a request that marks have held up for so long. Without
// the random number, a crowd that came together would keep asking together, and leave the key idle in between.
func Pause(waited time.Duration, random uint64) time.Duration {
	usual := min(max(waited/3, 400*time.Microsecond), 30*time.Millisecond)
	return usual/2 + time.Duration(random%uint64(usual))
}

func (c *Coordinator) pause() time.Duration {
	return Pause(c.now-c.nextSince, c.decision.Request()*(c.numbered+1))
}

// refusal returns that of the first clause that is known to fail.
func (c *Coordinator) refusal() (first Result) {
	for i := range c.parts {
		if p := &c.parts[i]; p.tried && !p.vote.Applied() {
			failed := 1 + p.sent[min(max(p.vote.Failed, 1), len(p.sent))-1]
			if first.Applied() || failed < first.Failed {
				first = Result{Failed: failed, Error: p.vote.Error}
			}
		}
	}
	return first
}

// gather puts the votes together in the order of the clauses.
func (c *Coordinator) gather() (all Result) {
	votes := make([]*Result, len(c.request.Clauses))
	for i := range c.parts {
		for _, clause := range c.parts[i].clauses {
			votes[clause] = &c.parts[i].vote.Result
		}
	}
	for i, vote := range votes {
		verb := c.request.Clauses[i].Verb
		if verb.Writes() && len(vote.Versions) > 0 {
			all.Versions, vote.Versions = append(all.Versions, vote.Versions[0]), vote.Versions[1:]
		}
		if verb.Finds() && len(vote.Found) > 0 {
			all.Found, vote.Found = append(all.Found, vote.Found[0]), vote.Found[1:]
		}
	}
	return all
}

func (c *Coordinator) release(i int, queues bool) {
	c.parts[i].marked = false
	c.sendPart(Step{command: ReleaseCommand, part: i, Writes: true, Tidies: true, queues: queues})
}

// insists reports whether the request wants a turn in all its slots at once. That leaves keys idle, but waiting for
// many busy slots one after another would take too long.
func (c *Coordinator) insists() bool { return c.awaitedSlots >= 2 }

// releaseAll may be called only for parts that no commit lists, or ever will.
func (c *Coordinator) releaseAll() {
	c.letGo(0, false)
	c.dropRefusal()
}

// letGo releases such parts from one on, for a request that may want to keep its place at the keys.
func (c *Coordinator) letGo(first int, queues bool) {
	for i := first; i < len(c.parts); i++ {
		if c.parts[i].marked {
			c.release(i, queues)
		}
	}
}

func (c *Coordinator) giveUp() {
	c.releaseAll()
	if c.OnlyReads() && c.now < c.timeout {
		// Its sender may have no right to write, or the cluster no room.
		c.cannotMark, c.looks = true, 0
		c.look(0)
	} else {
		c.end(NotApplied, Result{})
	}
}

func (c *Coordinator) endCramped() {
	c.releaseAll()
	if c.end(Cramped, Result{}); c.Needs() > MaxRoom {
		c.end(Answered, Result{Error: errLongValues.Error()})
	}
}

func (c *Coordinator) decide(result Result) {
	if result.Applied() || result.Failed == len(c.request.Clauses) {
		c.lastTake().Note(result.Applied())
	}
	d := &c.decision
	c.result, d.Result, d.Places = result, result, nil
	d.Result.Found, d.Closes, d.By = nil, false, d.Until
	for i := 0; i < len(c.parts) && result.Applied(); i++ {
		d.Places, d.Closes = append(d.Places, c.parts[i].Place), d.Closes || c.parts[i].vote.Closes
		if lasts := c.parts[i].vote.Lasts; lasts > 0 {
			// The ticket came before the vote. The margin is for the two clocks' rates.
			d.By = min(d.By, c.openedAt+lasts-lasts/100)
		}
	}
	switch {
	case d.Keep == 0 && !result.Applied():
		c.end(Answered, result)
	case c.now >= c.timeout:
		c.giveUp()
	default:
		c.sendHome(Step{command: DecideCommand, Writes: true, Decides: true}, d)
	}
}

func (c *Coordinator) decided(fate Fate, ruling Ruling) {
	c.doubted = c.doubted || fate == Unknown
	// A commit that went unseen may have been applied and forgotten since. Then only its saved reply tells.
	mayBeForgotten := c.doubted && c.now >= c.decision.Keep/2
	switch {
	case fate == Unknown && c.now+c.pause() < c.timeout:
		c.sendHome(Step{command: DecideCommand, Writes: true, Decides: true, After: c.pause()}, &c.decision)
	case fate != Answered && c.doubted, fate == Answered && ruling.Standing == Lost:
		c.end(Unknown, Result{})
	case fate != Answered:
		c.giveUp()
	case ruling.Standing == Accepted:
		c.end(Answered, c.result)
		c.awaited = len(c.decision.Places)
		for i := range c.decision.Places {
			c.sendPart(Step{command: ApplyCommand, part: i, Writes: true, Tidies: true})
		}
	case mayBeForgotten:
		c.releaseAll()
		c.end(Unknown, Result{})
	case ruling.supersedes():
		c.releaseAll()
		c.endAs(ruling)
	default:
		c.releaseAll()
		c.doubted = false
		c.open()
	}
	if c.fate == Unknown && c.OnlyReads() {
		c.fate = NotApplied
	}
}

// OnlyReads reports whether the request can do without any step that writes.
func (c *Coordinator) OnlyReads() bool { return c.request.Clauses[0].Verb >= Read }

// patientLooks is how many rounds a read has before it guards its keys.
const patientLooks = 3

// look reads all the slots. If two rounds in a row find the same stamps, the keys were like that at the instant between them.
func (c *Coordinator) look(after time.Duration) {
	c.awaited, c.stopped, c.changed = len(c.parts), false, c.looks == 0
	c.looks++
	for i := range c.parts {
		c.sendPart(Step{command: LookCommand, part: i, After: after})
	}
}

func (c *Coordinator) looked(i int, fate Fate, vote Vote) {
	p := &c.parts[i]
	c.changed = c.changed || vote.Busy || !bytes.Equal(vote.Stamps, p.vote.Stamps)
	switch p.vote = vote; {
	case !c.endsRound(fate == Answered):
	case c.Needs() > c.request.Room:
		c.endCramped()
	case !c.stopped && !c.changed:
		c.end(Answered, c.gather())
	case c.stopped || c.now+c.pause() >= c.timeout:
		c.end(NotApplied, Result{})
	case c.looks < patientLooks || c.cannotMark && c.looks%patientLooks != 0:
		c.look(0)
	case c.cannotMark:
		c.look(c.pause())
	default:
		c.open()
	}
}
