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
// must be those of a model that runs them one at a time, with at most one write of a rival somewhere in between.
func TestPipelines(t *testing.T) {
	playSeeds(t, runPipeline, "TracePipeline", 3000, []string{"basket waits to mark", "basket waits to refuse", "basket gives way",
		"basket waits with its marks", "basket checks again", "basket that was passed gives up", "pipeline loses a leader"})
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
	// prompt is set if the gateway is never late.
	prompt bool
}

type pipedOrder struct {
	*pipeline
	words []string
	// request is nil for a command of one slot.
	request *basket.Request
	place   admission.Place
	outlook basket.Outlook
	// answer is nil unless it waits for a verdict.
	answer  func(bool)
	verdict admission.Verdict
	// decisions counts those that it has been let send. A handover of its home turns one down.
	decisions int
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

// planOrders keeps the takes within a Crowd if anything is released.
func (p *pipeline) planOrders() {
	releases, singles, guarded := p.chance(0.5), p.chance(0.3), p.chance(0.6)
	seats, gap, length := pick(p.rand, 8, 60, 10000), pick(p.rand, 0, p.latency, p.roundTrips(1)/4), 4*admission.Crowd
	if p.releases = releases; releases {
		length = 2 * admission.Crowd
	}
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
		case releases && len(holds) > 0 && (p.chance(0.4) || len(holds) == admission.Crowd):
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
	case o.answer != nil:
		o.ask(true)
	case o.request == nil && slices.ContainsFunc(o.orders[:slices.Index(o.orders, o)], isAheadInLine):
		o.after(o.latency, o.resume)
	case !o.start():
	case o.request == nil:
		o.caller.do(o.words, timeout, o.ended)
	default:
		request, several, _ := basket.ParseAny(o.args())
		request.Behind, o.verdict = o.place.Behind(), admission.Send
		request.Waited = o.now - o.sent
		o.caller.conduct(request, several, o, timeout, o.ended)
		o.after(o.slowAfter(), o.HeldUp)
	}
}

// slowAfter returns when a gateway lets later baskets mark before one that has started.
func (p *pipeline) slowAfter() time.Duration {
	if p.prompt {
		return 25 * ms
	}
	return p.upTo(p.roundTrips(8))
}

func (o *pipedOrder) start() bool {
	starts, wakes := o.place.Start()
	wakes.Run()
	return starts
}

// Admit implements sequencer. It is at times late, as a gateway's goroutine may be.
func (o *pipedOrder) Admit(outlook basket.Outlook, answer func(bool)) bool {
	o.outlook, o.answer = outlook, answer
	if !o.prompt && o.chance(0.05) {
		o.after(o.upTo(o.roundTrips(2)), func() { o.ask(false) })
	} else {
		o.ask(false)
	}
	return o.answer != nil
}

// Reopens implements sequencer.
func (o *pipedOrder) Reopens() { o.place.Reopen().Run() }

// HeldUp implements sequencer.
func (o *pipedOrder) HeldUp() { o.place.Yield().Run() }

func (o *pipedOrder) ask(isRepeat bool) {
	verdict, wakes := o.place.Ask(o.outlook, isRepeat)
	o.say(nil, "%s has verdict %d on %+v", o.words[1], verdict, o.outlook)
	refuses := o.outlook.Intent == basket.Refusing
	switch {
	case verdict == admission.Wait && o.outlook.Intent == basket.Committing:
		o.reach("basket waits with its marks")
		return
	case verdict == admission.Wait || verdict == admission.Park:
		o.reach(map[bool]string{false: "basket waits to mark", true: "basket waits to refuse"}[refuses])
		wakes.Run()
		return
	case verdict == admission.Restart:
		o.reach(map[bool]string{false: "basket gives way", true: "basket checks again"}[refuses])
	case verdict == admission.GiveUp:
		o.reach("basket that was passed gives up")
	case o.outlook.Intent != basket.Marking:
		o.decisions++
	}
	answer := o.answer
	o.answer, o.verdict = nil, verdict
	if answer(verdict == admission.Send); verdict == admission.Send && o.outlook.Intent == basket.Marking {
		o.HeldUp()
	}
	wakes.Run()
}

func (o *pipedOrder) ended(reply any, err error) {
	switch {
	case errors.Is(err, client.ErrUnknown) && o.request != nil:
		o.caller.do([]string{"CAS.CANCEL", o.words[1]}, time.Minute, func(reply any, err error) {
			if o.verdict = admission.Send; reply == nil && err == nil {
				err = client.ErrNotApplied
			}
			o.ended(reply, err)
		})
		return
	case o.verdict == admission.Restart:
		o.resume()
		return
	}
	o.note(reply, err)
	o.sequence.Leave(&o.place, 0).Run()
	if o.over = o.now; o.then != nil {
		o.then(o)
	}
}

// note puts a reply in the form that the model gives.
func (o *pipedOrder) note(reply any, err error) {
	list, _ := reply.([]any)
	switch verb := o.words[0]; {
	case errors.Is(err, client.ErrNotApplied):
		o.require(o.faults || o.verdict == admission.GiveUp && (o.rival != nil || o.decisions > 0), "%v fails, and nothing is wrong", o)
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
	var furthest *pipedOrder
	for at := range len(p.orders) + 1 {
		all := p.orders
		// A take may apply before an earlier release, so a rival can find too few where the order sent would leave enough.
		if p.rival != nil && !(p.releases && p.rival.result == "<nil>") {
			all = slices.Insert(slices.Clone(all), at, p.rival)
		}
		m := newSerialModel()
		for _, line := range before {
			m.run(strings.Fields(line))
		}
		wrong := slices.IndexFunc(all, func(o *pipedOrder) bool { return o.result != unapplied && !slices.Contains(m.run(o.words), o.result) })
		if wrong < 0 {
			return
		}
		if slices.Index(p.orders, all[wrong]) >= slices.Index(p.orders, furthest) {
			furthest = all[wrong]
		}
	}
	p.fail("no serial order gives %v\nafter %q, with the rival %v\nin %v", furthest, before, p.rival, p.orders)
}
