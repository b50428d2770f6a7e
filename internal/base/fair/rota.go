package fair

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// Rota shares the processors among ordinary work: first by user, then by address, then by connection. It refuses
// nothing, and leaves no processor idle while anybody waits.
//
// Work is done in rounds, and a round ends when Go has looked for new input. A connection is charged for its work
// afterwards, and once a round's time is spent, it sleeps until its turn in a later one. So a flood stays out of Go's
// run queue, and heartbeats, peers' messages and modest clients wait for one round of it at most.
type Rota struct {
	now        func() time.Duration
	awaitInput func()
	processors time.Duration
	// waiting counts the members that are asleep. It changes with mu held.
	waiting atomic.Int32

	mu      sync.Mutex
	root    share
	users   map[string]*share
	clients map[ClientID]*share
	// left is what remained of the round at asOf. It is negative if the round is overdrawn.
	left, asOf time.Duration
	// ending is set while a goroutine waits to begin the next round. That is so whenever a member waits.
	ending bool
	// shortUntil is for how long the rounds are short.
	shortUntil time.Duration
}

const (
	// A round has so much time on each processor. Long rounds make large batches, which are cheaper, so they are
	// short only for shortFor after somebody has been seen who takes less than its share.
	longRound, shortRound, shortFor = 10 * time.Millisecond, 100 * time.Microsecond, 250 * time.Millisecond
	// longestCharge is the most that one turn costs. A longer time is the fault of a busy machine, or has been paid for in a Queue.
	longestCharge = time.Millisecond
	// longestStep is about the most that an ordinary request takes in a large batch.
	longestStep = 10 * time.Microsecond
	// overdraft is how many more rounds' time may go to members that have had less than others, without their waiting.
	overdraft = 2
	// A round also grows by one part in freeShare of the time that passes. Below that load it never has to end, and
	// background work that keeps Go from looking for input cannot starve the clients.
	freeShare = 4
)

// NewRota returns a rota that nobody is waiting in.
func (l *Ledger) NewRota() *Rota {
	r := &Rota{now: l.Now, awaitInput: thePoller().await, processors: time.Duration(runtime.GOMAXPROCS(0)),
		users: make(map[string]*share), clients: make(map[ClientID]*share)}
	r.left = r.round()
	return r
}

// Member is one connection's place in a Rota. Its methods are for one goroutine.
type Member struct {
	// Backlog is how many writes its sender says that it has for this process, whether or not they have arrived.
	Backlog int

	rota  *Rota
	id    ClientID
	share *share
	// unpaid is its work since its last turn. From Ask until the turn comes, it is the rota's to read.
	unpaid time.Duration
	// owed counts the writes for which it has yet to wait at a Brake.
	owed int
	// stretch is how long it may go on within a batch before it asks again.
	stretch time.Duration
	// since is from when its time has yet to be counted, and steps counts the calls of Step since its last turn.
	since time.Duration
	steps int
	turn  chan struct{}
}

// Join returns a new member, which must Leave.
func (r *Rota) Join(id ClientID) *Member {
	m := &Member{rota: r, stretch: shortRound, since: r.now(), turn: make(chan struct{}, 1)}
	m.join(id)
	return m
}

// Move makes the member another client's. It takes its unpaid work along, or logging in would be a way never to pay.
func (m *Member) Move(id ClientID) {
	if id != m.id {
		m.Leave()
		m.join(id)
	}
}

func (m *Member) join(id ClientID) {
	r := m.rota
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.users[id.User] == nil {
		r.users[id.User] = newShare(&r.root)
	}
	if r.clients[id] == nil {
		r.clients[id] = newShare(r.users[id.User])
		r.clients[id].writer = newWriter(r.users[id.User])
	}
	m.id, m.share = id, newShare(r.clients[id])
	m.share.member = m
	for at := m.share.parent; at != nil; at = at.parent {
		at.members++
	}
}

// Leave ends the membership.
func (m *Member) Leave() {
	r := m.rota
	r.mu.Lock()
	defer r.mu.Unlock()
	for at := m.share.parent; at != nil; at = at.parent {
		at.members--
	}
	if r.clients[m.id].members == 0 {
		delete(r.clients, m.id)
	}
	if r.users[m.id.User].members == 0 {
		delete(r.users, m.id.User)
	}
}

// Start begins to count time as the member's work. It returns the time since Stop.
func (m *Member) Start() (paused time.Duration) {
	stopped := m.since
	m.since = m.rota.now()
	return m.since - stopped
}

// Stop ends what Start began.
func (m *Member) Stop() { m.countTo(m.rota.now()) }

func (m *Member) countTo(now time.Duration) {
	m.unpaid += now - m.since
	m.since = now
}

// Charge adds work that cannot be timed.
func (m *Member) Charge(cost time.Duration) { m.unpaid += cost }

// Step comes before each piece of work, and reports whether the member must Ask first.
func (m *Member) Step() (spent bool) {
	const stepsPerReading = 8
	if m.steps++; m.steps%stepsPerReading == 0 {
		m.countTo(m.rota.now())
	}
	return m.unpaid >= m.stretch
}

// Steps follows so many pieces of work, and reports whether the member must Ask before the next.
func (m *Member) Steps(n int) (spent bool) {
	m.steps += n
	m.countTo(m.rota.now())
	return m.unpaid >= m.stretch
}

// Due reports whether the member must Ask before it begins a batch. While anybody waits it always must, since
// otherwise a crowd of small batches would seldom wait, but for long.
func (m *Member) Due() bool { return m.unpaid >= shortRound || m.rota.waiting.Load() > 0 }

// Ask pays for what has been charged. It returns zero if the member may go on. Otherwise it returns how many are
// waiting, the member included, and Await must be the next call.
func (m *Member) Ask() (waiting int) {
	r := m.rota
	r.mu.Lock()
	defer r.mu.Unlock()
	r.grow()
	m.countTo(r.asOf)
	m.unpaid = min(m.unpaid, longestCharge)
	// Among its client's connections, a small batch that was interrupted must not sit out dozens of the others' turns.
	modest, sparing := m.share.arrive(min(m.unpaid, shortRound+time.Duration(m.steps)*longestStep))
	if sparing {
		r.shortUntil = r.asOf + shortFor
	}
	m.stretch, m.steps = min(r.round()/r.processors, longestCharge), 0
	if r.left > 0 && r.waiting.Load() == 0 || modest && r.left > -overdraft*r.round() {
		r.admit(m)
	} else {
		m.share.lineUp()
		waiting = int(r.waiting.Add(1))
	}
	r.endIfDue()
	return waiting
}

// Await returns when it is the member's turn.
func (m *Member) Await() {
	<-m.turn
	m.Start()
}

func (r *Rota) round() time.Duration {
	switch {
	case r.asOf >= r.shortUntil:
		return r.processors * longRound
	case collecting.Load():
		return r.processors * collectorsRound
	}
	return r.processors * shortRound
}

func (r *Rota) grow() {
	most := r.round()
	if r.ending {
		most = r.processors * longRound
	}
	now := r.now()
	r.left = min(r.left+min(now-r.asOf, time.Second)*r.processors/freeShare, most)
	r.asOf = now
}

func (r *Rota) admit(m *Member) {
	m.share.admit(m.unpaid)
	r.left -= m.unpaid
	m.unpaid = 0
}

// endIfDue begins to wait for input when half of the round is left. If a processor is idle, that is over before
// anybody has to sleep.
func (r *Rota) endIfDue() {
	if !r.ending && (r.left <= r.round()/2 || r.waiting.Load() > 0) {
		r.ending = true
		go func() {
			r.awaitInput()
			r.nextRound()
		}()
	}
}

func (r *Rota) nextRound() {
	// Those who have input go first. Go would run the goroutine that was woken last before them.
	runtime.Gosched()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.grow()
	r.left, r.ending = max(r.left, r.round()), false
	for r.left > 0 && r.waiting.Load() > 0 {
		m := r.root.first().member
		r.admit(m)
		r.waiting.Add(-1)
		m.turn <- struct{}{}
	}
	r.endIfDue()
}
