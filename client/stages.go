package client

import (
	"time"

	"github.com/brightgate/tutti/internal/protocol/basket"
)

// StageNames lists the parts of a Span's time. It waits for room in the client's window; for its ticket and its checks; for other
// requests that have its keys; for its turn among those of its caller; and then for its prepares, its positions and its decision.
var StageNames = [...]string{"window", "check", "contest", "turn", "prepare", "position", "decide"}

const (
	inWindow = iota
	checking
	contesting
	awaitingTurn
	preparing
	positioning
	deciding
)

var stageOfStep = map[string]int{
	basket.OpenCommand: checking, basket.CheckCommand: checking, basket.LookCommand: checking,
	basket.PrepareCommand: preparing, basket.PositionCommand: positioning, basket.DecideCommand: deciding,
}

// Stages adds up where the time of a Span goes, over all its calls. It may be read when none is under way.
type Stages struct {
	// Took is in the order of StageNames, and so is LastSlot, which has the slot whose answer ended each.
	Took     [len(StageNames)]time.Duration
	LastSlot [len(StageNames)]int

	// counted is how much of the present call's time is in Took.
	counted time.Duration
}

// note accounts for the time up to the end of a step. Both times count from the start of the call. A nil Stages ignores it.
func (s *Stages) note(step *basket.Step, sent, ended time.Duration) {
	if s == nil {
		return
	}
	stage, holdsCallUp := stageOfStep[string(step.Args[0])]
	if !holdsCallUp {
		return
	}
	if step.Writes {
		s.countTo(sent, awaitingTurn)
	} else {
		s.countTo(sent, inWindow)
	}
	if step.Waits {
		stage = contesting
	}
	s.countTo(min(sent+step.After, ended), contesting)
	s.countTo(ended, stage)
	s.LastSlot[stage] = step.Slot
}

func (s *Stages) countTo(at time.Duration, stage int) {
	if at > s.counted {
		s.Took[stage] += at - s.counted
		s.counted = at
	}
}
