package sim

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/admission"
	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/redis/command"
)

// effects is what a command really does, which the checks go by instead of its footprint.
type effects struct {
	words         string
	reads, writes []string
	// takes and frees are pools that it changes. A take shows only that there was room, and a release shows nothing.
	takes, frees []string
	savedUntil   time.Duration
}

func (e *effects) isWrite() bool { return len(e.writes) > 0 }

func (p *piped) String() string { return fmt.Sprintf("%q of connection %d", p.words, p.from.number) }

// pipedCommands has the words of each command, and then what it reads, writes, takes from and frees. A and B stand for two hash
// tags, K and L for two names, and N for a fresh one.
var pipedCommands = [][5]string{
	{"get AK", "AK"},
	{"set AK N", "", "AK"},
	{"once AN keep 2000 set AK N", "", "AN AK"},
	{"exists Ar1", "Ar1"},
	{"eval script 1 AN", "", "AK"},
	{"eval_ro script 1 AN", "AK"},
	{"del Aclaim", "", "Aclaim", "", "Apool"},
	{"pool.get Apool", "Apool"},
	{"exists Apool", "Apool"},
	{"pool.take Apool AN 1", "", "Apool AN"},
	{"mget AK BL", "AK BL"},
	{"del Aclaim BL", "", "Aclaim BL", "", "Apool"},
	{"mset AK N BL N", "", "AK BL"},
	{"cas.do AN ifver AK 0 set BL N", "AK", "AN BL"},
	{"cas.do AN take Bpool BN.claim 1", "", "AN BN.claim", "Bpool"},
}

var bulkLoad = [][5]string{{"pool.take {a}pool {a}N 1", "", "{a}pool {a}N"}, {"set {a}x N", "", "{a}x"}, {"mset {a}x N BL N", "", "{a}x BL"}}

func (g *gateway) newPiped(from *connection, arrived time.Duration, kinds [][5]string) *piped {
	p := &piped{id: len(g.commands), from: from, arrived: arrived}
	tag, name := func() string { return pick(g.rand, "{a}", "{a}", "{b}", "{c}") }, func() string { return pick(g.rand, "x", "y") }
	fill := strings.NewReplacer("A", tag(), "B", tag(), "K", name(), "L", name(), "N", fmt.Sprint("r", p.id)).Replace
	kind := pick(g.rand, kinds...)
	keys := func(i int) []string { return strings.Fields(fill(kind[i])) }
	p.effects = effects{words: fill(kind[0]), reads: keys(1), writes: keys(2), takes: keys(3), frees: keys(4)}
	call, specs := command.Call{Args: bytes.Fields([]byte(p.words))}, slices.Concat(command.All, command.Scripts)
	call.Spec = specs[slices.IndexFunc(specs, func(s *command.Spec) bool { return s.Name == string(call.Args[0]) })]
	call.AddTo(&p.uses)
	if p.doubt.Keep = call.Keep(); len(p.uses.Slots()) > 1 {
		p.request, _, _ = basket.ParseAny(call.Args)
	}
	g.commands = append(g.commands, p)
	return p
}

// openConnections has some callers send pipelines, which the gateway is at times slow to read. Some of them hang up.
func (g *gateway) openConnections() {
	for number := range uint32(1 + g.rand.IntN(8)) {
		from := &connection{number: 1 + number, hangsUp: 2 * time.Hour}
		from.HungUp = func(mono.Time) bool { return g.hasHungUp(from) }
		from.Stuck = func(admission.Footprint, time.Duration, int) bool { return g.now < from.stuckUntil }
		length, gaps, kinds := 12, 0.4, pipedCommands
		if number == 0 && g.chance(0.2) {
			length, gaps = 3*admission.Depth, 0.05
			kinds = pick(g.rand, pipedCommands, bulkLoad)
		}
		from.length = length
		var arrived, read time.Duration
		for range length {
			if g.chance(gaps) {
				arrived += g.upTo(4 * g.trip)
			}
			if read = max(read, arrived); g.chance(g.trouble / 4) {
				read += g.upTo(750 * time.Millisecond)
			}
			p := g.newPiped(from, arrived, kinds)
			p.onlyReads, from.unread = !p.isWrite() && g.chance(0.5), append(from.unread, p)
			g.awake(read, func() { g.takeIn(from) })
		}
		if g.chance(0.3) {
			from.hangsUp = arrived + g.upTo(2*g.trip)
		}
	}
}

func (g *gateway) audit() {
	for _, p := range g.commands {
		calm := g.trouble == 0 && !p.from.gone && (!p.from.lostTime || p.ended < p.entered+answerWithin || g.trip < slowTrip)
		g.require(p.over, "%v is never answered", p)
		g.require(p.told == admission.Answered || !calm, "%v fails, and nothing is wrong", p)
		g.require(p.told == admission.Unknown || (p.told == admission.Answered) == (p.effectAt != 0), "%v is told %d, which is untrue", p, p.told)
		for _, later := range g.commands {
			if later.effectAt != 0 && later.effectAt < p.effectAt {
				g.checkPassing(later, p)
			}
		}
	}
	var everything admission.Footprint
	for _, p := range g.commands {
		for _, slot := range p.uses.Slots() {
			everything.AddSlots(slot, slot)
		}
	}
	g.require(g.fence.Enter(admission.Arrival{Uses: everything, From: new(admission.Connection), Now: g.instant(g.now)}) == nil, "a write that has ended is still in the fence")
}

// checkPassing is for a command that has taken effect before another.
func (g *gateway) checkPassing(first, second *piped) {
	meet := func(some, others []string, prefix int) bool {
		return slices.ContainsFunc(some, func(a string) bool {
			return slices.ContainsFunc(others, func(b string) bool { return a == b || prefix > 0 && a[:prefix] == b[:prefix] })
		})
	}
	all := func(p *piped) []string { return slices.Concat(p.reads, p.writes, p.takes) }
	shows := meet(all(first), slices.Concat(second.writes, second.frees), 0) || meet(slices.Concat(first.reads, first.writes), second.takes, 0)
	spoils := second.isWrite() && meet(first.writes, second.reads, 0)
	sharesSlot := meet(all(first), all(second), len("{a}"))
	switch {
	case first.from == second.from:
		// TestPipelines has the baskets that overlap.
		overlap := first.request != nil && second.request != nil && !meet(all(first), second.writes, 0) && !meet(first.writes, all(second), 0) &&
			first.isWrite() && second.isWrite()
		sharesKey := meet(slices.Concat(all(first), first.frees), slices.Concat(all(second), second.frees), 0)
		takesBeside := func(p, release *piped) bool { return len(p.takes) > 0 && p.request != nil && len(release.frees) > 0 }
		takeAndRelease := takesBeside(first, second) || takesBeside(second, first)
		inOrder := first.request == nil && second.request == nil && sharesSlot || sharesKey && !overlap && !takeAndRelease
		g.require(first.id < second.id || !inOrder, "%v overtakes %v", first, second)
	case sharesSlot && second.isWrite() && second.from.hangsUp <= first.arrived:
		g.require(false, "%v passes %v, whose caller had hung up", first, second)
	case (shows || spoils) && second.enteredAt < first.enteredAt:
		keys := namedByBoth(first, second)
		g.require(first.enteredAt < second.launchedAt || second.pace == admission.Slow && len(keys) == 0, "%v passes %v, which was on its way", first, second)
		g.require(g.mayPassUnsent(first, second, keys), "%v passes %v, which had been taken in", first, second)
	}
}

func (p *piped) names(key string) bool { return slices.Contains(strings.Fields(p.words), key) }

// namedByBoth returns the keys of a write under which a command must wait for it.
func namedByBoth(p, write *piped) []string {
	return slices.DeleteFunc(slices.Concat(write.writes, write.takes, write.reads), func(key string) bool {
		onlyChecked := !slices.Contains(write.writes, key) && slices.Contains(write.reads, key)
		if onlyChecked && (!write.isWrite() || !slices.Contains(p.writes, key)) {
			return true
		}
		bothTake := slices.Contains(p.takes, key) && slices.Contains(write.takes, key)
		return !p.names(key) || !write.names(key) || bothTake
	})
}

// mayPassUnsent has the cases in which a command need not wait for an unsent write, given the keys that both name.
func (g *gateway) mayPassUnsent(p, write *piped, keys []string) bool {
	return !slices.ContainsFunc(keys, func(key string) bool {
		if (!p.onlyReads || len(p.ahead) > 0) && p.entered <= write.entered+g.graceOf(key, p.entered)+time.Microsecond {
			g.reach("writers go beside each other")
			return false
		}
		return !slices.Contains(write.loads, key)
	})
}

// graceOf returns the most that a key's can be at some time. Only a write that has ended by then can have raised it.
func (g *gateway) graceOf(key string, at time.Duration) time.Duration {
	grace := admission.Grace
	for _, w := range g.commands {
		if w.over && w.ended <= at && w.isWrite() && w.names(key) {
			grace = max(grace, 2*(w.ended-w.entered))
		}
	}
	return min(grace, admission.LongestGrace)
}

// noteLoads is for a command that has just been taken in.
func (g *gateway) noteLoads(p *piped) {
	for _, key := range slices.Concat(p.writes, p.takes, p.reads) {
		writers, writes := map[*connection]int{}, []*piped{}
		for _, w := range g.commands {
			if w.enteredAt != 0 && !w.over && w.isWrite() && slices.Contains(slices.Concat(w.writes, w.takes, w.reads), key) {
				writers[w.from]++
				writes = append(writes, w)
			}
		}
		for _, w := range writes {
			if len(writes)-len(writers) > admission.Depth && writers[w.from] > 1 {
				g.reach("key is being loaded")
				w.loads = append(w.loads, key)
			}
		}
	}
}

// checkDeadlines comes after the gateway has insisted for some commands, and has woken those that were due.
func (g *gateway) checkDeadlines(awaited []*piped) {
	for _, p := range awaited {
		g.require(p.awaitedUntil == 0 || g.now < p.awaitedUntil || p.from.length > admission.Depth, "%v is at the fence though its time is up", p)
	}
}

// checkWaits comes before it has woken any, since one that ends may uncover a stuck write.
func (g *gateway) checkWaits(awaited []*piped) {
	for _, p := range awaited {
		if p.ticket.Stage() != admission.Waiting {
			continue
		}
		g.require(slices.ContainsFunc(g.commands, func(w *piped) bool {
			return w.isWrite() && !w.over && w.enteredAt != 0 && w != p && (g.now >= w.from.stuckUntil || w.launched)
		}), "%v is held up by writes that are stuck", p)
	}
}

// checkTime is for a command that has been woken at the fence, and has gained time up to the given one.
func (g *gateway) checkTime(p *piped, gained time.Duration) {
	g.require(gained <= 0 || p.from.length > admission.Depth, "%v has gained time at the fence", p)
	for _, w := range g.commands {
		if len(p.ahead) >= admission.Depth && w.over && w.told == admission.Answered && w.launchedAt < p.enteredAt && w.ended > max(gained, p.entered) && g.trouble == 0 {
			g.require(len(namedByBoth(p, w)) == 0, "%v of a bulk load has lost time by waiting for %v, which was served", p, w)
		}
	}
}
