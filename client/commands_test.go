package client

import (
	"strconv"
	"testing"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/redis/command"
)

// The client keeps its own list of commands, so as not to bring the server's packages into other programs.
func TestDoKnowsEveryCommand(t *testing.T) {
	for _, spec := range command.All {
		if spec.Keys.First == 0 {
			continue
		}
		var c Call
		c.Do(spec.Name, "1", "2", "3")
		if c.write != spec.Writes || c.slot != slot.Of(strconv.Itoa(spec.Keys.First)) {
			t.Errorf("%s: the client has the wrong first key, or is wrong about whether it writes", spec.Name)
		}
	}
}
