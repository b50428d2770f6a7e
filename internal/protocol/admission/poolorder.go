package admission

import "slices"

// One connection's baskets that take from a pool send their commits in order, without waiting for them to be saved. The pool's
// leader runs them as they come, so the earlier gets the last units.
//
// A basket waits for its turn with its marks, and an earlier one may need those, if only through a rival. So it waits only for
// baskets that are getting on. Behind one that has not started, or is held up, it lets its marks go and starts again.

// progress is how far a basket has got with its decision.
type progress uint8

const (
	stalled progress = iota
	running
	sent
)

// Verdict is what a basket must do about its commit.
type Verdict uint8

const (
	Send Verdict = iota
	// Wait until it is woken, and ask again.
	Wait
	// Restart means that it must end unapplied, and be postponed.
	Restart
)

// earlierTake returns the nearest basket that takes from one of its pools and has got only so far, or nil.
func (p *Place) earlierTake(at progress) *Place {
	for i := range p.stretches {
		earlier, own := p.stretches[i].split(p)
		for k := range own {
			for j := len(earlier) - 1; j >= 0 && own[k].role == takes && p.HasPlenty != nil && !p.HasPlenty(); j-- {
				if e := &earlier[j]; e.key == own[k].key && e.role == takes && e.place.progress == at {
					return e.place
				}
			}
		}
	}
	return nil
}

// AskToCommit comes before a basket sends its commit.
func (p *Place) AskToCommit() Verdict {
	if p.earlierTake(stalled) != nil {
		return Restart
	}
	if ahead := p.earlierTake(running); ahead != nil {
		ahead.followers = append(ahead.followers, p)
		return Wait
	}
	return Send
}

// Run follows a Start that lets a basket mark, Sent follows its decision, and Stall says that it has been held up.
func (p *Place) Run() Wakes   { return p.reach(running) }
func (p *Place) Sent() Wakes  { return p.reach(sent) }
func (p *Place) Stall() Wakes { return p.reach(stalled) }

func (p *Place) reach(to progress) (wakes Wakes) {
	if p.progress != to {
		p.progress, wakes, p.followers = to, p.followers, nil
	}
	slices.SortFunc(wakes, inOrder)
	return wakes
}
