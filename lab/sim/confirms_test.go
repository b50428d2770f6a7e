package sim

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/room"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/lab/knownbug"
)

func TestAFullClusterGivesKeysTimersAcrossSlots(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		s.exchange("SET a sold")
		s.exchange("SET b sold")
		giveRoom(room.Full, cast...)
		defer giveRoom(room.Plenty, cast...)
		s.pass(2 * s.lease)
		c, _ := s.coordinate("CAS.DO r IFEQ a sold PEXPIRE a 99999 SET b sold PX 99999", 2*stepsInAll)
		result, fate, _ := c.Outcome()
		s.require(fate == basket.Answered && result.Applied(), "the timers are refused")
		s.require(cast[0].peer(0).Keys.Reserved() < table.ConfirmBytes, "room has been reserved that there is not")
		s.require(s.exchange("PTTL a").reply != ":-1\r\n" && s.exchange("PTTL b").reply != ":-1\r\n", "a key has no timer")
		s.require(s.exchange("SET a sold IFEQ sold").reply == "+OK\r\n" && s.exchange("SET b sold IFEQ sold").reply == "+OK\r\n", "a timer cannot be taken away")
	})
}

// applies reports whether a basket takes effect. Its request key says whether it spans slots.
func (s *story) applies(spans bool, name, clauses string) bool {
	if !spans {
		u := s.exchange("CAS.DO {b}" + name + " KEEP 3600000 " + clauses)
		return u.outcome == kv.Done && strings.Contains(u.reply, "\r\n:1\r\n")
	}
	c, _ := s.coordinate("CAS.DO {a}"+name+" KEEP 3600000 "+clauses, 2*stepsInAll)
	result, fate, _ := c.Outcome()
	return fate == basket.Answered && result.Applied()
}

// refund deletes a key by its version, and reports whether it is gone.
func (s *story) refund(key string) bool {
	read := strings.TrimSpace(s.exchange("CAS.GET " + key).reply)
	return s.exchange("CAS.DEL "+key+" "+read[strings.LastIndexByte(read, ':')+1:]).reply == ":1\r\n"
}

// spendReserve deletes keys that are no holds until that is refused.
func (s *story) spendReserve(spans bool) {
	for n := 0; ; n++ {
		s.require(s.exchange("SET {b}plain x").outcome == kv.Done && n < 1000, "the replies of deletes have filled the cluster")
		if !s.applies(spans, fmt.Sprintf("%0300d", n), "DEL {b}plain") {
			return
		}
	}
}

func TestEveryHoldOfAFullClusterCanEndThoughItsClientHasSpentTheReserve(t *testing.T) {
	t.Parallel()
	for _, spans := range []bool{false, true} {
		p := calm(4, 1)
		p.memoryLimit = 1 << 20
		onStageWith(t, p, 3, func(s *story, cast []*node) {
			s.spendReserve(spans)
			holds, value := 0, strings.Repeat("h", table.ShortValueBytes)
			for ; s.exchange(fmt.Sprintf("SET {b}s%d %s PX 3600000", holds, value)).outcome != kv.Full; holds++ {
			}
			full := cast[0].core.Stats().KeyBytes
			for n := range holds {
				clause := fmt.Sprintf("SET {b}s%d %s%s", n, value, strings.Repeat("s", table.ConfirmBytes))
				if n%100 == 0 {
					clause = fmt.Sprintf("DEL {b}s%d", n)
				}
				s.require(s.applies(spans, fmt.Sprintf("%036d", n), clause), "hold %d of %d cannot end", n, holds)
			}
			s.require(cast[0].core.Stats().KeyBytes <= full, "the holds' ends have taken the keys from %d bytes to %d", full, cast[0].core.Stats().KeyBytes)
			for n := range holds {
				s.refund(fmt.Sprint("{b}s", n))
			}
		})
	}
}

func TestEveryClaimOfAFullClusterCanBePaidAndLeavesItNoFuller(t *testing.T) {
	t.Parallel()
	for _, spans := range []bool{false, true} {
		p := calm(4, 1)
		p.memoryLimit = 1 << 20
		onStageWith(t, p, 3, func(s *story, cast []*node) {
			s.spendReserve(spans)
			s.exchange("POOL.SET {b}floor 1000000")
			holds := 0
			for ; s.exchange(fmt.Sprintf("POOL.TAKE {b}floor {b}c%d 1 PX 3600000", holds)).outcome != kv.Full; holds++ {
			}
			full := cast[0].core.Stats().KeyBytes
			for n := range holds {
				s.require(s.applies(spans, fmt.Sprintf("%036d", n), fmt.Sprint("PERSIST {b}c", n)), "claim %d of %d cannot be paid", n, holds)
			}
			s.require(cast[0].core.Stats().KeyBytes <= full, "the payments have taken the keys from %d bytes to %d", full, cast[0].core.Stats().KeyBytes)
			for n := range holds {
				s.refund(fmt.Sprint("{b}c", n))
			}
		})
	}
}

func TestAClaimShrinksOnAFullClusterThoughItsPoolHasBeenRaised(t *testing.T) {
	t.Parallel()
	for _, spans := range []bool{false, true} {
		onStage(t, 3, 3, func(s *story, cast []*node) {
			pool := "{b}" + strings.Repeat("p", table.ShortValueBytes)
			s.exchange("POOL.SET " + pool + " 60")
			s.require(s.applies(spans, "sale", "SET {b}order sold TAKE "+pool+" {b}claim 4"), "the sale is refused")
			s.exchange("POOL.SET " + pool + " 10000")
			giveRoom(room.Full, cast...)
			defer giveRoom(room.Plenty, cast...)
			s.pass(s.lease)
			s.require(s.applies(spans, "refund", "IFEQ {b}order sold SET {b}order less RESIZE {b}claim 3"), "the refund is refused")
		})
	}
}

// A claim can shrink once for each unit, so its hold cannot have paid for all those replies.
func TestKnownF55AClaimCannotShrinkOnceItsClientHasSpentTheReserve(t *testing.T) {
	t.Parallel()
	var failure error
	p := calm(4, 1)
	p.memoryLimit = 1 << 20
	onStageWith(t, p, 3, func(s *story, _ []*node) {
		s.require(s.applies(false, "hold", "SET {b}order held TAKE {b}pool {b}claim 5 OF 9 PX 3600000"), "the hold is refused")
		s.require(s.applies(false, "first", "IFEQ {b}order held SET {b}order held RESIZE {b}claim 4"), "it cannot shrink even with room")
		if s.spendReserve(false); !s.applies(false, fmt.Sprintf("%0300d", -1), "IFEQ {b}order held SET {b}order less RESIZE {b}claim 3") {
			failure = errors.New("it finds no room for its reply")
		}
	})
	knownbug.Expect(t, "F55", failure)
}

func TestAClientWhoseRepliesPileUpIsRefusedHoldsAndNeverConfirms(t *testing.T) {
	t.Parallel()
	for _, spans := range []bool{false, true} {
		p := calm(4, 1)
		p.memoryLimit = 2 << 20
		onStageWith(t, p, 3, func(s *story, cast []*node) {
			s.exchange("SET {b}early held PX 3600000")
			s.exchange("SET b held")
			for n := 0; s.exchange("SET b held IFEQ held PX 99999").outcome != kv.OverBudget; n++ {
				s.require(s.applies(spans, fmt.Sprintf("%0900d", n), "IFEQ b held PERSIST b"), "hold %d cannot be confirmed", n)
				s.require(cast[0].core.Stats().KeyBytes < p.memoryLimit/3, "one client's replies take a third of the room")
			}
			s.require(s.applies(spans, "last", "SET {b}early sold SET {b}outbox sale"), "an earlier hold cannot be confirmed")
			s.require(s.hear(s.utter(kv.Pass{Client: 2}, wordsOf("SET b held IFEQ held PX 99999"))).outcome == kv.Done, "another client's hold is refused")
		})
	}
}

func TestAHoldThatWasMadeOnAFullClusterCanBeConfirmedWithALongerValue(t *testing.T) {
	t.Parallel()
	for _, spans := range []bool{false, true} {
		onStage(t, 3, 3, func(s *story, cast []*node) {
			s.exchange("SET b free")
			giveRoom(room.Overfull, cast...)
			defer giveRoom(room.Plenty, cast...)
			s.pass(2 * s.lease)
			s.require(s.applies(spans, "hold", "SET b held PX 99999"), "the seat cannot be held")
			confirm := "IFEQ b held SET b held" + strings.Repeat("s", table.ConfirmBytes)
			s.require(!s.applies(spans, "early", confirm), "an overfull cluster grows")
			giveRoom(room.Full, cast...)
			s.pass(2 * s.lease)
			s.require(!s.applies(spans, "more", confirm+" SET {b}new x"), "a new key slips in with the confirm")
			s.require(s.applies(spans, "confirm", confirm), "the seat cannot be confirmed")
		})
	}
}

func TestChangesOfSeatSaveOnlySoManyReplies(t *testing.T) {
	t.Parallel()
	for row, spans := range map[string]bool{"{b}": false, "{d}": true} { // Each is in the ensemble of its requests' keys.
		p := calm(4, 1)
		p.memoryLimit = 2 << 20
		onStageWith(t, p, 3, func(s *story, cast []*node) {
			s.exchange("SET " + row + "0 held PX 99999")
			for n := 0; s.applies(spans, fmt.Sprintf("%0200d", n), fmt.Sprintf("IFEQ %[1]s%[2]d held DEL %[1]s%[2]d SET %[1]s%[3]d held PX 99999", row, n, n+1)); n++ {
				s.require(cast[0].core.Stats().KeyBytes < p.memoryLimit/3, "one client's replies take a third of the room")
			}
		})
	}
}

func TestTheRepliesOfManyClientsLeaveRoomForKeys(t *testing.T) {
	t.Parallel()
	p := calm(4, 1)
	p.memoryLimit = 2 << 20
	onStageWith(t, p, 3, func(s *story, cast []*node) {
		done := func(client uint32, line string) bool {
			return s.hear(s.utter(kv.Pass{Client: client}, wordsOf(line))).outcome == kv.Done
		}
		for client := uint32(1); client <= 6; client++ {
			for n := 0; done(client, "SET b held PX 99999"); n++ {
				s.require(done(client, fmt.Sprintf("CAS.DO {b}%d:%0900d KEEP 3600000 DEL b", client, n)), "a hold cannot be released")
			}
		}
		s.require(cast[0].core.Stats().KeyBytes < p.memoryLimit*2/3, "replies take two thirds of the room")
		s.require(done(7, "SET b held PX 99999"), "a client without replies is refused a hold")
	})
}
