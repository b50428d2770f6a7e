package resp

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

func TestTheFirstReplyWaitsForOthersOfItsKindOnly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		commands := []*Forwarded{{}, {}, {}, {Writes: true}, {Writes: true, Scripted: true}}
		var finished []int
		for i, f := range commands {
			f.request.Finish = func(kv.Outcome, quorum.NodeID) { finished = append(finished, i) }
		}
		batchReplies(commands)
		for _, f := range commands {
			f.finish()
		}
		if !slices.Equal(finished, []int{1, 2, 0, 3, 4}) {
			t.Errorf("they finished in the order %v", finished)
		}
	})
}
