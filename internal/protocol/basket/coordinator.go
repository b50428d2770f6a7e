package basket

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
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
	// errand is set if it does nothing else, and awaits if its part is not yet known to have marks.
	errand Errand
	awaits bool
	// queues is set if it asks a leader of release 0.3 for a turn at its keys.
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
	waiting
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
	PartID
	// clauses are the request's, by index. Its vote is on those that were last sent.
	clauses, sent []int
	bytes         int
	// copied is the most that its marks have held.
	copied int
	// verbs has a bit for each Verb among them.
	verbs uint16
	// tried is set if it is in the latest round, and marked if it has marks there.
	tried, marked bool
	vote          Vote
	standing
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
		c.parts = slices.Insert(c.parts, at, part{PartID: PartID{Slot: s}, clauses: make([]int, 0, 8)})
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
	if c.now, c.steps = now, nil; s.errand == Renew {
		c.renewed(s, reply.Body)
		return nil
	}
	c.moves = reply.Fate == Answered
	r := codec.NewReader(reply.Body)
	fate := func() Fate {
		if reply.Fate == Answered && r.Finish() != nil {
			return Unknown
		}
		return reply.Fate
	}
	switch s.command {
	case OpenCommand:
		ruling := ReadRuling(&r)
		c.opened(fate(), ruling)
	case CheckCommand:
		vote := readVote(&r)
		c.checked(s.part, fate(), vote)
	case PrepareCommand:
		if vote := readVote(&r); c.refusing.pending {
			c.afterReserving(fate(), vote)
		} else {
			c.prepared(s.part, fate(), vote)
		}
	case reserveToPlace:
		vote := readVote(&r)
		c.reservedToPlace(fate(), vote)
	case PlaceCommand:
		placing := readPlacing(&r)
		c.placed(fate(), placing)
	case DecideCommand:
		ruling := ReadRuling(&r)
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

func (c *Coordinator) end(fate Fate, result Result) {
	if c.known, c.fate, c.result = true, fate, result; c.awaited == 0 {
		c.leavePlaces()
	}
}

func (r *Ruling) supersedes() bool { return r.Standing == Superseded || r.Standing == Outdated }

// endAs is for a ruling that supersedes.
func (c *Coordinator) endAs(r Ruling) {
	if r.Standing == Outdated {
		c.end(Unknown, Result{Error: cmp.Or(r.Result.Error, WritesLost)})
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
	key, about := c.request.Clauses[p.clauses[0]].Key, Part{Attempt: c.decision.Attempt, PartID: p.PartID, Insists: c.cannotMark, Age: c.now + s.After, Terms: c.request.Terms}
	if s.command == PrepareCommand {
		about.Insists = !c.OnlyReads()
	}
	if s.queues {
		about.Turn = min(longestTurn, c.timeout-about.Age)
	}
	if s.command == ApplyCommand {
		about.With = c.neighbours(p)
	}
	words := 0
	if !s.Tidies {
		if p.queued, c.askedAt = c.errand == Stay, about.Age; c.errand != NoErrand {
			about.With = []uint64{uint64(c.errand), c.rank}
		}
		if p.sent = p.clauses; s.command == CheckCommand && c.errand == NoErrand && !c.refusing.pending && p.verbs == 1<<IfVersion|1<<Set {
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
		if other != p.PartID && slot.Ensemble(other.Slot, c.request.Ensembles) == own {
			numbers = append(numbers, other.Number)
		}
	}
	return numbers
}

// open begins an attempt.
func (c *Coordinator) open() {
	// In a sale most requests lose. They find that out here, before their marks can hold anybody up.
	c.newAttempt(0, func(p *part) bool {
		likely := p.clauses[0] == len(c.request.Clauses)-1 && c.lastTake().ExpectsSuccess()
		return c.request.Keep > 0 && !c.closes && !likely && !c.refusing.pending
	})
}

// newAttempt asks for a ticket, and meanwhile checks some of the parts.
func (c *Coordinator) newAttempt(after time.Duration, checks func(*part) bool) {
	id := c.decision.ID[:]
	binary.LittleEndian.PutUint64(id, binary.LittleEndian.Uint64(id)+1)
	c.decision.Places, c.decision.Result = nil, Result{}
	c.sendHome(Step{command: OpenCommand, After: after}, &c.decision)
	c.awaited = 1
	for i := range c.parts {
		p := &c.parts[i]
		if p.tried, p.ready = checks(p), true; p.tried {
			c.awaited++
			c.sendPart(Step{command: CheckCommand, part: i, After: after})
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

func (c *Coordinator) checked(i int, fate Fate, vote Vote) {
	if fate != Answered {
		vote = Vote{}
	}
	c.hear(&c.parts[i], vote)
	c.afterReading(fate)
}

func (c *Coordinator) afterReading(fate Fate) {
	if !c.endsRound(fate == Answered) {
		return
	}
	switch refusal := c.refusal(); {
	case c.known:
		c.leavePlaces()
	case c.stopped:
		c.giveUp()
	case !refusal.Applied():
		c.leavePlaces()
		c.refuse(refusal, false)
	case c.refusing.reserved && c.parts[c.refusing.part].vote.Busy:
		c.setBack()
		c.checkAgain(c.pause())
	case c.refusing.reserved:
		c.startOver()
	case c.refusing.pending:
		c.reserve(0)
	case c.isHeldUp():
		c.waitToPrepare()
	default:
		c.prepare(0, len(c.parts), 0)
	}
}

func (c *Coordinator) isHeldUp() bool {
	for i := range c.parts {
		if c.parts[i].isHeldUp() {
			return true
		}
	}
	return false
}

// prepare starts a round with those of some parts that have no marks.
func (c *Coordinator) prepare(from, to int, after time.Duration) {
	if c.now+after >= c.timeout {
		c.giveUp()
		return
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

func (c *Coordinator) prepared(i int, fate Fate, vote Vote) {
	if fate != Answered {
		vote = Vote{Busy: true}
	}
	if !c.OnlyReads() {
		c.parts[i].copied, vote.Size = max(c.parts[i].copied, vote.Size), 0
	}
	c.parts[i].marked, c.parts[i].unanswered = !vote.Busy && vote.Applied(), fate != Answered
	if c.hear(&c.parts[i], vote); fate == Unknown {
		c.release(i, false)
	}
	if !c.endsRound(fate != NotApplied) {
		return
	}
	switch refusal := c.refusal(); {
	case !refusal.Applied():
		c.releaseAll()
		c.refuse(refusal, true)
	case c.Needs() > c.request.Room:
		c.endCramped()
	case c.stopped:
		c.giveUp()
	case c.isHeldUp():
		c.spoiled++
		c.waitToPrepare()
	case slices.ContainsFunc(c.parts, func(p part) bool { return !p.marked }):
		c.prepare(0, len(c.parts), 0)
	default:
		c.place()
	}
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

// releaseAll may be called only for parts that no commit lists, or ever will.
func (c *Coordinator) releaseAll() {
	c.letGo(0, false)
	c.leavePlaces()
	c.dropRefusal()
}

// letGo releases such parts from one on, for a request that may want a turn at their keys.
func (c *Coordinator) letGo(first int, queues bool) {
	for i := first; i < len(c.parts); i++ {
		if c.parts[i].marked {
			c.release(i, queues)
		}
	}
}

// usualCopies is what one command may copy. A request whose marks hold more is served if there is time. If not, it is not
// told to come again, since it might fail every time.
const usualCopies = 16 << 20

var errManyCopies = fmt.Errorf("a request across slots copies the values of its keys, and this one ran out of time after over %d bytes; "+
	"nothing was changed; use fewer keys at a time", usualCopies)

func (c *Coordinator) giveUp() {
	copied := 0
	for i := range c.parts {
		copied += c.parts[i].copied
	}
	switch c.releaseAll(); {
	case c.OnlyReads() && c.now < c.timeout:
		// Its sender may have no right to write, or the cluster no room.
		c.cannotMark, c.looks = true, 0
		c.look(0)
	case copied > usualCopies && c.now > c.timeout/2:
		c.end(Answered, Result{Error: errManyCopies.Error()})
	default:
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
		d.Places, d.Closes = append(d.Places, c.parts[i].PartID), d.Closes || c.parts[i].vote.Closes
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
	switch pause := Pause(c.now, c.decision.Request()); {
	case fate == Unknown && c.now+pause < c.timeout:
		c.sendHome(Step{command: DecideCommand, Writes: true, Decides: true, After: pause}, &c.decision)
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
