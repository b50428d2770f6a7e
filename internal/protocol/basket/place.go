package basket

import (
	"cmp"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/base/slot"
)

// An ensemble knows only that a request takes effect between the writes that mark and settle its keys. That is too little
// to put overlapping requests in order for subscribers. So if any of the keys is watched, its vote asks to be told when all the
// slots have their marks. The write which notes that is the request's place in the ensemble's history, and gives the keys their version.

// PlaceCommand, with a key and a Part, replies with a Placing.
const PlaceCommand = "tutti.place"

// AskForPlace is for the vote of a prepare that has marked its keys. Such a vote has no other use for its Stamps.
func (v *Vote) AskForPlace(syncTime time.Duration) {
	v.Stamps = codec.AppendUint(nil, uint64(syncTime))
}

func (v *Vote) asksForPlace() bool { return len(v.Stamps) > 0 }

// Placing says which parts a write has placed.
type Placing struct {
	Version uint64
	Numbers []uint64
}

// Append encodes p.
func (p *Placing) Append(b []byte) []byte {
	return appendNumbers(codec.AppendUint(b, p.Version), p.Numbers)
}

func readPlacing(r *codec.Reader) Placing { return Placing{r.Uint(), readNumbers(r)} }

// reserveToPlace is the command of a Step that reserves the request's key for that purpose. It is sent as a prepare.
const reserveToPlace = "reserve"

// place follows once every part has its marks. A request that saves its reply marks its own key too, or somebody could
// find that absent after the request's place.
func (c *Coordinator) place() {
	switch {
	case !slices.ContainsFunc(c.parts, func(p part) bool { return p.vote.asksForPlace() }), c.decision.Keep > 0 && !c.homeReserves:
		c.decide(c.gather())
	case c.decision.Keep == 0 && c.hasTimeFor(2, 1):
		c.placeAll()
	case c.decision.Keep > 0 && c.hasTimeFor(3, 1):
		c.sendReservation(Step{command: PrepareCommand}, []byte("DEL"), c.request.Key)
		c.steps[len(c.steps)-1].command = reserveToPlace
	default:
		c.decide(c.gather())
	}
}

// hasTimeFor reports whether the request has time for some commits and one to spare, going by those that are done.
// If not, it goes unplaced, so that subscribers wait and no write fails for their sake.
// A key that it needs must last as long too.
func (c *Coordinator) hasTimeFor(commits, done time.Duration) bool {
	limit, syncTime := c.timeout, time.Duration(0)
	needsKey := func(i int) bool {
		clause := &c.request.Clauses[i]
		return clause.Verb == IfEqual || clause.Verb == Expire || clause.Verb == Persist || clause.Verb == IfVersion && clause.Number != 0
	}
	for i := range c.parts {
		p := &c.parts[i]
		stamps := codec.NewReader(p.vote.Stamps)
		syncTime = max(syncTime, time.Duration(stamps.Uint()))
		if p.vote.Lasts > 0 && p.vote.Lasts < limit.Microseconds() && slices.ContainsFunc(p.clauses, needsKey) {
			limit = time.Duration(p.vote.Lasts) * time.Microsecond
		}
	}
	// The prepares may have found the disks idle, but a commit can take two syncs.
	took := (c.now - c.askedAt) / done
	return c.now+(commits+1)*max(took, 2*min(took, cmp.Or(syncTime, took))) < limit
}

func (c *Coordinator) reservedToPlace(fate Fate, vote Vote) {
	switch c.refusing.reserved = fate == Unknown || fate == Answered && !vote.Busy && vote.Applied(); {
	case fate == Unknown:
		c.startOver()
	case c.refusing.reserved && c.hasTimeFor(2, 2):
		c.placeAll()
	default:
		c.decide(c.gather())
	}
}

// placeAll sends one step to each ensemble that has asked.
func (c *Coordinator) placeAll() {
	c.decision.Places = nil
	for i := range c.parts {
		c.decision.Places = append(c.decision.Places, c.parts[i].PartID)
	}
	last := -1
	for i := range c.parts {
		if ensemble := slot.Ensemble(c.parts[i].Slot, c.request.Ensembles); c.parts[i].vote.asksForPlace() && ensemble != last {
			last = ensemble
			c.awaited++
			c.sendPlace(&c.parts[i])
		}
	}
}

func (c *Coordinator) sendPlace(p *part) {
	about := Part{Attempt: c.decision.Attempt, PartID: p.PartID, With: c.neighbours(p)}
	args := [][]byte{[]byte(PlaceCommand), c.request.Clauses[p.clauses[0]].Key, about.Append(nil)}
	c.steps = append(c.steps, Step{command: PlaceCommand, Slot: p.Slot, Args: args, Writes: true, Bytes: p.bytes})
}

// Places reports whether the step serves to place its request. Others are waiting for the keys by then.
func (s *Step) Places() bool { return s.command == PlaceCommand || s.command == reserveToPlace }

// placed does without a step that was not applied, which only makes subscribers wait longer. But one whose fate is
// unknown could still arrive after the decision, so the attempt must not commit.
func (c *Coordinator) placed(fate Fate, placing Placing) {
	for i := range c.parts {
		if p := &c.parts[i]; fate == Answered && slices.Contains(placing.Numbers, p.Number) {
			for j, version := range p.vote.Versions {
				if version != 0 {
					p.vote.Versions[j] = placing.Version
				}
			}
		}
	}
	switch {
	case !c.endsRound(fate != Unknown):
	case !c.stopped:
		c.decide(c.gather())
	default:
		c.stopped = false
		c.startOver()
	}
}
