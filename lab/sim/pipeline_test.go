package sim

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/protocol/admission"
	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/redis/command"
)

// One connection's pipeline of orders goes through an admission.Sequence and real coordinators to a real cluster. Its results
// must be those of a model that runs them one at a time, with at most one write of a rival somewhere in between. Only
// baskets that are under way together have leeway, at the pools and the checks that they share.
func TestPipelines(t *testing.T) {
	playSeeds(t, runPipeline, "TracePipeline", 3000, []string{"basket is refused beside its rivals", "basket waits for its rivals",
		"basket waits for an earlier delete", "basket wins beside an earlier delete", "pipeline loses a leader"})
}

func TestTracePipeline(t *testing.T) { replay(t, runPipeline) }

type pipeline struct {
	*story
	caller   *caller
	sequence admission.Sequence
	orders   []*pipedOrder
	// rival is nil, or another connection's write. faults is set if a node crashes.
	rival    *pipedOrder
	faults   bool
	releases bool
}

type pipedOrder struct {
	*pipeline
	words []string
	// request is nil for a command of one slot.
	request *basket.Request
	place   admission.Place
	// precedence is that of its last try.
	precedence basket.Precedence
	// result is empty until it is over.
	result string
	// sent and over are when it joined and left. Then is called after that, unless it is nil.
	sent, over time.Duration
	then       func(*pipedOrder)
}

const unapplied = "unapplied"

func runPipeline(seed uint64, trace io.Writer) Result {
	p := &pipeline{story: &story{world: newWorld(seed, trace)}}
	p.params = calm(3, 3)
	p.ensembles, p.syncTime = 4, pick(p.rand, 200*time.Microsecond, 2*time.Millisecond)
	return p.try(func() {
		p.found()
		p.settle()
		p.caller = &caller{w: p.world, pass: replaying}
		before := []string{"SET {show}state " + pick(p.rand, "open", "open", "open", "shut"), fmt.Sprint("POOL.SET {show}pool ", pick(p.rand, 0, 3, 3, 10, 25, 1000))}
		for _, line := range before {
			p.exchange(line)
		}
		p.planFaults()
		p.planOrders()
		isOver := func() bool {
			return !slices.ContainsFunc(p.orders, func(o *pipedOrder) bool { return o.result == "" }) && (p.rival == nil || p.rival.result != "")
		}
		p.require(p.within(time.Minute, isOver), "the pipeline never ends: %v", p.orders)
		p.compare(before)
	})
}

func (p *pipeline) planFaults() {
	switch p.rand.IntN(8) {
	case 0, 5:
		p.faults = true
		p.after(p.upTo(p.roundTrips(4)), func() {
			p.reach("pipeline loses a leader")
			pick(p.rand, p.nodes...).crash()
		})
	case 1, 2, 3, 4:
		p.rival = &pipedOrder{pipeline: p, words: strings.Fields(pick(p.rand, "SET {show}state shut", "SET {show}state open",
			"POOL.SET {show}pool 2000", "POOL.TAKE {show}pool {show}rival 2", "POOL.TAKE {show}pool {show}rival 20"))}
		p.after(p.upTo(p.roundTrips(3)), func() { p.caller.do(p.rival.words, time.Minute, p.rival.note) })
	}
}

func (p *pipeline) planOrders() {
	releases, singles, guarded := p.chance(0.5), p.chance(0.3), p.chance(0.6)
	seats, gap, length := pick(p.rand, 1, 8, 60, 10000), pick(p.rand, 0, p.latency, p.roundTrips(1)/4), pick(p.rand, 16, 64)
	p.releases = releases
	var due time.Duration
	var holds [][]string
	for i := range length {
		seat := fmt.Sprintf("{row%d}%d", p.rand.IntN(4), p.rand.IntN(seats))
		claim, fan := fmt.Sprint("{show}claim", i), fmt.Sprintf("{fan%d}", p.rand.IntN(seats))
		var line string
		switch {
		case singles && p.chance(0.15):
			line = pick(p.rand, "GET "+seat, "GET {show}state", "POOL.GET {show}pool", "POOL.TAKE {show}pool "+claim+" 1", "MGET {show}state "+seat)
			if p.rival == nil && p.chance(0.3) {
				line = pick(p.rand, "SET {show}state open", "SET {show}state shut", "POOL.SET {show}pool 30")
			}
		case releases && len(holds) > 0 && p.chance(0.4):
			h := pick(p.rand, holds...)
			line = fmt.Sprintf("CAS.DO request%d IFEQ %s %s DEL %[2]s DEL %[4]s DEL %s", i, h[0], h[1], h[2], h[3])
		case releases && len(holds) > 0 && p.chance(0.2):
			// A fan's pool ends with its last claim.
			limit, _, _ := strings.Cut(pick(p.rand, holds...)[3], "hold")
			line = pick(p.rand, "CAS.DO request# IFVER @ 0", "CAS.DO request# IFEQ @ 4", "MGET @ {show}state")
			line = strings.NewReplacer("#", fmt.Sprint(i), "@", limit).Replace(line)
		default:
			id := fmt.Sprint("hold", i)
			clauses := []string{fmt.Sprintf("IFVER %s 0 SET %[1]s %s", seat, id), fmt.Sprintf("TAKE {show}pool %s %d", claim, pick(p.rand, 1, 1, 1, 3)),
				fmt.Sprintf("TAKE %s %[1]s%s 2 OF 4", fan, id)}
			if guarded {
				clauses = append(clauses, "IFEQ {show}state "+pick(p.rand, "open", "open", "open", "open", "open", "open", "open", "shut"))
			}
			p.rand.Shuffle(len(clauses), func(a, b int) { clauses[a], clauses[b] = clauses[b], clauses[a] })
			line, holds = fmt.Sprintf("CAS.DO request%d %s", i, strings.Join(clauses, " ")), append(holds, []string{seat, id, claim, fan + id})
		}
		o := &pipedOrder{pipeline: p, words: strings.Fields(line)}
		p.orders, due = append(p.orders, o), due+1+p.upTo(gap+1)
		p.after(due, o.join)
	}
}

func (o *pipedOrder) String() string {
	return fmt.Sprintf("\n%s => %s", strings.Join(o.words, " "), o.result)
}

func (o *pipedOrder) args() (args command.Args) {
	for _, word := range o.words {
		args = append(args, []byte(word))
	}
	return args
}

func (o *pipedOrder) join() {
	o.place.Wake, o.sent = o.resume, o.now
	call := callOf(o.args())
	if _, err := call.Slot(); err != nil {
		o.request, _, _ = basket.ParseAny(call.Args)
		o.sequence.JoinSpan(&o.place, o.request)
	} else {
		var uses admission.Footprint
		call.AddTo(&uses)
		o.sequence.Join(&o.place, uses)
	}
	o.resume()
}

func (o *pipedOrder) resume() {
	const timeout = 10 * time.Second
	isAheadInLine := func(other *pipedOrder) bool { return other.request == nil && other.result == "" }
	switch {
	case o.request == nil && slices.ContainsFunc(o.orders[:slices.Index(o.orders, o)], isAheadInLine):
		o.after(o.latency, o.resume)
	case !o.start():
	case o.request == nil:
		o.caller.do(o.words, timeout, o.ended)
	default:
		request, several, _ := basket.ParseAny(o.args())
		request.Precedence, request.Waited = o.precedence, o.now-o.sent
		o.caller.conduct(request, several, timeout, o.ended)
	}
}

func (o *pipedOrder) start() (starts bool) {
	o.precedence, starts = o.place.Start()
	return starts
}

func (o *pipedOrder) ended(reply any, err error) {
	switch {
	case errors.Is(err, client.ErrUnknown) && o.request != nil:
		o.caller.do([]string{"CAS.CANCEL", o.words[1]}, time.Minute, func(reply any, err error) {
			if o.precedence = (basket.Precedence{}); reply == nil && err == nil {
				err = client.ErrNotApplied
			}
			o.ended(reply, err)
		})
		return
	case errors.Is(err, client.ErrNotApplied) && o.precedence != basket.Precedence{}:
		o.reach(map[bool]string{false: "basket waits for an earlier delete", true: "basket waits for its rivals"}[o.precedence.OnlyRefusal])
		o.place.Postpone()
		o.resume()
		return
	}
	if o.note(reply, err); o.precedence.OnlyRefusal {
		o.reach("basket is refused beside its rivals")
	} else if o.precedence.AfterDelete && o.result == "won" {
		o.reach("basket wins beside an earlier delete")
	}
	o.sequence.Leave(&o.place, 0).Run()
	if o.then != nil {
		o.then(o)
	}
}

// note puts a reply in the form that the model gives.
func (o *pipedOrder) note(reply any, err error) {
	list, _ := reply.([]any)
	o.over = o.now
	switch verb := o.words[0]; {
	case errors.Is(err, client.ErrNotApplied):
		o.require(o.faults, "%v fails, and nothing is wrong", o)
		o.result = unapplied
	case err != nil:
		o.require(o.faults && errors.Is(err, client.ErrUnknown), "%v gets %v", o, err)
		o.result = "unknown"
	case verb == "CAS.DO" && list[0] == int64(1), verb == "POOL.TAKE" && list != nil:
		o.result = "won"
	default:
		o.result = fmt.Sprint(reply)
	}
}

// compare tries each place for the rival's write.
func (p *pipeline) compare(before []string) {
	if slices.ContainsFunc(p.orders, func(o *pipedOrder) bool { return o.result == "unknown" }) {
		return // Only a command of one slot stays so.
	}
	furthest := 0
	for at := range len(p.orders) + 1 {
		wrong := p.firstWrong(before, at)
		if wrong < 0 {
			return
		}
		if furthest = max(furthest, wrong); p.rival == nil {
			break
		}
	}
	p.fail("no order gives %v\nafter %q, with the rival %v\nin %v", p.orders[furthest], before, p.rival, p.orders)
}

// firstWrong returns the index of an order, or -1. Baskets after the rival need not see its write, until some other command has.
func (p *pipeline) firstWrong(before []string, rivalAt int) int {
	with, without, mayMiss := newSerialModel(before), newSerialModel(before), p.rival != nil
	for i, o := range p.orders {
		if i == rivalAt && p.rival != nil {
			// Among releases, a rival can find what no order of the pipeline would leave.
			if !p.releases && !slices.Contains(with.results(p.rival.words, nil), p.rival.result) {
				return i
			}
			with.apply(p.rival.words, p.rival.result)
		}
		if o.result == unapplied {
			continue
		}
		seen, missed := slices.Contains(with.results(o.words, p.leeway(i)), o.result), slices.Contains(without.results(o.words, p.leeway(i)), o.result)
		if !seen && !(missed && mayMiss && o.isBasket() && o.sent <= p.rival.over) {
			return i
		}
		mayMiss = mayMiss && (missed || o.isBasket())
		with.apply(o.words, o.result)
		without.apply(o.words, o.result)
	}
	return -1
}

func (o *pipedOrder) isBasket() bool { return o.request != nil && o.words[0] == "CAS.DO" }

// leeway returns how much less and more of a pool a basket may find taken than the order sent would have it. It may miss the takes of
// earlier baskets, and see the takes and the releases of later ones. It misses an earlier release only at the show's pool.
func (p *pipeline) leeway(at int) func(pool string, takes bool) (less, more int) {
	o := p.orders[at]
	return func(pool string, takes bool) (less, more int) {
		for _, step := range []int{-1, 1} {
			for i := at + step; o.isBasket() && i >= 0 && i < len(p.orders); i += step {
				other := p.orders[i]
				taken := other.takenFrom(pool)
				if slices.Contains(other.words, pool) && (!other.isBasket() || (taken > 0) != takes) {
					break // No take passes it, and it passes none.
				}
				isBeside := other.sent <= o.over && o.sent <= other.over && !o.writesKeyOf(other)
				switch {
				case !isBeside || other.result != "won":
				case step < 0:
					if less += taken; pool == "{show}pool" {
						more += other.givenTo(pool)
					}
				default:
					more += taken
				}
			}
		}
		for _, later := range p.orders[at+1:] {
			if o.isBasket() && later.result == "won" && later.sent <= o.over && !o.writesKeyOf(later) {
				less += later.givenTo(pool)
			}
		}
		return less, more
	}
}

func (o *pipedOrder) takenFrom(pool string) int {
	for i, word := range o.words {
		if word == "TAKE" && o.words[i+1] == pool {
			return atoi(o.words[i+3])
		}
	}
	return 0
}

func (o *pipedOrder) givenTo(pool string) (amount int) {
	for _, hold := range o.orders {
		for i, word := range hold.words {
			if word == "TAKE" && hold.words[i+1] == pool && o.deletes(hold.words[i+2]) {
				amount += atoi(hold.words[i+3])
			}
		}
	}
	return amount
}

func (o *pipedOrder) deletes(key string) bool {
	return slices.Contains(o.words, "DEL") && slices.Contains(o.words, key)
}

// writesKeyOf reports whether two orders are for one seat.
func (o *pipedOrder) writesKeyOf(other *pipedOrder) bool {
	return slices.ContainsFunc(o.words, func(word string) bool { return strings.HasPrefix(word, "{row") && slices.Contains(other.words, word) })
}

func TestACrowdOnOneSeatIsRefusedTogether(t *testing.T) {
	t.Parallel()
	const crowd, commit = 100, 20 * ms
	p := calm(3, 3)
	p.ensembles, p.syncTime, p.latency = 4, commit, ms/4
	tell(t, p, func(s *story) {
		s.settle()
		s.exchange("MSET {b}1 free {b}2 free")
		for i, order := range []string{"IFVER {b}0 0 SET {b}0 #", "IFEQ {b}1 free SET {b}1 #", "IFEQ {b}2 free SET {b}2 # PX 60000"} {
			shop, began := &shop{pipeline: &pipeline{story: s, caller: &caller{w: s.world, pass: replaying}}}, s.now
			for n := range crowd {
				shop.send(strings.ReplaceAll("CAS.DO {a}# "+order, "#", fmt.Sprint(i, "fan", n)), nil)
			}
			s.await("all are answered", func() bool {
				return !slices.ContainsFunc(shop.orders, func(o *pipedOrder) bool { return o.result == "" })
			})
			s.require(shop.orders[0].result == "won" && s.now-began < 8*commit, "after %v, there is %v", s.now-began, shop.orders[0])
		}
	})
}
