package gateway

import (
	"sync"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/kv"
)

func TestACommandThatMeetsAMarkComesAgainUnderOneNumber(t *testing.T) {
	t.Parallel()
	l := listenAnywhere(t)
	var mu sync.Mutex
	tries := map[uint32]int{}
	c := call(t, gatewayTo(t, choosy{newTestNode(l), kv.Undecided, func(r *kv.Request) bool {
		mu.Lock()
		defer mu.Unlock()
		tries[r.Pass.Place]++
		return r.Pass.Place == 0 || tries[r.Pass.Place] != 3
	}}, l))
	c.script("SET a 1 => OK")
	c.script("GET a => 1")
	c.script("INCR a => 2")
}
