package client

import (
	"time"

	"github.com/brightgate/tutti/internal/protocol/basket"
)

// StageNames lists the parts of a Span's time. It waits for room in the client's window; for its ticket and its checks; for other
// requests that have its keys; and then for its prepares, its positions and its decision.
var StageNames = [...]string{"window", "check", "contest", "prepare", "position", "decide"}

const (
	inWindow = iota
	checking
	contesting
	preparing
	positioning
	deciding
)

func stageOf(command string) (stage int, holdsCallUp bool) {
	switch command {
	case basket.OpenCommand, basket.CheckCommand, basket.LookCommand:
		return checking, true
	case basket.PrepareCommand:
		return preparing, true
	case basket.PositionCommand:
		return positioning, true
	}
	return deciding, command == basket.DecideCommand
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
	stage, holdsCallUp := stageOf(step.Command)
	if !holdsCallUp {
		return
	}
	s.countTo(sent, inWindow)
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
