//go:build audit

package main

import (
	"fmt"
	"time"
)

// The workload's holds are so short that a backup may rightly lack any of them. These outlast the whole audit.
const longHoldTime = time.Hour

// longHold is two seats that were held together, between from and to.
type longHold struct {
	seats    [2]string
	from, to int64
}

// takeLongHolds returns those that were acknowledged.
func (x *X) takeLongHolds() (holds []longHold) {
	for i := range 16 {
		tag := fmt.Sprintf("{long%d-%d}", now(), i)
		h := longHold{seats: [2]string{tag + "a", tag + "b"}, from: now()}
		if _, err := x.steady.call(d(3000), "CAS.SET", h.seats[0], "0", "held", h.seats[1], "0", "held", "PX", fmt.Sprint(longHoldTime.Milliseconds())); err == nil {
			h.to = now()
			holds = append(holds, h)
		}
	}
	return holds
}

// checkLongHolds requires each seat to have the time that it had at the backup's instant, less what has passed in
// the restored cluster, which was begun and finished at the given times.
func (b backup) checkLongHolds(w goClient, began, restored int64) {
	const mayRunLate = int64(time.Second) // as promised, in each of the two clusters
	for _, h := range b.holds {
		for _, seat := range h.seats {
			asked := now()
			reply, err := w.call(d(10000), "PTTL", seat)
			left, _ := reply.(int64)
			least := int64(longHoldTime) - (b.to - h.from) - (now() - began) - ms
			most := int64(longHoldTime) - (b.from - h.to) - (asked - restored) + 2*mayRunLate
			expect("P80", err == nil && least <= left*ms && left*ms <= most, "the restored %s has %d ms left, not %d to %d: %v", seat, left, least/ms, most/ms, err)
		}
	}
	checked("P80", "restored holds of an hour", len(b.holds))
}
