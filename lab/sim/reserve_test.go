package sim

import (
	"fmt"
	"strings"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/room"
	"github.com/brightgate/tutti/lab/knownbug"
)

func TestAFullClusterHasRoomForThePaymentsThatHoldsHaveReservedAndNoMore(t *testing.T) {
	t.Parallel()
	for _, outboxes := range [][]string{{"{b}"}, {"{c}"}, {"{c}", "{d}"}, {"{b}", "{c}"}} {
		p := calm(4, 1)
		p.memoryLimit = 1 << 20
		onStageWith(t, p, 3, func(s *story, cast []*node) {
			spans, requests := outboxes[len(outboxes)-1] != "{b}", 0
			applies := func(clauses string) bool {
				requests++
				return s.applies(spans, fmt.Sprint("r", requests), clauses)
			}
			pays := func(seat string, bytes int) bool {
				clauses := fmt.Sprintf("IFEQ {b}%s held SET {b}%[1]s sold", seat)
				for _, tag := range outboxes {
					clauses += fmt.Sprintf(" SET %soutbox:%s %s", tag, seat, strings.Repeat("x", bytes/len(outboxes)))
				}
				return applies(clauses)
			}
			s.require(applies("SET {b}bare held PX 3600000 SET {b}reserving held PX 3600000 RESERVE 2048"), "the hold is refused")
			giveRoom(room.Full, cast...)
			s.pass(s.lease)
			s.require(!applies("IFEQ {b}bare held SET {b}bare held PX 3600000 RESERVE 2048"), "a full cluster has promised more room")
			s.require(!pays("bare", 1800), "a full cluster has grown for a payment without a reserve")
			s.require(!pays("reserving", 2400), "a full cluster has grown for a payment beyond its reserve")
			s.require(pays("reserving", 1800), "a payment within its reserve is refused, with outboxes in %v", outboxes)
			giveRoom(room.Plenty, cast...)
		})
	}
}

func TestAPaymentWhoseHoldIsBusyStillHasItsReserve(t *testing.T) {
	t.Parallel()
	p := calm(4, 1)
	p.memoryLimit = 1 << 20
	onStageWith(t, p, 3, func(s *story, cast []*node) {
		s.exchange("SET {b}invoices 0")
		s.require(s.applies(false, "hold", "SET {b}seat held PX 3600000 RESERVE 2048"), "the hold is refused")
		giveRoom(room.Full, cast...)
		s.pass(s.lease)
		_, finishOther := s.coordinate("CAS.DO {a}other INCRBY {b}invoices 1", upToTheDecision)
		c, goOn := s.coordinate("CAS.DO {a}pay IFEQ {b}seat held SET {b}seat sold INCRBY {b}invoices 1 SET {c}outbox "+strings.Repeat("x", 1800), 3)
		finishOther(stepsInAll)
		goOn(4 * stepsInAll)
		result, fate, _ := c.Outcome()
		s.require(fate == basket.Answered && result.Applied(), "the payment ends with %v, %+v", fate, result)
		giveRoom(room.Plenty, cast...)
	})
}

// The holds' room is in one cell, and the payments need it in another.
func TestKnownL91ReservedPaymentsOutgrowAnotherCell(t *testing.T) {
	t.Parallel()
	p := calm(6, 3)
	p.memoryLimit = 48 << 20
	var failure error
	onStageWith(t, p, 3, func(s *story, cast []*node) {
		s.move(1, s.nodes[3:]...)
		const holds = 24
		for n := range holds {
			hold := fmt.Sprintf("CAS.DO {a}hold%d SET {a}seat%[1]d held PX 3600000 RESERVE 1048576", n)
			s.require(s.exchange(hold).outcome == kv.Done, "hold %d is refused", n)
			s.pass(s.lease)
		}
		fillers := 0
		for ; s.exchange(fmt.Sprintf("SET {b}filler%d %s", fillers, strings.Repeat("x", 1000000))).outcome != kv.Full; fillers++ {
			s.require(fillers < 1000, "the other cell never fills")
			s.pass(s.lease / 4)
		}
		for n := 0; n < holds && failure == nil; n++ {
			c, goOn := s.coordinate(fmt.Sprintf("CAS.DO {a}pay%d IFEQ {a}seat%[1]d held SET {a}seat%[1]d sold SET {b}outbox%[1]d %s", n, strings.Repeat("x", 1000000)), 0)
			goOn(4 * stepsInAll)
			if result, fate, _ := c.Outcome(); fate != basket.Answered || !result.Applied() {
				s.require(n > 0, "even the first payment is refused")
				failure = fmt.Errorf("payment %d is refused", n)
			}
		}
		for n := range fillers {
			s.exchange(fmt.Sprint("DEL {b}filler", n))
		}
	})
	knownbug.Expect(t, "L91", failure)
}
