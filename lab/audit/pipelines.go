//go:build audit

package main

// Orders and releases that one connection pipelines through a gateway, on seats and a pool that nobody else uses.

import (
	"fmt"
	"math/rand/v2"
	"strings"
)

const (
	pipelineLength   = 32
	pipelineCapacity = 6
)

// A piped basket holds a seat and takes some units, or releases what an earlier one has held.
type piped struct {
	seat, order int // order is the number of the basket that holds
	amount      int64
	releases    bool
	doomed      bool // it has a check that fails in another slot, so its take is undone
}

// newPipeline makes up baskets, and their commands.
func newPipeline() (baskets []piped, commands [][]string) {
	id, seats := newID(0), pick(4, 100, 100)
	for n := range pick(6, 8, pipelineLength) {
		s := piped{seat: rand.IntN(seats), order: n, amount: 1 + rand.Int64N(4), doomed: rand.IntN(3) == 0}
		if n > 0 && rand.IntN(3) == 0 {
			s = baskets[rand.IntN(n)]
			s.releases = true
		}
		clauses := "IFVER {row%[1]d-%[2]d} 0 SET {row%[1]d-%[2]d} %[3]d TAKE {room%[1]d} {room%[1]d}%[3]d %[4]d OF %[5]d"
		if s.releases {
			clauses = "IFEQ {row%[1]d-%[2]d} %[3]d DEL {row%[1]d-%[2]d} DEL {room%[1]d}%[3]d"
		}
		if s.doomed {
			clauses += " IFEQ {nowhere%[1]d-%[3]d} 1"
		}
		home := pick(fmt.Sprintf("row%d-%d", id, s.seat), fmt.Sprint("room", id), fmt.Sprint("fan", id, "-", n))
		r := &deal{id: newID(0), home: home, args: strings.Fields(fmt.Sprintf("IFVER {closed%[1]d} 0 "+clauses, id, s.seat, s.order, s.amount, pipelineCapacity))}
		r.name("CAS.DO", stallKeep)
		baskets, commands = append(baskets, s), append(commands, r.args)
	}
	return baskets, commands
}

// firstOutOfOrder plays the baskets in the order sent, up to the first whose outcome is unknown. Seats go in that order. A take may
// also lose to later ones, though never for want of what an earlier release gives back.
// It returns how many replies agreed, and the number of the one that did not, or -1.
func firstOutOfOrder(baskets []piped, replies []any) (agreed, wrong int) {
	isUnknown := func(n int) bool { return replies[n] == nil || codeOf(replies[n]) == "TIMEOUT" }
	mayApply := func(n int) bool {
		list, _ := replies[n].([]any)
		return isUnknown(n) || len(list) > 0 && list[0] == int64(1)
	}
	holder, left, kept := map[int]int{}, int64(pipelineCapacity), int64(0)
	for n, s := range baskets {
		if isUnknown(n) {
			break
		} else if code := codeOf(replies[n]); code == "NOTAPPLIED" || code == "CLUSTERDOWN" || code == "TRYAGAIN" || code == "GOODBYE" {
			continue
		}
		leastLeft, keeps := left, s.amount
		for i := n + 1; i < len(baskets); i++ {
			if later := baskets[i]; mayApply(i) && !later.releases && later.seat != s.seat {
				leastLeft -= later.amount
			} else if mayApply(i) && later.releases && later.order == s.order {
				keeps = 0
			}
		}
		order, held := holder[s.seat]
		seatAllows := !s.doomed && (s.releases && held && order == s.order || !s.releases && !held)
		mayWin, mustWin := seatAllows && (s.releases || kept+keeps <= pipelineCapacity), seatAllows && (s.releases || s.amount <= leastLeft)
		won := mayApply(n)
		if _, ok := replies[n].([]any); !ok || won && !mayWin || !won && mustWin {
			return agreed, n
		}
		if agreed++; won && s.releases {
			delete(holder, s.seat)
			left += s.amount
		} else if won {
			holder[s.seat], left, kept = s.order, left-s.amount, kept+keeps
		}
	}
	return agreed, -1
}

func (m *market) pipelines() {
	w := newPlain(m.Cluster, "gateway", d(6000))
	loop(func() {
		c, addr := w.connect("")
		if c == nil {
			return
		}
		baskets, commands := newPipeline()
		replies, err := c.do(w.patience, commands...)
		if err != nil {
			w.hangUp("", addr)
		}
		agreed, wrong := firstOutOfOrder(baskets, replies)
		if checked("P140", "replies to pipelined baskets", agreed); wrong >= 0 {
			broken("P140", "at %.3f s in %s, reply %d of a pipeline is not that of the order sent: %q got %v", secs(now()), episodeAt(now()), wrong, commands, replies)
		}
		nap(0, 2*m.pause)
	})
}
