package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/kv"
)

// repeatAll sends each command again as soon as it is answered, which must be within a gateway's patience.
func repeatAll(t *testing.T, syncTime time.Duration, lines []string) {
	p := calm(4, 1)
	p.syncTime = syncTime
	onStageWith(t, p, 3, func(s *story, _ []*node) {
		c, open := &caller{w: s.world}, true
		var repeat func(line string)
		repeat = func(line string) {
			c.do(strings.Fields(line), 1400*time.Millisecond, func(_ any, err error) {
				if s.require(err == nil, "with syncs of %v, %s gives %v", syncTime, line, err); open {
					repeat(line)
				}
			})
		}
		for _, line := range lines {
			repeat(line)
		}
		s.pass(4 * time.Second)
		open = false
		s.await("all are answered", func() bool { return c.underWay == 0 })
	})
}

// Each of four keys is wanted by requests that need no other and never let up, so the four are never free together.
func TestNoRequestStarvesAtKeysThatAreAlwaysWanted(t *testing.T) {
	t.Parallel()
	var crowd []string
	for i := range 12 {
		crowd = append(crowd, fmt.Sprintf("MSET %c x own%d x", "abcd"[i%4], i))
	}
	repeatAll(t, 15*time.Millisecond, append(crowd, "MSET a y b y c y d y", "MGET a b c d"))
	repeatAll(t, time.Millisecond, append(crowd, "SET a y", "APPEND b y", "SET c y", "APPEND d y"))
}

func TestAPlainWriteGetsInBetweenTwoTurns(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, _ []*node) {
		_, first := s.coordinate("MSET a x b x", stepsToDecide)
		_, next := s.coordinate("MSET b y", stepsToPrepare)
		outcome := kv.Done
		(&caller{w: s.world}).send(&commandOp{call: callOf(wordsOf("SET b z"))}, s.now+time.Second, func(o kv.Outcome) { outcome = o })
		s.await("the write has met the mark", func() bool { return outcome == kv.Undecided })
		first(stepsInAll)
		next(1)
		s.require(s.exchange("SET b z").outcome == kv.Done, "the key has gone straight to the next request")
		s.pass(2 * time.Millisecond)
		next(stepsInAll)
		s.require(s.exchange("GET b").reply == "$1\r\ny\r\n", "the next request has not had its turn")
	})
}

func TestAReadOfManyBusySlotsDoesNotWaitForThemOneByOne(t *testing.T) {
	t.Parallel()
	lines := []string{"MGET"}
	for i := range 30 {
		lines[0] += fmt.Sprint(" a", i)
		lines = append(lines, fmt.Sprintf("MSET a%d x b%[1]d x", i))
	}
	repeatAll(t, 15*time.Millisecond, lines)
}
