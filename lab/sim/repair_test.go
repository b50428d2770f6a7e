package sim

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/repair"
)

// Scripts for ensembles that are large and busy. Both are relative to one step of a repair, so with
// small steps a few thousand keys will do.

const (
	largeKeys = 2000
	// busyKeys is how many of them are written during a repair: enough to be in most buckets, and too
	// few for those writes to do the repair's work.
	busyKeys = largeKeys / 4
)

func carriesKeys(p *packet, m *ensemble.Message) bool {
	if !kind(ensemble.Seal, ensemble.State)(p, m) {
		return false
	}
	keys, _ := m.Reply.Size()
	return keys > 0
}

// scatter sets and deletes some of bulk's keys.
type scatter struct {
	set, erase []int
	value      []byte
}

func (op scatter) Run(tx *kv.Txn) {
	name := func(key int) []byte { return binary.BigEndian.AppendUint32([]byte{'b'}, uint32(key)) }
	for _, key := range op.erase {
		tx.Delete(name(key))
	}
	for _, key := range op.set {
		tx.Set(name(key), op.value, 0)
	}
}

// onLargeStage is onStage with one spare node, largeKeys keys, and steps of repair that copy
// about a hundredth of them.
func onLargeStage(t *testing.T, seed uint64, peers int, script func(s *story, cast []*node)) {
	t.Helper()
	p := calm(peers+2, 1)
	p.repairLimits = repair.Limits{Keys: 32, Bytes: 2 << 10}
	onStageWith(t, p, peers, func(s *story, cast []*node) {
		s.rand = rand.New(rand.NewPCG(seed, 0))
		s.overwrite(cast[0])
		s.settle()
		s.latency = s.lease / 50
		script(s, cast)
	})
}

// overwrite gives every one of a large ensemble's keys a new version.
func (s *story) overwrite(leader *node) {
	submit(leader, bulk{count: largeKeys, value: make([]byte, 60)}, map[kv.Outcome]int{})
	s.pass(s.lease / 4)
}

// busyUntil writes random keys, several times as fast as a repair can copy them, until something
// has happened.
func (s *story) busyUntil(what string, done func() bool) {
	for start := s.now; !done(); s.pass(s.latency) {
		s.require(s.now-start < s.leases(40), "writes go on, and the story waits in vain until %s", what)
		leader := s.leader(0)
		if leader == nil {
			continue
		}
		op := scatter{value: make([]byte, 40+s.rand.IntN(40))}
		for range s.repairLimits.Keys {
			op.set = append(op.set, s.rand.IntN(busyKeys), s.rand.IntN(busyKeys))
		}
		op.erase = []int{s.rand.IntN(busyKeys), s.rand.IntN(busyKeys)}
		submit(leader, op, map[kv.Outcome]int{})
		if s.chance(0.1) {
			s.start(leader, set, 0)
		}
	}
}

func (s *story) inStep(n *node) bool {
	leader := s.leader(0)
	return leader != nil && leader.peer(0).View.Has(n.id) && !leader.peer(0).Status().Behind.Has(n.id) &&
		n.peer(0) != nil && n.peer(0).Status().Proven
}

// countCopies returns a count of the bytes that repairs bring to a node from now on.
func (s *story) countCopies(n *node) *int {
	copied := new(int)
	s.drop(func(p *packet, m *ensemble.Message) bool {
		if p.to == n && carriesKeys(p, m) {
			_, bytes := m.Reply.Size()
			*copied += bytes
		}
		return false
	})
	return copied
}

func stored(n *node) int { return repair.Summarize(&n.peer(0).Keys).Size() }

// leaveBehind restarts a follower after it has missed a new version of every key.
func (s *story) leaveBehind(leader, follower *node) {
	follower.crash()
	s.overwrite(leader)
	s.pass(s.leases(1.5))
	follower.boot()
}

func TestRepairEndsWhileWritesGoOn(t *testing.T) {
	t.Parallel()
	// Each of these happens halfway through, and has a limit on what is copied, as a percentage of what
	// is stored. One that makes the peer miss many writes may cost it one more pass, since
	// at this rate the writes of a lease touch most buckets.
	upsets := []struct {
		name    string
		percent int
		happen  func(s *story, behind *node, others []*node)
	}{
		{"nothing", 105, func(*story, *node, []*node) {}},
		{"the leader crashes", 150, func(s *story, _ *node, others []*node) { others[0].crash() }},
		{"the leader hands over", 150, func(s *story, _ *node, others []*node) { others[0].step(others[0].core.Leave) }},
		{"the peer's disk keeps stalling", 105, func(s *story, behind *node, _ []*node) {
			for i := range 4 {
				s.after(s.leases(3.1*float64(i)), func() { behind.stalledUntil = s.now + s.leases(3) })
			}
		}},
		{"the peer restarts", 250, func(s *story, behind *node, _ []*node) { behind.restart() }},
		{"the peer is cut off", 250, func(s *story, behind *node, _ []*node) { behind.cutOff(true, true) }},
		{"the power fails", 250, func(s *story, behind *node, others []*node) {
			for _, n := range append(others, behind) {
				n.restart()
			}
		}},
	}
	seeds := cmp.Or(*seedCount/100, 2)
	for seed := range seeds {
		for _, upset := range upsets {
			for _, empty := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s/empty=%t/%d", upset.name, empty, seed), func(t *testing.T) {
					t.Parallel()
					onLargeStage(t, *firstSeed+seed, 5, func(s *story, cast []*node) {
						others, behind := slices.Clone(cast[:4]), cast[4]
						if empty {
							behind = cast[5]
							others = append(others, cast[4])
							s.order(moveTo(0, ids(cast[0], cast[1], cast[2], cast[3], behind)))
						} else {
							s.leaveBehind(cast[0], behind)
						}
						size, copied := stored(cast[0]), s.countCopies(behind)
						s.busyUntil("half is copied", func() bool { return *copied > size/2 })
						upset.happen(s, behind, others)
						s.busyUntil("the peer is in step", func() bool { return s.inStep(behind) })
						limit := size * upset.percent / 100
						s.require(*copied <= limit, "%d bytes were copied, of %d", *copied, size)
						if cast[0].up() && cast[0].core.Status().Leaving {
							cast[0].crash()
						}
					})
				})
			}
		}
	}
}

func TestARepairIsSavedInSmallBatches(t *testing.T) {
	t.Parallel()
	for name, op := range map[string]kv.Op{
		"every key is new":  bulk{count: largeKeys, value: make([]byte, 60)},
		"every key is gone": scatter{erase: rand.New(rand.NewPCG(1, 1)).Perm(largeKeys)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			onLargeStage(t, 1, 3, func(s *story, cast []*node) {
				behind := cast[2]
				behind.crash()
				submit(cast[0], op, map[kv.Outcome]int{})
				s.pass(s.leases(2))
				before := len(behind.disk.synced)
				s.latency, s.syncTime = s.lease/1000, s.lease/8
				behind.boot()
				s.await("the peer is in step", func() bool { return s.inStep(behind) })
				for _, b := range behind.disk.synced[before:] {
					s.require(len(b.records)-b.ofSnapshot <= 8*s.repairLimits.Keys, "a batch has %d changes", len(b.records)-b.ofSnapshot)
				}
			})
		})
	}
}

func TestARepairSlowsDownWhileTheStoreLags(t *testing.T) {
	t.Parallel()
	onLargeStage(t, 1, 3, func(s *story, cast []*node) {
		behind := cast[2]
		s.leaveBehind(cast[0], behind)
		size, copied := stored(cast[0]), s.countCopies(behind)
		behind.diskLags = true
		s.never(5, "the repair goes on at full speed", func() bool { return *copied > size/3 })
		s.require(*copied > 0, "the repair stands still")
		behind.diskLags = false
		s.await("the peer is in step", func() bool { return s.inStep(behind) })
	})
}

func TestARetiredPeerDropsItsKeysAndItsDraftAtOnce(t *testing.T) {
	t.Parallel()
	onLargeStage(t, 1, 3, func(s *story, cast []*node) {
		behind := cast[2]
		s.leaveBehind(cast[0], behind)
		s.await("it has a draft", func() bool { return behind.peer(0).Draft != nil })
		s.drop(all(carriesKeys, to(behind)))
		s.pass(s.lease)
		before := len(behind.disk.synced)
		s.move(0, cast[0], cast[1], cast[3])
		s.await("it has retired", func() bool { return behind.disk.peer(0).mark.IsZero() })
		for _, b := range behind.disk.synced[before:] {
			s.require(len(b.records)-b.ofSnapshot < 20, "a batch has %d changes", len(b.records)-b.ofSnapshot)
		}
		behind.crash()
		behind.boot()
	})
}

func TestAPeerThatIsFarBehindDoesNotDelayAnElection(t *testing.T) {
	t.Parallel()
	for behind := 1; behind < 5; behind++ {
		t.Run(fmt.Sprint(behind), func(t *testing.T) {
			t.Parallel()
			onLargeStage(t, 1, 5, func(s *story, cast []*node) {
				missed := s.drop(all(messages, to(cast[behind])))
				s.overwrite(cast[0])
				cast[0].crash()
				s.mend(missed)
				s.require(s.within(s.leases(1.5), func() bool { return s.leader(0) != nil }), "there is no leader yet")
			})
		})
	}
}

func TestAPeerThatIsFarBehindMakesUpTheQuorum(t *testing.T) {
	t.Parallel()
	for _, dead := range []int{0, 1} {
		t.Run(fmt.Sprint(dead), func(t *testing.T) {
			t.Parallel()
			onLargeStage(t, 1, 3, func(s *story, cast []*node) {
				behind := cast[2]
				missed := s.drop(all(messages, to(behind)))
				s.overwrite(cast[0])
				s.write(cast[0], 0)
				size, copied := stored(cast[0]), s.countCopies(behind)
				cast[dead].crash()
				s.mend(missed)
				s.pass(s.leases(2))
				s.busyUntil("the peer is in step", func() bool { return s.inStep(behind) })
				s.write(s.leader(0), 0)
				s.require(*copied <= size*3/2, "%d bytes were copied, of %d", *copied, size)
			})
		})
	}
}

func TestACandidateFetchesIfTheBestPeerCannotWin(t *testing.T) {
	t.Parallel()
	onLargeStage(t, 1, 3, func(s *story, cast []*node) {
		best, behind := cast[1], cast[2]
		missed := s.drop(all(messages, to(behind)))
		s.overwrite(cast[0])
		s.write(cast[0], 0)
		cast[0].crash()
		s.mend(missed)
		s.drop(all(kind(ensemble.Poll), from(best)))
		s.await("the peer that was behind serves", func() bool { return behind.serves(0) })
	})
}

// A draft may hold writes that only a leader ever had. The next one then wants the old state.
func TestADraftThatIsNotNeededIsGivenUp(t *testing.T) {
	t.Parallel()
	for _, restart := range []string{"during", "after"} {
		t.Run("restart "+restart, func(t *testing.T) {
			t.Parallel()
			onLargeStage(t, 1, 3, func(s *story, cast []*node) {
				a, b, c := cast[0], cast[1], cast[2]
				s.drop(all(messages, from(a), to(b)))
				missed := s.drop(all(kind(ensemble.Write), to(c)))
				size, copied := stored(a), s.countCopies(c)
				s.overwrite(a)
				s.mend(missed)
				s.await("C has half of it", func() bool { return *copied > size/2 })
				a.crash()
				s.successor(a)
				s.require(c.peer(0).Draft != nil, "the story needs a draft")
				if restart == "during" {
					s.overwrite(s.leader(0))
				} else {
					s.busyUntil("the draft is gone", func() bool { return c.peer(0).Draft == nil })
					s.pass(s.lease)
				}
				c.crash()
				c.boot()
			})
		})
	}
}

func TestRepairEndsOverASlowLink(t *testing.T) {
	t.Parallel()
	onLargeStage(t, 1, 3, func(s *story, cast []*node) {
		behind := cast[2]
		s.leaveBehind(cast[0], behind)
		size, copied := stored(cast[0]), s.countCopies(behind)
		// Each step takes two leases to arrive, and everything else queues behind it.
		for start := s.now; !s.inStep(behind); {
			s.require(s.now-start < 10*time.Minute, "the repair never ends")
			slow := s.hold(all(messages, to(behind)))
			s.pass(s.leases(2))
			s.mend(slow)
			s.pass(time.Microsecond)
		}
		// The counter sees each packet twice: when it is held, and when it is let through.
		s.require(*copied/2 <= size*3/2, "%d bytes were copied, of %d", *copied/2, size)
	})
}
