package memory

import (
	"errors"
	"math"
	"testing"
)

func TestTheTighterOfMachineAndControlGroupCounts(t *testing.T) {
	gives := func(bytes uint64) func() (uint64, error) { return func() (uint64, error) { return bytes, nil } }
	fails := func() (uint64, error) { return 0, errors.New("there is no control group") }
	for _, c := range []struct{ got, want int64 }{
		{least(gives(8<<30), gives(1<<30)), 1 << 30},
		{least(gives(8<<30), gives(64<<30)), 8 << 30},
		{least(gives(8<<30), gives(math.MaxUint64)), 8 << 30},
		{least(gives(8<<30), fails), 8 << 30},
		{least(fails, fails), 0},
	} {
		if c.got != c.want {
			t.Errorf("got %d, want %d", c.got, c.want)
		}
	}
}

func TestNodesShareTheirMachine(t *testing.T) {
	for nodes := 1; nodes <= 100; nodes++ {
		if limit := LimitFor(16<<30, nodes); limit <= 0 || limit*int64(nodes) > 8<<30 {
			t.Errorf("each of %d nodes may have %d MiB of 16 GiB", nodes, limit>>20)
		}
	}
}
