package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/kv"
)

func TestReadsOfACapacityDoNotWaitForTakes(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, _ []*node) {
		s.exchange("POOL.SET {a} 9")
		s.exchange("POOL.TAKE {b} {b}first 1 OF 9 PX 60000")
		_, finish := s.coordinate("CAS.DO d TAKE {a} {a}c 1 TAKE {b} {b}c 1", stepsToPrepare+2) // It checks both slots first.
		s.require(s.leader(0).peer(0).Keys.HasParts(), "the story needs a mark")
		for _, read := range []string{"GET {b}", "MGET {b} {b}", "EXISTS {b}", "STRLEN {b}", "TYPE {b}"} {
			s.require(s.exchange(read).outcome == kv.Done, "%s waits for a take", read)
		}
		s.require(s.exchange("CAS.GET {b}").outcome == kv.Undecided, "a version is shown that a take may have changed")
		c, look := s.coordinate("MGET {a} {b}", 2)
		s.exchange("POOL.TAKE {a} {a}d 1")
		s.exchange("POOL.TAKE {b} {b}d 1")
		look(2)
		result, _, known := c.Outcome()
		s.require(known && len(result.Found) == 2, "two looks do not agree")
		s.require(fmt.Sprintf("%s %s", result.Found[0].Value, result.Found[1].Value) == "9 9", "the read finds %v", result.Found)
		finish(stepsInAll)
	})
}

func TestAReadAcrossSlotsNoticesAPoolThatHasChangedAndChangedBack(t *testing.T) {
	t.Parallel()
	for _, lines := range []string{
		"POOL.SET {b} 9, look, POOL.SET {b} 8, POOL.SET {b} 9",
		"POOL.SET {b} 9, look, POOL.SET {b} 8, POOL.SET {b} 9, fail over",
		"POOL.SET {b} 9, look, DEL {b}, POOL.SET {b} 9",
		"POOL.TAKE {b} {b}1 1 OF 9 PX 100, look, wait, GET {b}, POOL.TAKE {b} {b}2 1 OF 9",
		"POOL.TAKE {b} {b}1 1 OF 9 PX 100, look, mark, wait, GET {b}1, POOL.TAKE {b} {b}2 1 OF 9",
	} {
		onStage(t, 3, 3, func(s *story, cast []*node) {
			c, look := s.coordinate("MGET {b} {b}", 0)
			for line := range strings.SplitSeq(lines, ", ") {
				switch line {
				case "look":
					look(1)
				case "wait":
					s.pass(110 * time.Millisecond)
				case "mark":
					s.coordinate("CAS.DO d TAKE {b} {b}3 1", stepsToPrepare)
					s.require(s.leader(0).peer(0).Keys.HasParts(), "the story needs a mark")
				case "fail over":
					cast[0].crash()
					s.successor(cast[0])
					defer cast[0].boot()
				default:
					s.exchange(line)
				}
			}
			look(1)
			_, _, known := c.Outcome()
			s.require(!known, "two looks agree after %s", lines)
			look(1)
			result, _, _ := c.Outcome()
			s.require(len(result.Found) == 2, "a third look does not end the read after %s", lines)
		})
	}
}
