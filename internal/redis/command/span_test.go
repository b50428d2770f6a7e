package command

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/participant"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// These tests keep all the slots in one table, and take the steps of requests across slots one at a time.
// A leader is Cramped unless a test says otherwise, so its parts get marks although they are at their homes.

// spanning is a coordinator with the steps that it has yet to send.
type spanning struct {
	*basket.Coordinator
	line  string
	steps []basket.Step
	// clock counts its pauses.
	clock time.Duration
}

func (l *leader) begin(line string, seed int) *spanning {
	r, _, err := basket.ParseAny(l.versioned(line))
	if err != nil {
		l.t.Fatalf("%s: %v", line, err)
	}
	r.Ensembles = 2
	s := &spanning{Coordinator: basket.NewCoordinator(r, [16]byte{14: byte(seed >> 8), 15: byte(seed)}, time.Minute), line: line}
	s.steps = s.Start()
	return s
}

func (s *spanning) takeStep(i int) basket.Step {
	step := s.steps[i]
	s.steps, s.clock = slices.Delete(s.steps, i, i+1), s.clock+step.After
	return step
}

func (s *spanning) hear(step basket.Step, reply basket.Reply) {
	s.steps = append(s.steps, s.Handle(step, reply, s.clock)...)
}

func (l *leader) serve(step basket.Step) basket.Reply {
	call := callOf(step.Args)
	if at, err := call.Slot(); err != nil || at != step.Slot || call.Spec.Writes != step.Writes {
		l.t.Fatalf("%q is not as its step says: %v", step.Args, err)
	}
	header, body, _ := strings.Cut(l.answer(call, false), "\r\n")
	if header[0] != '$' {
		return basket.Reply{Fate: basket.NotApplied}
	}
	return basket.Reply{Body: []byte(body[:len(body)-2])}
}

// upTo takes steps in order until the next is the given command, or there is none.
func (l *leader) upTo(command string, s *spanning) *spanning {
	for len(s.steps) > 0 && string(s.steps[0].Args[0]) != command {
		step := s.takeStep(0)
		s.hear(step, l.serve(step))
	}
	return s
}

func (l *leader) overdue() (messages []participant.Message) {
	for e := range l.Keys.All() {
		if e.IsUnsettled() {
			messages = append(messages, participant.Overdue(e)...)
		}
	}
	return messages
}

func (l *leader) deliver(m participant.Message) []participant.Message {
	l.commit(m.Run)
	if answer, due := m.Answer(); due {
		return []participant.Message{answer}
	}
	return nil
}

// elect starts another leadership.
func (l *leader) elect() { l.Epoch, l.Tickets = l.Epoch+1, new(kv.Tickets) }

func (l *leader) lapseTickets() {
	for now := range mono.Time(2) {
		l.Tickets.Review(1+now*mono.Time(time.Second), time.Second, l.Committed)
	}
}

// settle does what the cluster does about abandoned marks and commits.
func (l *leader) settle() {
	for messages := l.overdue(); len(messages) > 0; {
		messages = append(messages[1:], l.deliver(messages[0])...)
	}
	if l.Keys.Records().Marked != 0 {
		l.t.Fatal("marks or commits are left")
	}
}

// restored returns a leader that has been restored from a backup of this one.
func (l *leader) restored() *leader {
	snapshot, committed := l.Basis.Snapshot(), map[string]bool{}
	var backup []table.Entry
	for e := range snapshot.All() {
		if e, live := snapshot.Portable(e); live {
			backup = append(backup, e)
			for _, part := range participant.CommittedParts(e) {
				committed[string(part.Name())] = true
			}
		}
	}
	fresh := newLeader(l.t)
	fresh.Now.Elapsed = 0
	for _, e := range slices.Concat(backup, backup) { // A batch may be sent twice.
		if e, restores := e.Settled(func(part []byte) bool { return committed[string(part)] }); restores {
			fresh.commit(func(tx *kv.Txn) { tx.Restore(e) })
		}
	}
	return fresh
}

func (s *spanning) outcome() string {
	result, fate, _ := s.Outcome()
	if fate != basket.Answered || result.Error != "" {
		return fmt.Sprint("fate ", fate, result.Error)
	}
	return fmt.Sprint(result.Numbers())
}

func TestAHoldThatIsBeingConfirmedNeitherEndsHalfwayNorOutlivesARefusal(t *testing.T) {
	for _, commits := range []bool{true, false} {
		l := newLeader(t)
		l.expect("POOL.SET {p} 2\nCAS.DO r SET a held PX 100 SET b held PX 100 TAKE {p} {p}c 2 PX 100")
		s := l.upTo(basket.DecideCommand, l.begin("CAS.DO s IFEQ a held IFEQ b held SET a sold PERSIST {p}c", 1))
		l.expect("GET b => held\nSET b x => blocked")
		if commits {
			l.upTo(basket.ApplyCommand, s)
		}
		l.expect("wait 1s")
		l.sweep()
		l.expect(`
			GET a => blocked
			GET b => blocked
			POOL.TAKE {p} {p}d 1 => blocked
			POOL.GET {p} => blocked`)
		want := "MGET a b => _ _\nPOOL.GET {p} => :2 :0 :0"
		if commits {
			result, _, _ := s.Outcome()
			want = fmt.Sprintf("CAS.GET a b => sold :%d _ :0\nPOOL.GET {p} => :2 :0 :2", result.Versions[0])
		}
		l.settle()
		l.expect(want)
	}
}

// The other key of the hold has no mark, and ends. After that, no request may take effect that has found the first still held.
func TestARequestDoesNotTakeEffectAfterOneOfItsKeysIsDue(t *testing.T) {
	l := newLeader(t)
	l.expect("CAS.DO {h}r SET {h}a held PX 100 SET {h}b held PX 100")
	s := l.upTo(basket.DecideCommand, l.begin("CAS.DO s IFEQ {h}a held SET receipt both", 1))
	l.expect("wait 1s\nGET {h}b => _")
	if l.upTo("", s); s.outcome() != "[0 1]" {
		t.Errorf("the request gave %s", s.outcome())
	}
}

func TestABackupLeavesOutAnAbsentKeyThatIsChecked(t *testing.T) {
	l := newLeader(t)
	l.upTo(basket.DecideCommand, l.begin("CAS.DO s IFVER closed 0 SET seat held", 1))
	snapshot := l.Basis.Snapshot()
	checked, _ := l.Keys.Get([]byte("closed"))
	if _, live := snapshot.Portable(checked); live || checked.Kind != table.Marked {
		t.Errorf("%+v is in the backup, or is no mark", checked)
	}
}

func TestUndecidedTakesAndChecksDoNotExcludeEachOther(t *testing.T) {
	l := newLeader(t)
	for i := range 3 {
		s := l.upTo(basket.DecideCommand, l.begin(fmt.Sprintf("CAS.DO r%d IFVER closed 0 TAKE {p} {p}%[1]d 1 OF 5", i), i))
		if len(s.steps) == 0 {
			t.Fatalf("take %d has ended with %s", i, s.outcome())
		}
	}
	l.expect(`
		EXISTS {p} => blocked
		POOL.TAKE {p} {p}a 2 OF 5 => :7 :0
		POOL.TAKE {p} {p}b 3 => blocked
		POOL.TAKE {p} {p}b 4 => _`)
	l.settle()
	l.expect("POOL.GET {p} => :5 :0 :2")
}

func TestAKeyTakesNoNewChecksWhileAWriteWaits(t *testing.T) {
	l := newLeader(t)
	l.Queue = new(kv.Queue)
	first := l.upTo(basket.DecideCommand, l.begin("CAS.DO r IFVER closed 0 SET a 1", 1))
	l.expect("SET closed 1 => blocked")
	l.upTo(basket.DecideCommand, l.begin("CAS.DO s IFVER closed 0 SET b 1", 2))
	l.upTo("", first)
	l.expect("SET closed 1 => +OK")
}

func TestAnAttemptThatWasGivenUpNeverCommits(t *testing.T) {
	for name, meanwhile := range map[string]func(*leader){
		"after its part has asked": func(l *leader) { l.settle() },
		"under another leader":     func(l *leader) { l.elect(); l.settle() },
		"after its ticket has lapsed": func(l *leader) {
			l.lapseTickets()
			l.settle()
		},
		"although a late copy of its open has come": func(l *leader) {
			l.settle()
			l.serve(l.begin("CAS.DO r IFVER a 0 SET a ann SET b ann", 1).steps[0])
		},
	} {
		l := newLeader(t)
		s := l.upTo(basket.DecideCommand, l.begin("CAS.DO r IFVER a 0 SET a ann SET b ann", 1))
		meanwhile(l)
		l.say("SET a bob")
		if got := l.upTo("", s).outcome(); got != "[0 1]" || l.say("MGET a b") != "bob _" {
			t.Errorf("%s: %s, and the keys are %s", name, got, l.say("MGET a b"))
		}
	}
}

func TestACommitThatWentUnseenAndWasForgottenIsNotRepeated(t *testing.T) {
	l := newLeader(t)
	s := l.upTo(basket.DecideCommand, l.begin("MSET a 1 b 1", 1))
	step := s.takeStep(0)
	l.serve(step)
	s.hear(step, basket.Reply{Fate: basket.Unknown})
	l.elect()
	l.settle()
	l.say("SET a 2")
	if _, fate, _ := l.upTo("", s).Outcome(); fate != basket.Unknown {
		t.Errorf("its fate is %d", fate)
	}
	l.expect("MGET a b => 2 1")
}

func TestAStampedeOnOverlappingBasketsHasOneWinner(t *testing.T) {
	for seed := range uint64(50) {
		l, random := newLeader(t), rand.New(rand.NewPCG(seed, 0))
		var fans []*spanning
		for fan := range 9 {
			a, b := "abc"[fan%3], "abc"[(fan+1)%3]
			fans = append(fans, l.begin(fmt.Sprintf("CAS.DO r%d IFVER %c 0 IFVER %c 0 SET %[2]c %[1]d SET %[3]c %[1]d", fan, a, b), fan))
		}
		for busy := slices.Clone(fans); len(busy) > 0; busy = slices.DeleteFunc(busy, func(s *spanning) bool { return len(s.steps) == 0 }) {
			s := busy[random.IntN(len(busy))]
			step := s.takeStep(random.IntN(len(s.steps)))
			s.hear(step, l.serve(step))
		}
		outcomes := map[byte]int{}
		for _, s := range fans {
			outcomes[s.outcome()[1]]++
		}
		if outcomes['1'] != 1 || outcomes['0'] != 8 || l.Keys.Records().Marked != 0 {
			t.Fatalf("seed %d: %d fans have won and %d lost, or marks are left", seed, outcomes['1'], outcomes['0'])
		}
	}
}

// market interleaves coordinators, plain commands and the cluster's settling at random. Its oracle runs each request
// whole, at the moment of its decision, and must agree with everything that can be read meanwhile.
type market struct {
	*leader
	*rand.Rand
	oracle   *leader
	live     []*spanning
	messages []participant.Message
	// states has what MGET of the seats would have given since each read across slots began.
	states map[*spanning][]string
}

func (m *market) fill(pattern string) string {
	// Versions differ in the oracle, so a basket unlocks a claim by a key that stands beside it.
	pattern = strings.ReplaceAll(pattern, "$own", "IFEQ $c $v IFEQ $c.owner ann SET $c.owner ann")
	pool := fmt.Sprintf("{%d}", m.IntN(2))
	return strings.NewReplacer("$k", fmt.Sprint("k", m.IntN(4)), "$v", fmt.Sprint(1+m.IntN(2)), "$p", pool, "$c", fmt.Sprint(pool, m.IntN(4))).Replace(pattern)
}

func (m *market) pick(patterns string) string {
	all := strings.Split(patterns, ",")
	return m.fill(all[m.IntN(len(all))])
}

const allSeats = "MGET k0 k1 k2 k3"

func (m *market) open(n int) {
	line := fmt.Sprint("CAS.DO r", n)
	for range 1 + m.IntN(4) {
		line += " " + m.pick("IFVER $k 0,IFEQ $k $v,SET $k $v,SET $k $v,DEL $k,TAKE $p $c $v OF 4,TAKE $p $c $v OF 4 PX 99999,"+
			"DEL $c,PERSIST $c,PEXPIRE $c 99999,IFEQ $c $v,IFEQ $p 4,IFVER $p 0,DEL $c TAKE $p $c $v OF 4,"+
			"IFEQ $k $v SET $k 1,IFEQ $k $v SET $k 2,IFEQ $k $v DEL $k,IFEQ $c $v DEL $c,"+
			"$own DEL $c,$own PEXPIRE $c 99999,$own DEL $c TAKE $p $c $v OF 4,"+
			"TAKE $p $c $v MAX 2,TAKE $p $c $v MAX 4,TAKE $p $c $v MAX 6 PX 99999,$own DEL $c TAKE $p $c $v MAX 5,"+
			"RESIZE $c $v,$own RESIZE $c 1,$own RESIZE $c 3,$own RESIZE $c 2 MAX 5,INCRBY $k 1,INCRBY $k -1,IFVER $k 0 SET $k $v PX 99999 RESERVE 500")
	}
	if _, err := basket.Parse(fields(line)); err != nil {
		return // It resizes a claim twice.
	}
	switch n := m.IntN(12); {
	case n == 0:
		line = m.fill(fmt.Sprint("CAS.DO s", m.Int(), " $own DEL $c DEL $p"))
	case n <= 2:
		line = allSeats
	case n <= 4 && len(m.live) > 0:
		line = m.live[0].line
	}
	s := m.begin(line, n)
	if m.live = append(m.live, s); line == allSeats {
		m.states[s] = nil
	}
}

func (m *market) step(s *spanning) {
	step, trouble := s.takeStep(m.IntN(len(s.steps))), m.IntN(30)
	reply := basket.Reply{Fate: basket.NotApplied}
	if trouble > 1 {
		reply = m.serve(step)
	}
	if step.Decides && s.line != allSeats && m.say("EXISTS "+string(step.Args[1])) == ":1" && strings.HasPrefix(m.say(s.line), ":1") {
		if got := m.oracle.say(s.line); !strings.HasPrefix(got, ":1") {
			m.t.Fatalf("%s has committed, but at that moment gives %s", s.line, got)
		}
	}
	if trouble == 1 || trouble == 2 {
		reply = basket.Reply{Fate: basket.Unknown}
	}
	s.hear(step, reply)
	result, fate, known := s.Outcome()
	if states, reading := m.states[s]; reading && known && fate == basket.Answered {
		var values []string
		for _, found := range result.Found {
			values = append(values, map[bool]string{true: string(found.Value), false: "_"}[found.Present])
		}
		if !slices.Contains(states, strings.Join(values, " ")) {
			m.t.Fatalf("MGET gives %v, which was never so", values)
		}
	}
}

func (m *market) compare(l *leader, line string) {
	got := l.say(line)
	if got == blocked {
		return
	}
	want := m.oracle.say(line)
	if strings.HasPrefix(line, "POOL.TAKE") {
		got, want = got[:1], want[:1] // Versions differ, and what is left is a lower bound.
	}
	if got != want {
		m.t.Fatalf("%s: got %s, want %s", line, got, want)
	}
}

func (m *market) compareAll(l *leader) {
	for line := range strings.SplitSeq(allSeats+" {0} {0}0 {0}1 {0}2 {0}3 {1} {1}0 {1}1 {1}2 {1}3,POOL.GET {0},POOL.GET {1}", ",") {
		if got, want := l.say(line), m.oracle.say(line); got != want {
			m.t.Fatalf("%s: got %s, want %s", line, got, want)
		}
	}
}

func TestRequestsAcrossSlotsTakeEffectWholeAtTheirDecisions(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		m := &market{leader: newLeader(t), oracle: newLeader(t), Rand: rand.New(rand.NewPCG(seed, 0)), states: map[*spanning][]string{}}
		m.Cramped, m.oracle.isOracle = seed < 40, true
		for i := range 8 {
			m.compare(m.leader, fmt.Sprintf("SET {%d}%d.owner ann", i/4, i%4))
		}
		for n := range 4000 {
			for s := range m.states {
				m.states[s] = append(m.states[s], m.oracle.say(allSeats))
			}
			switch event := m.IntN(200); {
			case len(m.live) <= int(seed%4):
				m.open(n)
			case event == 0:
				m.live[0].steps = nil
			case event == 1:
				m.elect()
			case event == 199:
				m.lapseTickets()
			case event == 2:
				m.compareAll(m.restored())
			case event < 6:
				m.messages = append(m.messages, m.overdue()...)
			case event < 40 && len(m.messages) > 0:
				i := m.IntN(len(m.messages))
				m.messages = slices.Replace(m.messages, i, i+min(m.IntN(8), 1), m.deliver(m.messages[i])...)
			case event < 80:
				m.compare(m.leader, m.pick("GET $k,SET $k $v,SET $k $v,DEL $k,GET $c,DEL $c,PERSIST $c,GET $p,DEL $p,"+
					"SET $k 1 IFEQ $v,DELIFEQ $k $v,DELIFEQ $k $v,DELIFEQ $c $v,CAS.DEL $c latest,"+
					"POOL.GET $p,POOL.SET $p 4,POOL.TAKE $p $c $v,POOL.TAKE $p $c $v OF 4 PX 99999,POOL.TAKE $p $c $v MAX 3,POOL.TAKE $p $c $v MAX 6"))
			default:
				m.step(m.live[m.IntN(len(m.live))])
			}
			m.live = slices.DeleteFunc(m.live, func(s *spanning) bool {
				if len(s.steps) == 0 {
					delete(m.states, s)
				}
				return len(s.steps) == 0
			})
		}
		m.lapseTickets()
		m.settle()
		if m.compareAll(m.leader); m.Keys.ClientKeys() != m.restored().Keys.ClientKeys() {
			t.Fatal("a restore changes the number of keys")
		}
	}
}

func TestThePartsInOneEnsembleAreAppliedTogether(t *testing.T) {
	l := newLeader(t)
	s := l.upTo(basket.ApplyCommand, l.begin("MSET b 1 c 1", 1))
	l.serve(s.takeStep(0))
	l.expect("MGET b c => 1 1")
}

func TestHugePartsInOneEnsembleAreAllAppliedBeforeTheirCommitIsForgotten(t *testing.T) {
	l, line, keys := newLeader(t), "MSET", "EXISTS"
	for i := 0; strings.Count(keys, " ") < 12; i++ {
		if slot.Of(fmt.Sprint(i)) < slot.Count/2 {
			line, keys = line+fmt.Sprint(" ", i, " ", "x"), keys+fmt.Sprint(" ", i)
		}
	}
	for i := range 20 {
		for j := range 500 {
			line += fmt.Sprintf(" {%s}%d x", strings.Fields(keys)[1+i%12], 500*i+j)
		}
	}
	s := l.upTo(basket.ApplyCommand, l.begin(line, 1))
	first := s.takeStep(0)
	s.hear(first, l.serve(first))
	l.expect(keys + " => blocked")
	l.upTo(basket.ForgetCommand, s)
	l.expect(keys + " => :12")
}

func TestACheckOnABusyPoolDoesNotGiveWayToItself(t *testing.T) {
	l := newLeader(t)
	l.Queue = new(kv.Queue)
	l.say("POOL.SET {p} 9")
	take := l.upTo(basket.DecideCommand, l.begin("CAS.DO r TAKE {p} {p}1 1", 1))
	check := l.upTo(basket.PrepareCommand, l.begin("CAS.DO s IFEQ {p} 9", 2))
	step := check.takeStep(0)
	check.hear(step, l.serve(step))
	l.upTo("", take)
	if got := l.upTo("", check).outcome(); got != "[1]" {
		t.Error(got)
	}
}

func TestAReadThatMayNotMarkGetsThroughConstantWritesAndThenLetsThemGoOn(t *testing.T) {
	l := newLeader(t)
	l.Queue = new(kv.Queue)
	s := l.begin("MGET a b", 1)
	for len(s.steps) > 0 {
		l.say("INCR a")
		if step := s.takeStep(0); step.Writes {
			s.hear(step, basket.Reply{Fate: basket.NotApplied})
		} else {
			s.hear(step, l.serve(step))
		}
	}
	if _, fate, _ := s.Outcome(); fate != basket.Answered {
		t.Errorf("its fate is %d", fate)
	}
	// This one always claims to be first, under a new name, and never leaves.
	const writes = 4200
	waits := 0
	for i := range writes {
		l.commit(func(tx *kv.Txn) {
			tx.Pass.OnlyReads = true
			turn := tx.TurnOf(uint64(i), 0, 1)
			turn.NeedStill([]byte("a"))
			turn.Stay()
		})
		if l.say("INCR a") == blocked {
			waits++
		}
		if now := time.Duration(i+1) * time.Millisecond; now%kv.ReviewEvery == 0 {
			l.Queue.Review(mono.Time(now), 350*time.Millisecond, l.Next, l.Keys, nil)
		}
	}
	if waits > writes/4 {
		t.Errorf("a reader who never stops holds up %d of %d writes", waits, writes)
	}
}

func TestARequestThatLetsItsMarksGoKeepsItsPlaceOnlyWhileItAsks(t *testing.T) {
	l := newLeader(t)
	l.Queue = &kv.Queue{Bytes: new(atomic.Int64)}
	l.upTo(basket.DecideCommand, l.begin("MSET a 1", 1))
	old := l.upTo(basket.ReleaseCommand, l.begin("MSET b 2 a 2", 2))
	for _, step := range old.steps {
		l.serve(step)
	}
	young := l.upTo(basket.PrepareCommand, l.begin("MSET b 3", 3)).takeStep(0)
	l.serve(young)
	l.expect("GET b => _")
	for now := range mono.Time(2) {
		l.Queue.Review(1+now*mono.Time(time.Second), time.Second, l.Next, l.Keys, nil)
	}
	l.serve(young)
	if l.expect("GET b => blocked"); l.Queue.Bytes.Load() != 0 {
		t.Errorf("the empty queue counts %d bytes", l.Queue.Bytes.Load())
	}
}

func TestARequestThatIsTooLargeToFinishIsNotToldToComeAgain(t *testing.T) {
	for size, wantsError := range map[int]bool{1000: false, table.MaxValueBytes: true} {
		l, line := newLeader(t), "DEL"
		for i := range 17 {
			l.say(fmt.Sprint("SET ", i, " ", strings.Repeat("x", size)))
			line += fmt.Sprint(" ", i)
		}
		s := l.upTo(basket.PrepareCommand, l.begin(line, 1))
		s.clock = time.Hour
		if got := l.upTo("", s).outcome(); strings.Contains(got, "use fewer keys") != wantsError {
			t.Errorf("with values of %d bytes, it gives %s", size, got)
		}
		l.expect("EXISTS 0 16 => :2")
	}
}

// A command has no number until it has been told to come again.
func TestAWriteWithoutANumberGoesBeforeAReadThatCameLater(t *testing.T) {
	l := newLeader(t)
	l.Queue = new(kv.Queue)
	read := func(request uint64, errand func(kv.Turn)) {
		l.commit(func(tx *kv.Txn) {
			turn := tx.TurnOf(request, 0, 0)
			turn.NeedStill([]byte("a"))
			errand(turn)
		})
	}
	read(1, kv.Turn.Stay)
	l.expect("INCR a => blocked")
	read(2, kv.Turn.Stay)
	read(1, kv.Turn.Leave)
	l.expect("INCR a => :1\nINCR a => blocked")
}

func TestChecksLeaveTheStampOfAnAbsentKeyAloneWhileAReadWaits(t *testing.T) {
	l := newLeader(t)
	l.Queue = new(kv.Queue)
	look := func() (stamp table.Seq) {
		l.commit(func(tx *kv.Txn) {
			turn := tx.TurnOf(1, 0, 1)
			turn.NeedStill([]byte("closed"))
			turn.Stay()
			stamp = tx.ValueStamp([]byte("closed"))
		})
		return stamp
	}
	before := look()
	seller := l.upTo(basket.DecideCommand, l.begin("CAS.DO r IFVER closed 0 SET seat sold", 1))
	during := look()
	if l.upTo("", seller); during != before || look() != before {
		t.Errorf("the stamps are %x, %x and %x", before, during, look())
	}
}

func TestATakeWaitsForOthersOnlyIfThereIsTooLittleForAll(t *testing.T) {
	l := newLeader(t)
	l.Queue = new(kv.Queue)
	l.say("POOL.SET {p} 3")
	l.upTo(basket.DecideCommand, l.begin("CAS.DO r TAKE {p} {p}0 3", 9))
	marks := func(i int) bool {
		s := l.begin(fmt.Sprintf("CAS.DO r%d TAKE {p} {p}%[1]d 1", i), i)
		for n := 0; n < 20 && !s.steps[0].Decides; n++ {
			step := s.takeStep(0)
			s.hear(step, l.serve(step))
		}
		return s.steps[0].Decides
	}
	first, second := marks(1), marks(2)
	if l.settle(); first || second || !marks(3) || marks(4) {
		t.Error("two takes wait for a pool of three, and not exactly one other may pass them")
	}
}

func TestGuardingAbortsARequestThatHasLockedTheKey(t *testing.T) {
	l := newLeader(t)
	l.Cramped = false
	l.expect("SET sa sold")
	s := l.upTo(basket.DecideCommand, l.begin("MSET sa other sc other", 1))
	l.guard("s")
	if got := l.upTo("", s).outcome(); !strings.Contains(got, "GUARDED") {
		t.Errorf("a blind write of a key that has been guarded gives %s", got)
	}
	l.expect("GET sa => sold\nGET sc => _")
}
