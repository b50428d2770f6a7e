package client

import (
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/basket"
)

func TestStagesCountEachMomentOnce(t *testing.T) {
	var s Stages
	note := func(command string, step basket.Step, sent, ended time.Duration) {
		step.Command = command
		s.note(&step, sent, ended)
	}
	note(basket.OpenCommand, basket.Step{Slot: 1}, 1, 2)
	note(basket.CheckCommand, basket.Step{Slot: 2}, 1, 3)
	note(basket.CheckCommand, basket.Step{Slot: 2, Waits: true}, 3, 5)
	note(basket.PrepareCommand, basket.Step{Slot: 3, Writes: true, After: 1}, 5, 8)
	note(basket.RenewCommand, basket.Step{Slot: 1}, 9, 10)
	note(basket.PrepareCommand, basket.Step{Slot: 4, Writes: true, After: 1}, 5, 10)
	note(basket.PositionCommand, basket.Step{Slot: 5}, 10, 15)
	note(basket.DecideCommand, basket.Step{Slot: 1, Writes: true}, 15, 21)
	if want := [...]time.Duration{1, 2, 3, 4, 5, 6}; s.Took != want || s.LastSlot[preparing] != 4 {
		t.Errorf("got %+v, but want the times %v, and slot 4 as the last to prepare", s, want)
	}
}
