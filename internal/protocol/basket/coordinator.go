package basket

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/base/slot"
)

// A Step is a command that a Coordinator wants sent to the leader of a slot. One that Writes may be sent again only
// if it is certain not to have applied.
type Step struct {
	Slot int
	// Args begins with the Command.
	Command string
	Args    [][]byte
	Writes  bool
	// Bytes is about how much it has to write or read.
	Bytes int
	// After is how long to wait first.
	After time.Duration
	// Waits is set if its leader should keep it for as long as others are in its way, up to LongestWait.
	Waits bool
	// Decides is set for the one step by which the request takes effect.
	Decides bool
	// Tidies is set if it only does what the cluster would do later. Such a step may be sent after the timeout.
	Tidies bool

	part int
	// neighbours counts the parts after that one which an apply is for too.
	neighbours int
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

// Reply is how a step has ended. Body is the string that it was Answered with.
type Reply struct {
	Fate Fate
	Body []byte
}

// Coordinator takes one request through its slots, by the steps in docs/protocol.md:
//
//  1. It gets a ticket from the home, or else the reply that is saved there.
//  2. Each slot checks its clauses, and marks their keys. In the home's ensemble it may only lock them.
//  3. It reads the positions of those ensembles that have subscribers.
//  4. The home stores the commit, the reply and the locked keys. The outcome is then known.
//  5. Each other slot applies its part, and then the home forgets the commit and the slots their remnants.
//
// It may stop at any point, since the cluster settles whatever it leaves. Its calls must not overlap.
type Coordinator struct {
	request *Request
	closes  bool
	timeout time.Duration
	// parts is in the order of their slots.
	parts []part
	// decision has the present attempt and its ticket, and gets the rest when that is decided.
	decision Decision
	opening
	lateness
	// pools is nil unless the sender knows of shared ones in the slot of the part that could be late.
	pools *slotOfPools
	// numbered is the Number of the last prepare.
	numbered uint64
	// credit is that of the prepares under way.
	credit int

	// awaited counts the steps of the round under way, and stopped is set if one of them was not applied.
	awaited int
	stopped bool
	waiting
	// doubted is set if a decide may have applied unseen.
	doubted bool
	// looks counts the rounds of a request that only reads, and changed is set if the last cannot be its answer.
	looks   int
	changed bool

	known  bool
	fate   Fate
	result Result

	now time.Duration
	outgoing
	// usual spares most requests any other memory.
	usual struct {
		parts     [usualParts]part
		order     [usualClauses / 2]int
		committed [usualParts]CommittedPart
		versions  [usualClauses / 4]uint64
	}
}

const usualParts = 6

type part struct {
	CommittedPart
	// clauses are the request's, by index. Its vote is on those that were last sent.
	clauses, sent []int
	bytes         int
	// copied is the most that its marks have held.
	copied int
	// verbs has a bit for each Verb among them.
	verbs uint16
	// tried is set if it is in the latest round, and marked if it has marks or locks there.
	tried, marked bool
	// underTicket is set if the request's key has been locked since before its last check ran. Only then can a refusal be
	// saved as if at the instant of that check.
	underTicket bool
	// late is set if the deciding write is to run its clauses.
	late bool
	vote Vote
	standing
}

// NewCoordinator returns one that gives up after the timeout. The seed must be secret, and random.
func NewCoordinator(r *Request, seed [16]byte, timeout time.Duration) *Coordinator {
	c := new(Coordinator)
	c.Reset(r, seed, timeout)
	return c
}

// Reset is NewCoordinator for one that is zero, or has been cleared. It must not be copied afterwards.
func (c *Coordinator) Reset(r *Request, seed [16]byte, timeout time.Duration) {
	c.request, c.closes, c.timeout = r, r.Closes() && !r.OnlyRefusal, timeout
	c.decision.ID, c.decision.Home = seed, slot.Of(r.Key)
	if r.Keep > 0 {
		c.decision.Saving, c.decision.Caller = Saving{r.Fingerprint(), r.Keep, r.LastLoss}, r.Caller
	}
	c.divide()
	c.chooseLate()
}

// Clear lets go of all that it refers to. Its Outcome must no longer be used.
func (c *Coordinator) Clear() { *c = Coordinator{} }

// divide makes the parts.
func (c *Coordinator) divide() {
	clauses := c.request.Clauses
	slots := make([]int, 0, usualClauses)
	order := c.usual.order[:0]
	for i, s, tagged := 0, 0, []byte(nil); i < len(clauses); i++ {
		if key := clauses[i].Key; len(tagged) == 0 || !bytes.HasPrefix(key, tagged) {
			s, tagged = slot.OfTagged(key)
		}
		slots, order = append(slots, s), append(order, i)
	}
	slices.SortStableFunc(order, func(a, b int) int { return slots[a] - slots[b] })
	c.parts = c.usual.parts[:0]
	for from, to := 0, 0; from < len(order) && (len(c.parts) <= MaxSlots || c.OnlyReads()); from = to {
		c.parts = slices.Grow(c.parts, 1)[:len(c.parts)+1]
		p := &c.parts[len(c.parts)-1]
		for p.Slot = slots[order[from]]; to < len(order) && slots[order[to]] == p.Slot; to++ {
			const perClause = 64
			clause := &clauses[order[to]]
			p.verbs |= 1 << clause.Verb
			p.bytes += perClause + len(clause.Key) + len(clause.Value)
		}
		p.clauses = order[from:to:to]
	}
}

// Outcome returns the request's, once that is known. There may still be steps then.
func (c *Coordinator) Outcome() (_ Result, _ Fate, known bool) { return c.result, c.fate, c.known }

// IsKnown reports whether it is.
func (c *Coordinator) IsKnown() bool { return c.known }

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
	case c.OnlyReads():
		c.look(0)
	case len(c.parts) > MaxSlots:
		c.end(Answered, Result{Error: errManySlots.Error()})
	default:
		c.open()
	}
	return c.steps
}

// Handle takes in how a step has ended, so long after the start, and returns the steps that follow.
func (c *Coordinator) Handle(s Step, reply Reply, now time.Duration) []Step {
	c.now, c.steps = now, c.steps[len(c.steps):]
	if s.Command == LookCommand {
		reply.Body = bytes.Clone(reply.Body) // Its values and stamps are kept.
	}
	r := codec.NewReader(reply.Body)
	if s.Command == RenewCommand {
		c.renewed(r.Bool())
	}
	if s.Command == RenewCommand || s.Command == KeepCommand {
		return nil
	}
	if c.moves = reply.Fate == Answered; c.moves {
		c.idle = 0
	}
	fate := func() Fate {
		if reply.Fate == Answered && r.Finish() != nil {
			return Unknown
		}
		return reply.Fate
	}
	switch s.Command {
	case OpenCommand:
		ruling, vote := ReadRuling(&r), Vote{}
		if s.part >= 0 {
			vote = readVote(&r)
		}
		c.opened(s, fate(), ruling, vote)
	case CheckCommand:
		vote := readVote(&r)
		c.checked(s.part, fate(), vote)
	case PrepareCommand:
		vote := readVote(&r)
		c.prepared(s.part, fate(), vote)
	case PositionCommand:
		position := r.Uint()
		c.positioned(s.part, fate(), position)
	case DecideCommand:
		ruling := ReadRuling(&r)
		c.decided(fate(), ruling)
	case ApplyCommand:
		done, left := r.Bool(), r.UintUpTo(s.neighbours)
		c.applied(s, fate() == Answered && done, left)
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
	c.closeTicket()
}

// Supersedes reports whether the ruling is the request's outcome, whatever its parts say.
func (r *Ruling) Supersedes() bool { return r.Standing == Superseded || r.Standing == Outdated }

// endAs is for a ruling that Supersedes.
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

func (c *Coordinator) nameOf(i int) Part { return Part{c.attempt(), c.parts[i].PartID} }

// poll sends a part's clauses, as one step of the round.
func (c *Coordinator) poll(s Step) {
	p := &c.parts[s.part]
	c.awaited++
	queuing := c.queuing
	if s.Waits {
		queuing = Stay
	}
	// A prepare that is never sent leaves its place as it was.
	p.queued, c.askedAt, s.Bytes = queuing == Stay || p.queued && s.Writes, c.now+s.After, p.bytes
	b := Ballot{Part: c.nameOf(s.part), Terms: c.request.Terms, Age: c.askedAt, Waited: c.request.Waited, Queuing: queuing, Rank: c.rank}
	if s.Waits {
		b.Wait = c.nextWait()
	}
	if s.Command == PrepareCommand {
		if b.Slots, b.Credit = make([]uint64, 0, usualParts), c.credit; c.request.Keep > 0 {
			b.RequestKey = c.request.Key
		}
		for i := range c.parts {
			if !c.parts[i].late {
				b.Slots = append(b.Slots, uint64(c.parts[i].Slot))
			}
		}
		if b.HasLate = c.late != nil; c.holdsReply(p) {
			b.Saving = c.decision.Saving
		}
	}
	b.Room = p.vote.Size + max(c.request.Room-c.Needs(), 0)/len(c.parts)
	if p.sent = p.clauses; s.Command == CheckCommand {
		p.sent = c.clausesToCheck(p)
	}
	c.sendPart(s, b.Append(c.bytes), p.sent...)
}

// prepare starts a round with those of some parts that have no marks. The attempt must have its ticket.
func (c *Coordinator) prepare(from, to int, after time.Duration) {
	if c.now+after >= c.timeout || c.request.OnlyRefusal {
		c.giveUp()
		return
	}
	for i := range c.parts {
		p := &c.parts[i]
		if p.tried = from <= i && i < to && p.lacksMarks(); p.tried {
			c.numbered++
			p.Number, p.preparing = c.numbered, true
			c.poll(Step{Command: PrepareCommand, part: i, Writes: true, After: after})
		}
	}
}

func (c *Coordinator) prepared(i int, fate Fate, vote Vote) {
	if fate != Answered {
		vote = Vote{Busy: true}
	}
	p := &c.parts[i]
	p.copied, p.marked = max(p.copied, vote.Copied), !vote.Busy && vote.Applied()
	if c.hear(p, fate, vote); fate == Unknown {
		c.release(i)
	}
	if !c.endsRound(fate != NotApplied) {
		return
	}
	credit, spare := c.credit, c.spare()
	c.credit = 0
	switch refusal := c.refusal(); {
	case !refusal.Applied():
		c.releaseAll()
		c.decide(refusal)
	case c.stopped && c.late != nil:
		c.stop()
	case c.stopped && credit == 0 && spare > 0:
		// The cluster may be full, and this a payment whose hold has reserved room for it in another slot.
		c.stopped, c.credit = false, spare
		c.prepare(0, len(c.parts), 0)
	case c.stopped && credit == 0 && c.request.Conditional && c.anyPart(func(p *part) bool { return p.isHeldUp() && !p.unanswered }):
		// The part that is held up may be the one with that room.
		c.stopped = false
		c.spoiled++
		c.waitToPrepare()
	case c.stopped || spare < 0:
		c.giveUp()
	case c.isHeldUp():
		c.spoiled++
		c.waitToPrepare()
	case c.anyPart((*part).lacksMarks):
		c.prepare(0, len(c.parts), 0)
	default:
		c.readPositions()
	}
}

func (p *part) lacksMarks() bool { return !p.marked && !p.late }

// spare sums up that of the parts that have marks.
func (c *Coordinator) spare() (bytes int) {
	for i := range c.parts {
		if c.parts[i].marked {
			bytes += int(c.parts[i].vote.Spare)
		}
	}
	return bytes
}

// refusal returns that of the first clause that is known to fail. Only once every part has its marks is it known whether the request is conditional.
func (c *Coordinator) refusal() (first Result) {
	blind := !c.anyPart((*part).lacksMarks) && !c.isConditional()
	for i := range c.parts {
		p := &c.parts[i]
		result := &p.vote.Result
		if blind {
			result = &p.vote.IfBlind
		}
		if (p.tried || blind) && !result.Applied() {
			failed := 1 + p.sent[min(max(result.Failed, 1), len(p.sent))-1]
			if first.Applied() || failed < first.Failed {
				first = Result{Failed: failed, Error: result.Error}
			}
		}
	}
	return first
}

// gather puts the votes together in the order of the clauses.
func (c *Coordinator) gather() (all Result) {
	owners := slices.Grow(make([]*part, 0, usualClauses), len(c.request.Clauses))[:len(c.request.Clauses)]
	for i := range c.parts {
		for _, clause := range c.parts[i].clauses {
			owners[clause] = &c.parts[i]
		}
	}
	all.Versions = c.usual.versions[:0]
	for i, p := range owners {
		verb, vote := c.request.Clauses[i].Verb, &p.vote
		if p.late && verb == Delete {
			all.Versions = append(all.Versions, 0)
		} else if p.late && verb.Writes() {
			all.Versions = append(all.Versions, DecidingWrite)
		} else if verb.Writes() && len(vote.Versions) > 0 {
			version := vote.Versions[0]
			if version != 0 && verb != Increment {
				version = max(version, p.Position)
				if vote.Locked {
					version = DecidingWrite
				}
			}
			all.Versions, vote.Versions = append(all.Versions, version), vote.Versions[1:]
		}
		if verb.Finds() && len(vote.Found) > 0 {
			all.Found, vote.Found = append(all.Found, vote.Found[0]), vote.Found[1:]
		}
	}
	return all
}

// release may be called only for a part that no commit lists, or ever will.
func (c *Coordinator) release(i int) {
	c.parts[i].marked = false
	c.tellPart(Step{Command: ReleaseCommand, part: i, Writes: true, Bytes: c.parts[i].bytes})
}

func (c *Coordinator) releaseMarks() {
	for i := range c.parts {
		if c.parts[i].marked {
			c.release(i)
		}
	}
}

func (c *Coordinator) releaseAll() {
	c.releaseMarks()
	c.leavePlaces()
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
	case c.doubted:
		c.end(Unknown, Result{})
	case copied > usualCopies && c.now > c.timeout/2:
		c.end(Answered, Result{Error: errManyCopies.Error()})
	default:
		c.end(NotApplied, Result{})
	}
}
