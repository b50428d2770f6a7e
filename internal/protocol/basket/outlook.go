package basket

// Intent is what a round of steps that write is for.
type Intent uint8

const (
	// Marking takes the keys, and a pool's units, away from others for a while.
	Marking Intent = iota + 1
	// Committing makes the request apply, and Refusing saves its refusal.
	Committing
	Refusing
)

// Outlook is what a Coordinator means to do next, and why. Its sender may delay the steps that it Holds, or end all of them
// as NotApplied. The request then ends as NotApplied too.
type Outlook struct {
	// Intent is zero unless some of the steps write.
	Intent Intent
	// Failed is the clause of a refusal, from 1. Error is that clause's, unless it has simply failed.
	Failed int
	Error  string
	// Takes has those that a slot has tried.
	Takes []TriedTake
	// NeedClaims has the slots whose Results say NeedsClaims, and EndClaims those that say EndsClaim.
	NeedClaims, EndClaims []int
	// Reopens is set if the steps begin a further attempt, or wait for another request. No earlier marks or decision then stand.
	Reopens bool
	// HeldUp is set once the request has had to wait for another.
	HeldUp bool
}

// TriedTake is how a TAKE clause, which counts from 1, has last fared. Left is as in a Result.
type TriedTake struct {
	Clause int
	Left   int64
}

// TooFew stands for what is left after a take for which there was not enough.
const TooFew = -1

// Holds reports whether a step is one of those that the Outlook is of.
func (o *Outlook) Holds(s *Step) bool { return o.Intent != 0 && s.Writes && !s.Tidies }

// Outlook is for the steps that the Coordinator has just returned. It lasts until those have ended.
func (c *Coordinator) Outlook() (o Outlook) {
	o.HeldUp = c.setbacks > 0
	var write *Step
	for i := range c.steps {
		s := &c.steps[i]
		if o.Reopens = o.Reopens || s.Command == OpenCommand && c.attempts > 1 || s.Waits; s.Writes && !s.Tidies {
			write = s
		}
	}
	switch {
	case write == nil || c.doubted:
		return o // A decision that may have applied must be sent again.
	case !write.Decides:
		o.Intent = Marking
	case c.result.Applied():
		o.Intent = Committing
	default:
		o.Intent, o.Failed, o.Error = Refusing, c.result.Failed, c.result.Error
	}
	o.Takes, o.NeedClaims = c.usual.takes[:0], c.usual.needClaims[:0]
	for i := range c.parts {
		left := c.parts[i].vote.Left
		if c.parts[i].vote.NeedsClaims {
			o.NeedClaims = append(o.NeedClaims, c.parts[i].Slot)
		}
		if c.parts[i].vote.EndsClaim {
			o.EndClaims = append(o.EndClaims, c.parts[i].Slot)
		}
		for _, clause := range c.parts[i].clauses {
			if len(left) > 0 && c.request.Clauses[clause].Verb == Take {
				o.Takes, left = append(o.Takes, TriedTake{clause + 1, left[0]}), left[1:]
			}
		}
	}
	return o
}
