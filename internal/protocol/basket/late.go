package basket

import (
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/base/codec"
)

// A marked take or release leaves its pool undecided, and nobody can be told "too few" meanwhile. So the part that has a busy
// pool is late: it is never prepared, and the write that stores the decision runs its clauses, as a request in one slot would.
//
// That part's slot must then be the home. If the request's key is in another, the reply is away. That key is locked by a ticket
// of its own slot, where a refusal is saved as usual. To commit, it is marked like any other, and its apply brings the reply.

// Late is what a home needs to run some clauses in its deciding write. They follow the Decision.
type Late struct {
	// Numbers has theirs in the request, from 1.
	Numbers []uint64
	Terms   Terms
	// AfterDelete is that of the Precedence. The home stores no outcome that it forbids.
	AfterDelete bool
	// RequestKey is for feeds, if the reply is away. The Decision then has no Saving.
	RequestKey []byte
}

func (l *Late) append(b []byte) []byte {
	return codec.AppendBytes(codec.AppendBool(l.Terms.append(appendNumbers(b, l.Numbers)), l.AfterDelete), l.RequestKey)
}

func readLate(r *codec.Reader) Late { return Late{readNumbers(r), readTerms(r), r.Bool(), r.Bytes()} }

// lateness is a Coordinator's part in that.
type lateness struct {
	// late is that part's clauses, or nil. Unwilling is set once a slot of this round has said that it must be prepared after all.
	late            []int
	away, unwilling bool
	// While the reply is away, host and hostTicket are the attempt's at its home, if hosted is set.
	host              Attempt
	hostTicket        Ticket
	askedHost, hosted bool
	// putOff counts the decisions that have been turned down.
	putOff int
}

// mostPutOff is how often that may happen before the part is prepared after all. Only marks get a request its turn at busy keys.
const mostPutOff = 2

const changesClaims = 1<<Delete | 1<<Expire | 1<<Persist | 1<<Resize

// chooseLate picks the part, if any will do. The mark of a reply has paid for only a few versions.
func (c *Coordinator) chooseLate() {
	r := c.request
	if !r.MayBeLate || r.Keep == 0 || len(r.Clauses) > usualClauses {
		return
	}
	var late *part
	for i, best := 0, 0; i < len(c.parts); i++ {
		if p := &c.parts[i]; c.gainOf(p) > best && c.mayBeLate(p) {
			late, best = p, c.gainOf(p)
		}
	}
	if late == nil || len(c.parts) == 1 && late.Slot == c.decision.Home {
		return
	}
	// Where subscribers need positions, a late part is kept for those who would leave a scarce pool undecided.
	const changesAmounts = 1<<Take | 1<<Delete | 1<<Resize
	if c.pools = r.Plenty.poolsOf(late.Slot); c.pools.needPositions() && (c.pools.ample.Load() || late.verbs&changesAmounts == 0) || c.pools.mostRestart() {
		return
	}
	late.late, c.late, c.host.Home, c.away = true, late.clauses, late.Slot, late.Slot != c.decision.Home
	if at, found := slices.BinarySearchFunc(c.parts, c.decision.Home, func(p part, slot int) int { return p.Slot - slot }); !found {
		c.parts = slices.Insert(c.parts, at, part{CommittedPart: CommittedPart{PartID: PartID{Slot: c.decision.Home}}})
	}
}

// gainOf ranks the parts. The words of a confirm or a release do not show which of its keys are claims, so the sender remembers the slots of pools.
func (c *Coordinator) gainOf(p *part) (gain int) {
	switch {
	case slices.ContainsFunc(p.clauses, func(i int) bool { return c.request.Clauses[i].takesFromMany() }):
		c.request.Plenty.noteSlot(p.Slot)
		gain = 4
	case p.verbs&changesClaims != 0 && c.request.Plenty.poolsOf(p.Slot) != nil:
		gain = 2
	}
	if p.Slot == c.decision.Home && (gain > 0 || p.verbs&^(changesClaims|1<<Take) == 0) {
		gain++
	}
	return gain
}

// takesFromMany is false for a fan's limit, and for anything but a take.
func (c *Clause) takesFromMany() bool {
	const few = 16
	return c.Verb == Take && (c.Capacity == NoCapacity || c.Capacity/few > c.Number)
}

// mayBeLate is false for a part on whose vote the reply or the other parts would depend: one with a counter, or with a check that
// may or may not make the request conditional.
func (c *Coordinator) mayBeLate(p *part) bool {
	return p.bytes <= mostWithOpen && p.verbs&(1<<Increment) == 0 && (p.verbs&(1<<IfEqual) == 0 || !c.request.Conditional || c.checksAVersion())
}

// checksAVersion reports whether the request is conditional whatever its keys hold.
func (c *Coordinator) checksAVersion() bool {
	return c.request.Conditional && ChecksWhatItWrites(c.request.Clauses, func([]byte) bool { return false })
}

// isConditional is for a request all of whose other parts have their marks.
func (c *Coordinator) isConditional() bool {
	return c.anyPart(func(p *part) bool { return p.marked && p.vote.Conditional }) || c.late != nil && c.checksAVersion()
}

// prepareAfterAll has the late part prepared like the others. No round may be under way, and no part marked.
func (c *Coordinator) prepareAfterAll() {
	c.parts, c.lateness = slices.DeleteFunc(c.parts, func(p part) bool { return len(p.clauses) == 0 }), lateness{}
	for i := range c.parts {
		c.parts[i].late = false
	}
}

// stop follows a write that was not applied. Where room is short, marks may get what a late part or a reply's mark cannot, unless the request is a hold.
func (c *Coordinator) stop() {
	if c.late == nil || c.now >= c.timeout || NeedAbsence(c.request.Clauses) {
		c.giveUp()
	} else {
		c.beginAgain()
	}
}

// beginAgain starts an attempt that prepares every part.
func (c *Coordinator) beginAgain() {
	c.releaseAll()
	c.prepareAfterAll()
	c.stopped = false
	c.open()
}

// attempt returns the one by which the request would commit.
func (c *Coordinator) attempt() Attempt {
	if c.away {
		return c.host
	}
	return c.decision.Attempt
}

func (c *Coordinator) holdsReply(p *part) bool { return c.away && p.Slot == c.decision.Home }

// openHost asks the late part's slot for a ticket, as one step of the round. That checks the part too, unless its index is negative.
func (c *Coordinator) openHost(i int, after time.Duration) {
	c.awaited, c.askedHost = c.awaited+1, true
	var checked []int
	if i >= 0 {
		c.parts[i].sent, checked = c.late, c.late
	}
	o := Opening{Attempt: Attempt{ID: c.host.ID, Home: c.host.Home}, Terms: c.request.Terms, Late: true}
	c.sendHost(Step{Command: OpenCommand, After: after, part: i}, o.Append(c.bytes), checked)
}

// sendHost sends a step to the late part's slot.
func (c *Coordinator) sendHost(s Step, message []byte, clauses []int) {
	key := c.request.Key
	if s.Slot = c.host.Home; c.away {
		key = c.request.Clauses[c.late[0]].Key
	}
	c.send(s, key, message, clauses)
}

// sendLate sends the decision of a request that commits if its late part does.
func (c *Coordinator) sendLate(s Step) {
	d := c.decision
	d.Late = Late{Numbers: make([]uint64, 0, usualClauses), Terms: Terms{c.isConditional(), c.request.Guards}, AfterDelete: c.request.AfterDelete}
	for _, i := range c.late {
		d.Late.Numbers = append(d.Late.Numbers, uint64(i+1))
	}
	if c.away {
		d.Attempt, d.Ticket, d.Saving, d.Late.RequestKey = c.host, c.hostTicket, Saving{}, c.request.Key
	}
	c.sendHost(s, d.Append(c.bytes), c.late)
}

// declined follows the Ruling of that name. The request's key has been locked since before the clauses ran.
func (c *Coordinator) declined(refusal Result) {
	if c.doubted = false; refusal.Applied() {
		c.giveUp()
		return
	}
	c.releaseAll()
	c.decide(refusal)
}
