package resp

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/base/fair"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/redis/budget"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/script"
	"github.com/brightgate/tutti/internal/redis/turns"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// Lua never runs under a lock of the backend's. The connection's goroutine runs it on a kv.Draft,
// and then submits an attempt: an ordinary op that checks the draft and makes its write. If the
// draft no longer holds, the script is run again. The connection goes on to its next request once
// an attempt has been accepted, without waiting for the commit.
//
// A script that changed nothing is run again on a frozen copy of its ensemble. That needs no check, so
// it gets through on the busiest key without holding up any write.

const (
	// gatedRuns is how many times in a row a script may run with its ensemble's gate closed. One is enough
	// unless a write had just passed the gate, or a key that the script reads has ended.
	gatedRuns = 3
	// readingTurn is how long a script may keep its turn without having changed anything.
	readingTurn = 2 * time.Millisecond
	// A request is long once it has had shortSlices. It must then find a place within placePatience of its start,
	// which leaves it time to finish.
	shortSlices, placePatience = 5, costlyPatience * 2 / 3
	// commonPlaceFor is how long a script keeps its place in LongRuns. It then goes on without, so that greedy
	// clients, whose scripts wait behind their other work, cannot keep anybody from a place until it is too late.
	commonPlaceFor = 250 * time.Millisecond

	// keyCost is the memory that a draft needs for a key, besides its name.
	keyCost = 128
	// compiledGrowth is how much more memory than its text a script may take once it is compiled.
	compiledGrowth = 64
	// perCompiledByte is paid ahead, since a compiler may not pause often. What is left over is given back.
	perCompiledByte = 500 * time.Nanosecond
	// perGarbageByte is what it takes to collect the memory that a script has used.
	perGarbageByte = 2 * time.Nanosecond
	// Freezing an ensemble makes later writes copy parts of its table.
	freezePrice, frozenBytesPerNanosecond = 100 * time.Microsecond, 8
)

var errConflict = wire.Errorf(wire.TryAgain, "the script's keys changed before its write could start")

// scripted is a request that has Lua in it. It belongs to the connection's goroutine, which must not
// wait for its client while it has a turn or a place. Its times are the ledger's.
type scripted struct {
	conn *conn
	// node is needed only by a request with keys, which a gateway never runs.
	node   *local
	slot   int
	writes bool
	// transaction is nil if the request is the call in hand.
	transaction *transaction
	// programs has an element for each call.
	programs []program
	began    time.Duration
	// waitedBefore is what conn.waited was at the beginning, when replies had last been sent at sentBefore.
	waitedBefore time.Duration
	sentBefore   time.Time

	meter budget.Meter
	// slices counts the calls of pause, and hasPlace is set while it has one among the long scripts.
	slices   int
	hasPlace bool
	// commonPlace is nil until it has had a place in LongRuns too, and gives that back when it fires.
	commonPlace *time.Timer
	// loan covers compiledBytes, and the run under way.
	loan          fair.Loan
	compiledBytes int
	copies        copyLoan
	// garbage is how much of what the run has allocated has been paid for.
	garbage int
	// paidToStore carries over from one run to the next.
	paidToStore time.Duration

	// turnstile is nil unless the request may write.
	turnstile *turns.Turnstile
	hasTurn   bool
	turnSince time.Duration
	// attempt is the run under way, or else the last.
	attempt *attempt
	// spoiled counts the runs whose write did not hold, and lastRun is the time that the last run took.
	spoiled int
	lastRun time.Duration
	// frozen, unless nil, is what the next run reads.
	frozen *kv.Basis
}

// program is a call's script, or why there is none.
type program struct {
	*script.Script
	err *wire.Error
}

func newScripted(c *conn, slot int, writes bool, t *transaction) *scripted {
	s := &scripted{conn: c, slot: slot, writes: writes, transaction: t, began: c.budget.Ledger.Now(), meter: budget.NewScriptMeter(&c.budget)}
	s.sentBefore, s.waitedBefore = c.replies.lastSent(), c.waited()
	return s
}

func (s *Server) turnstileOf(at int) *turns.Turnstile {
	return s.turnstiles.Of(slot.Ensemble(at, s.Backend.Meta().Cluster.Ensembles))
}

// deniesRun reports whether an error is for want of time or memory, and so ends the whole request.
func deniesRun(err *wire.Error) bool {
	return err == budget.ErrNoTime || err == budget.ErrNoBuffer || err == errCostly
}

func (l *local) tryScripts(slot int, writes bool, t *transaction) (done bool, err *wire.Error) {
	c := l.conn
	s := newScripted(c, slot, writes, t)
	s.node = l
	switch {
	case c.terms.shared && !l.scriptShare.admits(s.began), c.terms.waits && !c.frames.isWorker():
		return true, errCostly
	case len(l.unsent) > 0 || l.heldBack >= mostSubmitted:
		l.submitUnsent() // Earlier requests take effect first.
	}
	if c.terms.IsBroken() {
		return true, errEarlierFirst
	}
	err = s.serve()
	if c.terms.shared {
		l.scriptShare.charge(s.began, s.meter.Used())
	}
	return true, err
}

// serve answers or submits the request.
func (s *scripted) serve() *wire.Error {
	room, err := true, s.findPrograms()
	if err == nil {
		s.leavePlace()
		s.slices = 0 // A script that took long to compile may be short.
		c, sha := s.conn, s.firstSHA()
		if sha != "" && sha == c.cutShort {
			s.slices = shortSlices + 1 // A crowd's first slices alone could take all the time.
		}
		if s.turnstile != c.keptTurn.Turnstile {
			c.keptTurn.Release()
		}
		room, err = s.runUntilAccepted()
		c.cutShort = ""
		if err == budget.ErrNoTime && s.slices > 0 {
			c.cutShort = sha
		}
	}
	s.end()
	if !room || s.lastRun > script.Slice {
		s.conn.breakBatch()
	}
	return err
}

func (s *scripted) firstSHA() string {
	for _, p := range s.programs {
		if p.Script != nil {
			return p.SHA
		}
	}
	return ""
}

func (s *scripted) end() {
	c := s.conn
	c.keptTurn.Release()
	if s.hasTurn && c.budget.Ledger.Now()-s.turnSince < script.Slice {
		s.turnstile.OpenGate()
		s.hasTurn, c.keptTurn = false, turns.Kept{Turnstile: s.turnstile, Account: c.budget.Account, Since: s.turnSince}
	}
	s.endTurn()
	s.meter.Settle()
	s.conn.budget.Cover(&s.loan, 0)
	s.conn.budget.Cover(&s.copies.loan, 0)
	s.leavePlace()
}

// takePlace returns at once for a request that is still short. If all long ones shared the processors,
// then in a crowd all would run out of time half done.
func (s *scripted) takePlace() *wire.Error {
	if s.slices <= shortSlices || s.hasPlace {
		return nil
	}
	b := &s.conn.budget
	if err := s.payWithin(placePatience, b.LongScripts(), budget.TurnCost); err != nil {
		return err
	}
	s.hasPlace = true
	if s.commonPlace != nil {
		return nil
	}
	if err := s.payWithin(placePatience, b.LongRuns, budget.TurnCost); err != nil {
		return err
	}
	s.commonPlace = time.AfterFunc(commonPlaceFor, b.LeaveLongRuns)
	return nil
}

func (s *scripted) leavePlace() {
	if s.commonPlace != nil && s.commonPlace.Stop() {
		s.conn.budget.LeaveLongRuns()
	}
	s.commonPlace = nil
	if s.hasPlace {
		s.hasPlace = false
		s.conn.budget.LongScripts().Leave(s.conn.budget.Account, budget.TurnCost, budget.TurnCost)
	}
}

func (s *scripted) elapsed() time.Duration {
	own := s.conn.budget.Ledger.Now() - s.began
	if s.waitedBefore > 0 && s.conn.replies.lastSent().Equal(s.sentBefore) {
		return own + s.waitedBefore
	}
	return own
}

// pay is conn.pay, with one patience for the whole request. Whoever has to wait gives up its turn.
func (s *scripted) pay(q *fair.Queue, cost time.Duration) *wire.Error {
	return s.payWithin(costlyPatience, q, cost)
}

func (s *scripted) payWithin(patience time.Duration, q *fair.Queue, cost time.Duration) *wire.Error {
	b := &s.conn.budget
	shared := s.conn.terms.shared
	if cost <= 0 || (!shared || cost == budget.TurnCost) && q.TryEnter(b.Account, cost) {
		return nil
	} else if shared {
		return errCostly
	}
	s.endTurn()
	if s.hasPlace && s.conn.collected().Len() == 0 {
		s.conn.executor.submitUnsent()
	} else {
		s.leavePlace()
		s.conn.breakBatch()
	}
	if !s.conn.await(q, cost, func() time.Duration { return patience - s.elapsed() }) {
		return budget.ErrNoTime
	}
	return nil
}

// pause is called between the slices of a run, or of compiling.
func (s *scripted) pause() *wire.Error {
	if s.conn.terms.shared {
		return errCostly
	}
	b, allocated := &s.conn.budget, 0
	if a := s.attempt; a != nil {
		allocated = a.session.Allocated()
		onlyReads := s.spoiled == 0 && len(a.draft.Changes()) == 0
		if onlyReads && b.Ledger.Now()-s.turnSince > readingTurn {
			s.endTurn()
		}
	}
	if !b.Cover(&s.loan, s.compiledBytes+allocated) || b.Evicted() {
		return budget.ErrNoBuffer
	}
	if s.elapsed() > costlyPatience {
		return budget.ErrNoTime
	}
	s.meter.Credit -= budget.PriceOf(allocated, s.garbage, perGarbageByte)
	s.garbage = allocated
	s.meter.Suspend()
	s.conn.executor.releaseHeldBack()
	runtime.Gosched()
	s.slices++
	if err := s.takePlace(); err != nil {
		return err
	}
	return s.meter.NextSlice(s.pay)
}

func (s *scripted) takeTurn() *wire.Error {
	if s.hasTurn {
		return nil
	}
	if kept := &s.conn.keptTurn; kept.Turnstile == s.turnstile {
		s.hasTurn, s.turnSince, *kept = true, kept.Since, turns.Kept{}
		return nil
	}
	if err := s.pay(s.turnstile.Turn, budget.TurnCost); err != nil {
		return err
	}
	s.hasTurn = true
	s.turnSince = s.conn.budget.Ledger.Now()
	return nil
}

func (s *scripted) endTurn() {
	if s.hasTurn {
		s.hasTurn = false
		s.turnstile.OpenGate()
		s.turnstile.Turn.Leave(s.conn.budget.Account, budget.TurnCost, budget.TurnCost)
	}
}

// findPrograms compiles whatever is not cached, before any turn is taken. An error in a script is kept
// for its run: a client must be sent to the leader before it is told NOSCRIPT.
func (s *scripted) findPrograms() *wire.Error {
	c := s.conn
	calls := []command.Call{c.call}
	if s.transaction != nil {
		calls = s.transaction.Calls
	}
	s.programs = make([]program, len(calls))
	for i := range calls {
		call, p := calls[i].Inner(), &s.programs[i]
		if !call.Spec.IsScript() {
			continue
		}
		*p = s.findProgram(&call)
		if deniesRun(p.err) {
			return p.err
		}
	}
	if s.writes && s.slot != command.NoSlot && c.role >= auth.Write {
		s.turnstile = c.server.turnstileOf(s.slot)
	}
	return nil
}

func (s *scripted) findProgram(call *command.Call) (p program) {
	cache := &s.conn.server.scripts
	if call.Spec.BySHA() {
		p.Script = cache.BySHA(call.Args[1])
		if p.Script == nil {
			p.err = errNoScript
		}
		return p
	}
	p.Script = cache.BySource(call.Args[1])
	if p.Script != nil {
		return p
	}
	p.Script, p.err = s.compile(call.Args[1])
	if p.err == nil {
		cache.Add(p.Script, false)
	}
	return p
}

func (s *scripted) compile(source []byte) (*script.Script, *wire.Error) {
	size := min(len(source), script.MaxSource)
	if err := s.meter.Prepay(budget.PriceOf(size, 0, perCompiledByte), s.pay); err != nil {
		return nil, err
	}
	s.compiledBytes += compiledGrowth * size
	if err := s.pause(); err != nil {
		return nil, err
	}
	return script.Compile(source, s.pause)
}

// runUntilAccepted also reports whether the connection has room for more requests.
func (s *scripted) runUntilAccepted() (room bool, err *wire.Error) {
	c := s.conn
	for first := true; first || s.elapsed() < costlyPatience; first = false {
		if err := s.run(); err != nil {
			return true, err
		}
		a := s.attempt
		// A run on a frozen copy would give up its place in the leader's queue, which a write needs afterwards.
		changes := len(a.draft.Changes()) > 0 || s.turnstile != nil && a.draft.WaitsToWrite()
		if s.frozen != nil && a.draft.OnlyRead() {
			a.unchecked = true
			err := c.runKeyless(a, s.writes)
			c.kind = c.op.kind()
			return true, err
		}
		s.frozen = nil
		if !changes {
			s.endTurn()
			done, err := c.executor.try(s.slot, a, s.writes)
			if done && !a.outdated {
				return true, err
			}
		}
		if !a.outdated {
			room = s.submit(a)
			if a.verdict.Load() != runAgain {
				return room, nil
			}
			c.queued = false
		}
		if c.terms.shared {
			return room, errCostly
		} else if changes {
			s.spoiled++
		} else if a.ran {
			if err := s.freeze(); err != nil {
				return true, err
			}
		}
	}
	return true, errConflict
}

// freeze takes the copy for the next run.
func (s *scripted) freeze() *wire.Error {
	c := s.conn
	if err := s.pay(c.budget.Store, freezePrice); err != nil {
		return err
	}
	var frozen kv.Basis
	err := s.node.readNow(s.slot, func(tx *kv.Txn) { frozen = tx.Freeze() })
	if err == nil {
		s.frozen = &frozen
		c.budget.Store.Adjust(c.budget.Account, time.Duration(frozen.Keys.Bytes()/frozenBytesPerNanosecond))
	}
	return err
}

// begin waits until a run may start.
func (s *scripted) begin() *wire.Error {
	gated := s.spoiled%(gatedRuns+1) != 0 && s.frozen == nil
	ahead := script.Slice
	if gated {
		// A run that had to wait half-way would open the gate, and be spoiled again.
		ahead += s.lastRun + s.lastRun/2
	} else {
		s.endTurn()
	}
	if err := s.takePlace(); err != nil {
		return err
	}
	if err := s.meter.Prepay(ahead, s.pay); err != nil {
		return err
	}
	if s.turnstile == nil || s.frozen != nil {
		return nil
	}
	err := s.takeTurn()
	if err == nil && gated {
		s.turnstile.CloseGate()
	}
	return err
}

// checkCaller refuses a request whose write the backend would refuse as late. On a hot key there is otherwise no time
// left for those whose callers still wait.
func (s *scripted) checkCaller() *wire.Error {
	if s.writes && s.conn.tooLate(s.conn.server.Backend) {
		return failures[kv.Late]
	}
	return nil
}

// run runs the request on a draft, and leaves an attempt that has been paid for.
func (s *scripted) run() *wire.Error {
	// The caller may go during the wait, and if it has gone already, it should not wait.
	for _, step := range [...]func() *wire.Error{s.checkCaller, s.begin, s.checkCaller} {
		if err := step(); err != nil {
			return err
		}
	}
	c := s.conn
	a := &attempt{unchecked: s.slot == command.NoSlot, terms: c.terms}
	a.reply.RESP3 = c.resp3
	a.session = script.Session{Slot: s.slot, MayWrite: c.role >= auth.Write, Permit: c.identity.forScripts(), Pause: s.pause}
	s.attempt = a
	s.garbage = 0
	if s.slot == command.NoSlot {
		a.session.TimeOfDay = sync.OnceValues(c.executor.timeOfDay)
	}
	if s.slot != command.NoSlot {
		a.session.Draft = &a.draft
		if !a.draft.StartBehind(s.ownGate(), s.peek) {
			if c.terms.shared {
				return errCostly
			}
			s.leavePlace()
			// Submitting the attempt finds out where the leader is, or waits until it is here.
			return nil
		}
		a.draft.Borrow = func(bytes int) bool { return s.copies.cover(&c.budget, bytes) }
	}
	usedBefore := s.meter.Used()
	s.meter.Resume()
	if s.transaction == nil {
		a.err = s.programs[0].run(&a.session, &c.call, &a.reply)
	} else {
		a.err = s.runQueued(&a.session, &a.reply)
	}
	s.meter.Suspend()
	s.leavePlace()
	s.lastRun = s.meter.Used() - usedBefore
	if s.copies.refused {
		return budget.ErrNoBuffer
	}
	if deniesRun(a.err) {
		return a.err
	}
	a.ran = true
	keys, bytes := a.draft.Size()
	a.cost = bytes + keys*keyCost + min(a.reply.Len(), budget.Allowance) // A longer reply has a loan of its own.
	price := budget.PriceOfArgs(keys) + budget.PriceOfRead(a.reply.Len())
	if len(a.draft.Changes()) > 0 {
		price += budget.PriceOfWrite(len(a.draft.Changes()), bytes)
	}
	if s.transaction != nil {
		a.cost += s.transaction.cost // The draft's keys are parts of it.
	}
	// What the last slice allocated is kept while this waits.
	if !c.budget.Cover(&s.loan, max(int(s.loan)+budget.Allowance, s.compiledBytes+bytes+a.reply.Len())) {
		return budget.ErrNoBuffer
	}
	err := s.pay(c.budget.Store, price-s.paidToStore)
	s.paidToStore = max(s.paidToStore, price)
	return err
}

// copyLoan covers what the commands of a run copy.
type copyLoan struct {
	loan    fair.Loan
	refused bool
}

func (l *copyLoan) cover(b *budget.Budget, bytes int) bool {
	l.refused = l.refused || !b.Cover(&l.loan, bytes)
	return !l.refused
}

// peek is how a draft reads.
func (s *scripted) peek(op kv.Op) {
	tx := &s.node.tx
	if s.frozen != nil {
		tx.Begin(*s.frozen)
		op.Run(tx)
		return
	}
	tx.MayPass = false
	s.conn.server.Backend.Read(s.slot, tx, op)
}

func (p program) run(session *script.Session, call *command.Call, out *wire.Output) *wire.Error {
	if call.Spec.NamesItself() {
		return command.Once(&session.Draft.Txn, call.Args, out, func(inner *command.Call, out *wire.Output) *wire.Error {
			return p.run(session, inner, out)
		})
	}
	if p.err != nil {
		return p.err
	}
	arguments, keys := call.Args[call.Spec.Keys.First:], call.KeyCount()
	return session.Run(script.Invocation{Script: p.Script, Keys: arguments[:keys], Argv: arguments[keys:], ReadOnly: !call.Spec.Writes}, out)
}

// runQueued is command.Transaction.Exec for a transaction with scripts. A script that fails takes
// back its own changes, and does not stop the other calls.
func (s *scripted) runQueued(session *script.Session, out *wire.Output) *wire.Error {
	const callsPerSlice = 64
	calls := s.transaction.Calls
	out.Array(len(calls))
	for i := range calls {
		if i%callsPerSlice == callsPerSlice-1 {
			if err := s.pause(); err != nil {
				return err
			}
		}
		var err *wire.Error
		reply := out.Mark()
		if call := &calls[i]; call.HasScript() {
			err = s.programs[i].run(session, call, out)
		} else {
			err = session.Exec(call, out)
		}
		if deniesRun(err) {
			return err
		}
		if refusal := calls[i].EndQueued(out, reply, err); refusal != nil {
			if session.Draft != nil { // Even a script without keys may choose that word.
				session.Draft.RollBack(kv.Savepoint{})
			}
			return refusal
		}
	}
	err := session.CheckWrite()
	if err != nil {
		session.Draft.RollBack(kv.Savepoint{})
	}
	return err
}

// submit returns once the attempt has a verdict, and reports whether there is room for more requests.
func (s *scripted) submit(a *attempt) (room bool) {
	l := s.node
	if s.turnstile != nil && !s.hasTurn && len(a.draft.Changes()) > 0 {
		l.releaseHeldBack()
		s.turnstile.AwaitGate()
	}
	a.decided = make(chan struct{})
	// The attempt may be in line for long, and through these it would keep all the programs alive.
	a.session = script.Session{}
	a.draft.Detach()
	request, room := l.lineUp(job{slot: s.slot, body: a, writes: s.writes, cost: a.cost})
	request.Waited = max(s.elapsed()-freeWait, 0)
	// Scripts are submitted one by one, but those of a pipeline can still share packets and a sync.
	request.More = true
	l.heldBack++
	l.countWrites(l.unsent)
	l.handOver(l.unsent)
	l.forgetUnsent()
	if a.verdict.Load() == undecided {
		s.endTurn()
		l.releaseHeldBack()
		<-a.decided
	}
	return room
}

// attempt is the command.Body that checks a draft, and makes its write and its reply the request's.
type attempt struct {
	draft   kv.Draft
	session script.Session
	// unchecked is set if the draft has no keys, or only read them from a frozen copy.
	unchecked bool
	// ran is false if there was no leader here to read from.
	ran   bool
	reply wire.Output
	err   *wire.Error
	cost  int
	terms terms

	// outdated is set by a run that found that the draft does not hold.
	outdated bool
	// decided is nil until the attempt is submitted. It is closed when verdict is set, which happens once.
	decided chan struct{}
	verdict atomic.Int32
}

const (
	undecided = iota
	// answered means that the request gets its reply from this attempt, whatever the outcome.
	answered
	// runAgain means that the attempt has had no effect, and gives no reply.
	runAgain
)

// decide gives a submitted attempt its verdict, unless it has one.
func (a *attempt) decide(verdict int32) {
	if a.decided != nil && a.verdict.CompareAndSwap(undecided, verdict) {
		close(a.decided)
	}
}

// Exec implements command.Body.
func (a *attempt) Exec(tx *kv.Txn, out *wire.Output) *wire.Error {
	holds := a.unchecked || a.draft.ApplyTo(tx)
	if tx != nil && tx.Blocked() {
		return nil // It is run again, or refused, when the backend has done waiting.
	}
	if !holds {
		// The transaction is empty, so the backend finishes the request here and now.
		if a.decided == nil {
			a.outdated = true
			return nil
		}
		a.decide(runAgain)
		if a.verdict.Load() == runAgain {
			return nil
		}
		// It held once, but was made to wait, as during a handover. Its connection has gone on since.
		a.terms.Break()
		return errConflict
	}
	a.decide(answered)
	switch {
	case a.err != nil:
		return a.err
	case a.reply.Len() > budget.Allowance:
		out.Share(&a.reply)
	default:
		out.Append(&a.reply)
	}
	return nil
}

// ownGate returns the channel of the gate that the script has closed, or nil.
func (s *scripted) ownGate() <-chan struct{} {
	if s.hasTurn {
		return s.turnstile.Opened()
	}
	return nil
}
