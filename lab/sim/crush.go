package sim

import (
	"fmt"
	"slices"
	"strings"
)

// mostOvertaken is how often each of its rivals may get through while one request waits. It allows for the tries before
// the request takes a place, and for a change of leader, which empties the queue. It does not depend on any speed.
const mostOvertaken = 12

// crush checks that no request starves. Some rivals never let up, and between them always have a mark in the way of
// one more request, which must be answered all the same. Its keys are no part of the history.
func (m *market) crush() {
	w, c, sent := m.w, m.newCaller(), 0
	writers := []string{"MSET {a}! x {z}!# x", "MSET {b}! x {z}!# x", "MSET {c}! x {z}!# x"}
	takers := slices.Repeat([]string{"CAS.DO {z}!# KEEP 1 TAKE {a}! {a}!# 1 OF 9999"}, 3)
	checks := slices.Repeat([]string{"CAS.DO {z}!# KEEP 1 IFVER {a}! 0"}, 3)
	type scene struct {
		victim string
		rivals []string
	}
	s := pick(w.rand, scene{"MSET {a}! y {b}! y {c}! y", writers}, scene{"MGET {a}! {b}! {c}! {d}!", writers}, scene{"GET {a}!", writers[:1]},
		scene{"POOL.GET {a}!", takers}, scene{"CAS.DO {z}!# KEEP 1 IFEQ {a}! 9999 TAKE {a}! {a}!# 1", takers}, scene{"SET {a}! y", checks})
	name, rivals := m.Unique("crush"), slices.Repeat(s.rivals, 2)
	send := func(line string, done func(any, error)) {
		sent++
		c.do(strings.Fields(strings.NewReplacer("!", name, "#", fmt.Sprint(".", sent)).Replace(line)), w.patience(), done)
	}
	through, answered := make([]int, len(rivals)), false
	var repeat func(i int)
	repeat = func(i int) {
		send(rivals[i], func(any, error) {
			if through[i]++; !answered {
				repeat(i)
			}
		})
	}
	for i := range rivals {
		w.after(w.upTo(w.roundTrips(1)), func() { repeat(i) })
	}
	w.require(w.within(w.patience(), func() bool { return slices.Min(through) > 0 }), "no progress: of %q, some are never answered", rivals)
	clear(through)
	send(s.victim, func(any, error) { answered = true })
	w.within(w.patience(), func() bool { return answered || slices.Min(through) > mostOvertaken })
	w.require(answered, "starvation: %q is not answered, while its rivals get through %v times", s.victim, through)
	m.dismiss()
}
