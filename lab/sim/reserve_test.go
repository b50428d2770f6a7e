package sim

import (
	"fmt"
	"strings"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/room"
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
