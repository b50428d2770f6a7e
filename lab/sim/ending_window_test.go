package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/kv"
)

func TestEndingWindowTrial(t *testing.T) {
	defer func() { kv.EndingWindow = 0 }()
	for _, window := range []time.Duration{0, 250 * ms, time.Second} {
		for _, fault := range []string{"late prepare", "outage", "busy row"} {
			kv.EndingWindow = window.Microseconds()
			tell(t, calm(7, 1), func(s *story) {
				s.settle()
				cast := s.nodesWhere(func(n *node) bool { return n != s.root() })
				s.move(0, cast[:3]...)
				others, read := s.apart(cast), "MGET a b"
				_, goOn := s.coordinate("CAS.DO c SET a x PX 3000 SET b x PX 3000", 4)
				s.pass(100 * ms)
				goOn(2 * stepsInAll)
				for _, n := range others {
					if fault == "outage" {
						n.crash()
						s.after(1500*ms, n.boot)
					}
				}
				for i := 0; i < 30 && fault == "busy row"; i++ {
					s.exchange(fmt.Sprintf("SET {b}%d x PX %d", i, 1000+150*i))
					read += fmt.Sprint(" {b}", i)
				}
				c, split, failed := &caller{w: s.world}, 0, 0
				for s.pass(2500 * ms); c.pass.Connection < 150; c.pass.Connection++ {
					c.do(strings.Fields(read), gatewaysPatience, func(reply any, err error) {
						if values, _ := reply.([]any); err != nil {
							failed++
						} else if values[0] != values[1] {
							split++
						}
					})
					s.pass(20 * ms)
				}
				s.pass(2 * time.Second)
				t.Logf("window %v, %s: %d of 150 reads split, %d failed", window, fault, split, failed)
			})
		}
	}
}
