package node

import (
	"testing"

	"github.com/brightgate/tutti/internal/base/mono"
)

func TestTheOscillatorGoesOnFromOneProcessToTheNext(t *testing.T) {
	before := oscillator()
	_, awake := newClock().Awake()
	if after := oscillator(); awake < before-mono.Trail || awake > after {
		t.Errorf("a new clock shows %v, while the machine's goes from %v to %v", awake, before, after)
	}
	if first, second := oscillatorName(), oscillatorName(); first == 0 || first != second {
		t.Errorf("the oscillator is named %x, and then %x", first, second)
	}
}
