package sim

import (
	"fmt"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/kv"
)

func TestAFullClusterTakesCancelsButIsNotFilledByThem(t *testing.T) {
	t.Parallel()
	p := calm(4, 1)
	p.memoryLimit = 2 << 20
	onStageWith(t, p, 3, func(s *story, cast []*node) {
		s.exchange("SET {b}seat held PX 3600000")
		keys := 0
		for ; s.exchange(fmt.Sprintf("SET {b}s%d %0900[1]d", keys)).outcome != kv.Full; keys++ {
		}
		for n := 0; s.exchange(fmt.Sprintf("CAS.DO {b}lost%0900d KEEP 3600000 IFEQ {b}seat free", n)).outcome == kv.Done; n++ {
		}
		full, cancels := cast[0].core.Stats().KeyBytes, 0
		for ; s.exchange(fmt.Sprintf("CAS.CANCEL {b}r%d KEEP 3600000", cancels)).outcome == kv.Done; cancels++ {
			s.require(cast[0].core.Stats().KeyBytes < full+p.memoryLimit/6, "cancels fill the cluster")
		}
		s.require(cancels > 1000, "only %d requests can be cancelled", cancels)
		s.require(s.hear(s.utter(kv.Pass{Client: 2}, wordsOf("CAS.CANCEL {b}other"))).outcome == kv.Done, "another client cannot cancel")
		s.require(s.applies(true, "confirm", "IFEQ {b}seat held SET {b}seat sold"), "a hold cannot be confirmed")
		for n := range keys {
			s.exchange(fmt.Sprint("DEL {b}s", n))
		}
	})
}

func TestConfirmsLeaveRoomForCancelsOnAFullCluster(t *testing.T) {
	t.Parallel()
	p := calm(4, 1)
	p.memoryLimit = 2 << 20
	onStageWith(t, p, 3, func(s *story, cast []*node) {
		cancels := func(request string) bool {
			return s.exchange("CAS.CANCEL {b}"+request+" KEEP 3600000").outcome == kv.Done
		}
		s.require(cancels("early"), "an empty cluster takes no cancel")
		holds := 0
		for ; s.exchange(fmt.Sprintf("SET {b}s%d held PX 3600000", holds)).outcome != kv.Full; holds++ {
		}
		full := cast[0].core.Stats().KeyBytes
		for n := range holds {
			s.require(s.applies(false, fmt.Sprintf("%036d", n), fmt.Sprintf("SET {b}s%d sold", n)), "hold %d of %d cannot end", n, holds)
		}
		taken := 0
		for ; cancels(fmt.Sprint("r", taken)); taken++ {
			s.require(cast[0].core.Stats().KeyBytes < full+p.memoryLimit/6, "cancels fill the cluster")
		}
		s.require(taken > 300, "after %d confirms, only %d requests can be cancelled", holds, taken)
		before := cast[0].core.Stats().KeyBytes
		s.require(cancels("early") && cancels("r0"), "a cancel that stands cannot be repeated")
		s.require(cast[0].core.Stats().KeyBytes == before, "a repeat takes room")
		for n := range holds {
			s.refund(fmt.Sprint("{b}s", n))
		}
	})
}
