package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/quota"
	"github.com/brightgate/tutti/internal/protocol/root"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/wire"
	"github.com/brightgate/tutti/lab/knownbug"
)

func (w *world) changeUser(name string, change root.UserChange) root.Command {
	return root.ChangeUser(w.latest.Users.Copy().Revision, name, change)
}

func seller(limits quota.Limits, prefixes ...string) root.UserChange {
	return root.AddUser("write", prefixes, limits, meta.PasswordHash{})
}

// sellAs adds a user, and makes it the story's.
func (s *story) sellAs(name string, limits quota.Limits, prefixes ...string) {
	s.order(s.changeUser(name, seller(limits, prefixes...)))
	s.pass(time.Second)
	s.user = name
}

func (s *story) limit(limits quota.Limits) {
	s.order(s.changeUser(s.user, root.SetLimits(&limits.Memory, &limits.Writes)))
	s.pass(s.lease)
}

// storeUntilRefused sets keys to 1,000 bytes, one at a time. The format takes the number of each.
func (s *story) storeUntilRefused(format string) (stored int) {
	for ; ; stored++ {
		u := s.exchange(fmt.Sprintf(strings.Replace(format, "VALUE", strings.Repeat("x", 1000), 1), s.rand.Uint32()))
		if s.require(stored < 5000, "nothing is refused"); u.outcome != kv.Done {
			s.require(u.outcome == kv.OverQuota, "a write is %s", outcomeNames[u.outcome])
			return stored
		}
	}
}

// recount returns each user's memory, from a fresh count of the keys that some node has of each ensemble.
func (w *world) recount(holder func(quorum.EnsembleID) *node) []quota.Statement {
	var users []quota.User
	for _, u := range w.latest.Users.All {
		users = append(users, quota.User{Name: u.Name, Prefixes: u.Prefixes})
	}
	book := quota.NewBook(0, users, nil, 0)
	for id := range quorum.EnsembleID(w.ensembles) {
		if holder(id) == nil {
			return nil // Its leader is handing over, and no node believes that there are no users.
		}
		p := holder(id).peer(id)
		if p == nil || !p.Mark.NamesState() {
			continue
		}
		keys := p.Keys.Frozen()
		keys.SetTally(book.NewTally())
		keys.Recount(keys.Len())
		keys.Tally().Assume(quota.Leading)
	}
	return book.Statements()
}

func TestEveryNodeKnowsWhatEachUserHasAfterAnyFaults(t *testing.T) {
	t.Parallel()
	skipInSample(t)
	for seed := range uint64(80) {
		w := newSeededWorld(seed, nil)
		if err := w.try(func() {
			w.found()
			// Each new user has all keys counted afresh, among the faults.
			for i, prefixes := range [][]string{{"k"}, {"r", "{"}, {"k\x00", "k\x01"}, nil, {"k", "r"}} {
				name := fmt.Sprint("user", i)
				exists := func() bool {
					return slices.ContainsFunc(w.latest.Users.Copy().All, func(u meta.User) bool { return u.Name == name })
				}
				w.after(w.leases(float64(3*max(i-1, 0))), func() {
					w.persist(exists, func() { w.command(w.changeUser(name, seller(quota.Limits{}, prefixes...)), func(error) {}) })
				})
			}
			w.suffer()
			w.recoverAndAudit()
			for _, n := range w.nodesWhere(func(n *node) bool { return n.awake() && !w.removed(n) }) {
				var believed []quota.Statement
				w.require(w.within(w.patience(), func() bool {
					believed = n.core.Statements()
					return slices.EqualFunc(believed, w.recount(w.leader), func(a, b quota.Statement) bool { return a.Memory == b.Memory })
				}), "%v believes %+v, and not %+v", n, believed, w.recount(w.leader))
				own := w.recount(func(quorum.EnsembleID) *node { return n })
				w.require(slices.EqualFunc(believed, own, func(a, b quota.Statement) bool { return a.Held == b.Held }), "%v believes that it holds %+v, and not %+v", n, believed, own)
			}
		}).Err; err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func TestAUsersLimitHoldsAcrossCellsElectionsAndRestarts(t *testing.T) {
	t.Parallel()
	const limit, each = 200_000, 1440
	onStage(t, 6, 3, func(s *story, cast []*node) {
		s.move(1, cast[3:]...)
		s.sellAs("ann", quota.Limits{Memory: limit}, "{a}", "{b}")
		s.exchange("SET {a}large " + strings.Repeat("x", limit/2))
		s.pass(time.Second)
		stored := s.storeUntilRefused("SET {b}%d VALUE")
		s.require(stored > limit/2/each*9/10 && stored <= limit/2/each, "%d values were stored in the other cell", stored)
		for _, id := range []quorum.EnsembleID{1, 0, 1} {
			leader := s.leader(id)
			leader.crash()
			for range 20 {
				s.pass(s.lease / 2)
				if other := s.leader(1 - id); other != nil {
					s.require(s.storeUntilRefused(fmt.Sprintf("SET {%c}%%d VALUE", "ab"[id])) == 0, "an election in one cell lets the user grow in the other")
				}
			}
			leader.boot()
			s.settle()
			s.require(s.storeUntilRefused("SET {a}%d VALUE")+s.storeUntilRefused("SET {b}%d VALUE") == 0, "a restart lets the user grow")
		}
		s.sellAs("bob", quota.Limits{}, "{c}")
		s.require(s.exchange("SET {c}1 x").outcome == kv.Done, "another user is refused")
		s.user = "ann"
		s.require(s.storeUntilRefused("SET {b}%d VALUE") == 0, "a new user lets an old one grow")
		s.require(s.exchange("DEL {a}large").outcome == kv.Done, "a delete is refused")
		s.pass(time.Second)
		s.require(s.storeUntilRefused("SET {b}%d VALUE") > limit/2/each*9/10, "a delete in one cell makes no room in the other")
	})
}

func TestAUserAtItsLimitCannotGrowWhileTheNodesWaitForTheFirstSums(t *testing.T) {
	t.Parallel()
	onStage(t, 6, 3, func(s *story, cast []*node) {
		s.move(1, cast[3:]...)
		s.sellAs("ann", quota.Limits{Memory: 200_000}, "{")
		for _, key := range []string{"{a}large", "{b}large"} {
			s.exchange("SET " + key + " " + strings.Repeat("x", 110_000))
		}
		root := s.root()
		root.crash()
		s.powerCut(cast)
		s.require(s.exchange("SET {b}more x").outcome == kv.Overloaded, "a cell goes by its own half")
		s.require(s.exchange("SET {b}large "+strings.Repeat("y", 110_000)).outcome == kv.Done, "an overwrite is refused")
		root.boot()
		s.await("the refusal is final", func() bool { return s.exchange("SET {b}more x").outcome == kv.OverQuota })
	})
}

func TestAUserAtItsLimitPaysWithinItsReserveAndNoMore(t *testing.T) {
	t.Parallel()
	for _, outbox := range []string{"{a}", "{b}", "{c}", "{d}"} {
		onStage(t, 3, 3, func(s *story, _ []*node) {
			s.locksParts = true
			s.sellAs("ann", quota.Limits{}, "{")
			pays := func(seat string, bytes int) bool {
				return s.applies(outbox != "{b}", fmt.Sprint(seat, bytes), fmt.Sprintf("IFEQ {b}%s held SET {b}%[1]s sold SET %soutbox %s", seat, outbox, strings.Repeat("x", bytes)))
			}
			s.require(s.applies(false, "hold", "SET {b}bare held PX 3600000 SET {b}reserving held PX 3600000 RESERVE 2048"), "the hold is refused")
			s.limit(quota.Limits{Memory: 1})
			s.require(!s.applies(true, "more", "SET {a}new held PX 3600000 SET {d}new held PX 3600000"), "a hold at its home has passed the limit")
			s.require(!pays("bare", 1800), "a payment without a reserve has passed the limit")
			s.require(!pays("reserving", 2400), "a payment beyond its reserve has passed the limit")
			s.require(pays("reserving", 1800), "a payment within its reserve is refused, with its outbox in %v", outbox)
			s.require(s.applies(true, "confirm", "IFEQ {b}bare held SET {b}bare "+strings.Repeat("x", 200)), "a confirm is refused")
		})
	}
}

func TestALimitThatIsReachedAtAnyStepLeavesABasketWhole(t *testing.T) {
	t.Parallel()
	for _, limits := range []quota.Limits{{Memory: 1}, {Writes: 1}} {
		for steps := range 2 * stepsInAll {
			onStage(t, 3, 3, func(s *story, _ []*node) {
				s.locksParts = true
				s.sellAs("ann", quota.Limits{Writes: 1000}, "{")
				s.exchange("SET {b}seat held PX 3600000")
				c, goOn := s.coordinate("CAS.DO {d}r SET {a}1 x PX 3600000 SET {b}1 x PX 3600000", steps)
				_, _, answered := c.Outcome()
				s.order(s.changeUser("ann", root.SetLimits(&limits.Memory, &limits.Writes)))
				s.pass(s.lease / 4)
				s.storeUntilRefused("SET {a}%d VALUE")
				s.storeUntilRefused("SET {b}%d VALUE")
				goOn(2 * stepsInAll)
				result, fate, _ := c.Outcome()
				applied := fate == basket.Answered && result.Applied()
				s.require(s.within(time.Second, s.unmarked), "after %d steps, a limit has left marks", steps)
				s.require(applied || !answered, "after %d steps, a limit has undone a decision", steps)
				for _, key := range []string{"{a}1", "{b}1"} {
					s.require((s.exchange("EXISTS "+key).reply == ":1\r\n") == applied, "after %d steps, %s does not agree with %v", steps, key, fate)
				}
				s.require(s.applies(true, "release", "IFEQ {b}seat held DEL {b}seat"), "a release is refused")
			})
		}
	}
}

func TestNoFloodTakesTheRoomForALargerSellersHolds(t *testing.T) {
	t.Parallel()
	const lasting, timed = "SET {c}%d VALUE", "SET {c}%d VALUE PX 3600000"
	for _, floods := range [][]string{{lasting}, {timed}, {lasting, timed}} {
		p := calm(4, 1)
		p.memoryLimit = 1 << 20
		onStageWith(t, p, 3, func(s *story, _ []*node) {
			s.sellAs("large", quota.Limits{}, "{a}", "{b}")
			s.exchange("SET {b}sold " + strings.Repeat("x", 600_000))
			s.sellAs("bots", quota.Limits{}, "{c}")
			stored := 0
			for _, flood := range floods {
				stored += s.storeUntilRefused(flood)
			}
			s.user = "large"
			for _, outbox := range []string{"{b}", "{a}"} {
				s.exchange("SET {b}seat" + outbox + " held PX 3600000")
				s.require(s.applies(outbox != "{b}", "pay", fmt.Sprintf("IFEQ {b}seat%s held SET {b}seat%[1]s sold SET %[1]sorder x", outbox)), "a payment without a reserve is refused")
			}
			holds := s.storeUntilRefused("SET {b}%d held PX 3600000")
			s.require(stored > 150 && holds > 12, "%d values were stored, and then %d holds were made", stored, holds)
		})
	}
}

func TestAUsersWritesAreSharedAmongTheLeadersThatItUses(t *testing.T) {
	t.Parallel()
	const limit = 100
	onStage(t, 6, 3, func(s *story, cast []*node) {
		s.move(1, cast[3:]...)
		s.sellAs("ann", quota.Limits{Writes: limit})
		// perSecond offers so many writes a second to each of some keys, and returns how many are taken once things have settled.
		perSecond := func(offered int, keys ...string) (taken int) {
			const settling, measured = 4, 4
			for i := range (settling + measured) * offered {
				next := s.now + time.Second/time.Duration(offered)
				for _, key := range keys {
					if s.exchange("SET "+key+" x").outcome == kv.Done && i >= settling*offered {
						taken++
					}
				}
				s.pass(max(next-s.now, 0))
			}
			return taken / measured
		}
		for _, c := range []struct {
			offered int
			keys    []string
		}{{90, []string{"a"}}, {300, []string{"a", "b"}}, {300, []string{"b"}}, {90, []string{"a"}}, {45, []string{"a", "b"}}} {
			want, taken := min(c.offered*len(c.keys), limit), perSecond(c.offered, c.keys...)
			s.require(taken >= want*97/100 && taken <= want*105/100, "of %d writes a second to each of %v, %d are taken", c.offered, c.keys, taken)
		}
	})
}

// chain sends so many requests, each of which needs the one before. It returns how many have applied, and how many had before the first refusal.
func (s *story) chain(requests int, clauses func(applied int) string) (applied, unrefused int) {
	for i := range requests {
		c, goOn := s.coordinate(fmt.Sprintf("CAS.DO {d}%d %s", s.rand.Uint32(), clauses(applied)), 0)
		goOn(2 * stepsInAll)
		if result, fate, _ := c.Outcome(); fate == basket.Answered && result.Applied() {
			if applied++; unrefused == i {
				unrefused++
			}
		}
	}
	return applied, unrefused
}

const chainLimit, chainHolds = 5, 40

// withHolds makes chainHolds of them, and then gives the user a chainLimit. allowed is that with its burst, for the time since.
func withHolds(t *testing.T, options string, play func(s *story, allowed func() int)) {
	onStage(t, 3, 3, func(s *story, _ []*node) {
		s.order(s.changeUser("venue", seller(quota.Limits{}, "{a}"))) // So the holds count as another's memory.
		s.sellAs("ann", quota.Limits{Writes: 100_000})
		for i := range chainHolds {
			s.require(s.exchange(fmt.Sprintf("CAS.DO {a}r%d SET {a}%[1]d held PX 3600000 %s", i, options)).outcome == kv.Done, "a hold is refused")
		}
		s.exchange("POOL.TAKE {a}pool {a}claim 1000000 OF 1000000")
		s.limit(quota.Limits{Writes: chainLimit})
		began := s.now
		play(s, func() int { return int(chainLimit * (s.now - began + 2*time.Second).Seconds()) })
	})
}

func confirmAndHoldAgain(i int) string {
	return fmt.Sprintf("IFEQ {a}%d held SET {a}%[1]d sold SET {b}r%[1]d x PX 3600000 SET {a}%d held PX 3600000", i, i+chainHolds)
}

func TestNoChainOfRequestsPassesTheLimitOfWritesForLong(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		clauses     func(int) string
		least, lent int
	}{
		{func(i int) string {
			return fmt.Sprintf("IFEQ {a}%d held DEL {a}%[1]d SET {a}%d held PX 3600000", i, i+chainHolds)
		}, 0, 0},
		{confirmAndHoldAgain, chainHolds, 2 * chainHolds}, // Every hold can be paid, with a receipt that has a timer.
		{func(i int) string {
			return fmt.Sprintf("IFEQ {a}0 held SET {a}0 held PX 3600000 RESIZE {a}claim %d", 999_999-i)
		}, chainHolds, 2 * chainHolds},
	} {
		withHolds(t, "", func(s *story, allowed func() int) {
			applied, unrefused := s.chain(20*chainHolds, c.clauses)
			s.require(unrefused >= c.least, "only %d requests pass before one is refused: %s", unrefused, c.clauses(0))
			s.require(applied <= c.lent+allowed(), "%d requests have applied, where %d may: %s", applied, c.lent+allowed(), c.clauses(0))
		})
	}
	withHolds(t, "", func(s *story, allowed func() int) {
		applied := 0
		for i := range 20 * chainHolds {
			version := strings.Split(s.exchange("CAS.GET {a}claim").reply, ":")[1]
			if s.exchange(fmt.Sprintf("CAS.DO {a}shrink%d IFVER {a}claim %s RESIZE {a}claim %d", i, version, 999_999-i)).outcome == kv.Done {
				applied++
			}
		}
		s.require(applied >= chainHolds && applied <= 2*chainHolds+allowed(), "a claim has shrunk %d times", applied)
	})
}

// Its one record with a timer is alone in its slot, so only the sum of all slots shows that it leaves fewer holds.
func TestAReleaseThatLeavesATimedRecordIsNeverRefused(t *testing.T) {
	t.Parallel()
	withHolds(t, "", func(s *story, _ func() int) {
		_, unrefused := s.chain(chainHolds/2, func(i int) string {
			return fmt.Sprintf("IFEQ {a}%d held DEL {a}%[1]d IFEQ {a}%d held DEL {a}%[2]d SET {d}record%[1]d x PX 3600000", 2*i, 2*i+1)
		})
		s.require(unrefused == chainHolds/2, "a release is refused, after %d", unrefused)
	})
}

func TestALargeRequestPassesTheLimitExactlyIfItEndsMoreHoldsThanItMakes(t *testing.T) {
	t.Parallel()
	const ended = 10
	for made, passes := range map[int]bool{ended - 1: true, ended: false} {
		withHolds(t, "", func(s *story, _ func() int) {
			s.limit(quota.Limits{Writes: 1})
			_, unrefused := s.chain(chainHolds/ended, func(i int) (clauses string) {
				for j := range ended {
					if clauses += fmt.Sprintf(" IFEQ {a}%d held DEL {a}%[1]d", ended*i+j); j < made {
						clauses += fmt.Sprintf(" SET {d}%d held PX 3600000", ended*i+j)
					}
				}
				return clauses
			})
			s.require((unrefused == chainHolds/ended) == passes, "%d requests pass that end %d holds and make %d", unrefused, ended, made)
		})
	}
}

// A home of release 0.5 lets a request pass that only gives back, and has no other way to hear of a claim that shrinks.
func TestAClaimThatShrinksPassesItsLimitUntilAnUpgradeIsFinalized(t *testing.T) {
	t.Parallel()
	onStageWith(t, upgrading(calm(4, 1)), 3, func(s *story, _ []*node) {
		s.sellAs("ann", quota.Limits{Writes: 100_000})
		for i := range chainHolds {
			s.exchange(fmt.Sprintf("CAS.DO {a}r%d SET {a}%[1]d sold TAKE {a}pool {a}claim%[1]d 4 OF 1000", i))
		}
		s.limit(quota.Limits{Writes: 1})
		applied, _ := s.chain(chainHolds, func(i int) string { return fmt.Sprintf("IFEQ {a}%d sold DEL {a}%[1]d RESIZE {a}claim%[1]d 3", i) })
		s.require(applied == chainHolds, "only %d refunds have applied", applied)
	})
}

// A leader of release 0.5 says that its slot ends a hold, but not that it confirms one. So any such request may be a payment.
func TestEveryEndOfAHoldPassesItsLimitUntilAnUpgradeIsFinalized(t *testing.T) {
	t.Parallel()
	onStageWith(t, upgrading(calm(4, 1)), 3, func(s *story, _ []*node) {
		s.sellAs("ann", quota.Limits{Writes: 1})
		s.require(s.exchange("SET {a}0 held PX 3600000").outcome == kv.Done, "a hold is refused")
		applied, _ := s.chain(chainHolds, func(i int) string {
			return fmt.Sprintf("IFEQ {a}%d held DEL {a}%[1]d SET {a}%d held PX 3600000", i, i+1)
		})
		s.require(applied == chainHolds, "only %d requests have applied", applied)
	})
}

func TestTwoClaimsThatSwapATimerAreLimited(t *testing.T) {
	t.Parallel()
	withHolds(t, "", func(s *story, allowed func() int) {
		s.limit(quota.Limits{Writes: 100_000})
		s.exchange("POOL.TAKE {a}pool2 {a}claim0 1000000 OF 2000000 PX 3600000")
		s.exchange("POOL.TAKE {a}pool2 {a}claim1 1000000 OF 2000000")
		s.limit(quota.Limits{Writes: chainLimit})
		applied, _ := s.chain(20*chainHolds, func(i int) string {
			return fmt.Sprintf("IFEQ {a}0 held SET {a}0 held PX 3600000 PERSIST {a}claim%d RESIZE {a}claim%d %d PEXPIRE {a}claim%[2]d 3600000", i%2, 1-i%2, 999_999-i)
		})
		s.require(applied > 0 && applied <= 2*chainHolds+allowed(), "%d requests have applied", applied)
	})
}

// The holds are admitted by one leader, and all their payments are decided by another.
func TestPaymentsWithTimedReceiptsKeepUpWithHoldsAtTheLimit(t *testing.T) {
	t.Parallel()
	onStage(t, 6, 3, func(s *story, cast []*node) {
		s.move(1, cast[3:]...)
		s.sellAs("ann", quota.Limits{Writes: 20}, "{")
		paid := 0
		for i := range 3000 {
			if s.pass(5 * time.Millisecond); s.exchange(fmt.Sprintf("SET {b}%d held PX 3600000", i)).outcome == kv.Done {
				applied, _ := s.chain(1, func(int) string {
					return fmt.Sprintf("IFEQ {b}%d held SET {b}%[1]d sold SET {d}receipt%[1]d x PX 3600000", i)
				})
				s.require(applied == 1, "a payment is refused, after %d", paid)
				paid++
			}
		}
		s.require(paid > 100, "only %d holds were admitted", paid)
	})
}

func TestKnownF131AChainOfConfirmsBorrowsForWhatHoldsReserve(t *testing.T) {
	t.Parallel()
	var failure error
	withHolds(t, "RESERVE 20000", func(s *story, allowed func() int) {
		if applied, _ := s.chain(20*chainHolds, confirmAndHoldAgain); applied > 2*chainHolds+allowed() {
			failure = fmt.Errorf("%d requests have applied, with %d holds", applied, chainHolds)
		}
	})
	knownbug.Expect(t, "F131", failure)
}

// transaction runs some commands as EXEC does.
type transaction []string

func (lines transaction) Run(tx *kv.Txn) {
	var body command.Transaction
	for _, line := range lines {
		body.Calls = append(body.Calls, callOf(wordsOf(line)))
	}
	wire.Encode(true, func(out *wire.Output) { body.Exec(tx, out) })
}

func TestACancelPassesTheLimitOfWritesOnlyByItself(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, _ []*node) {
		s.sellAs("ann", quota.Limits{Writes: 1}, "{")
		s.storeUntilRefused("SET {b}%d VALUE")
		for i, c := range []struct {
			beside string
			want   kv.Outcome
		}{
			{"CAS.CANCEL {b}other", kv.Done},
			{"SET {b}seat held PX 600000", kv.OverQuota},
			{"CAS.DO {b}refused IFVER {b}absent 7", kv.OverQuota},
		} {
			var got []kv.Outcome
			n, op := s.leader(0), transaction{fmt.Sprint("CAS.CANCEL {b}r", i), c.beside}
			n.step(func() {
				n.takeOn(0, &kv.Request{Op: op, Pass: kv.Pass{User: s.user}, Finish: func(o kv.Outcome, _ quorum.NodeID) { got = append(got, o) }})
			})
			s.await("the transaction has ended", func() bool { return len(got) > 0 })
			s.require(got[0] == c.want, "a cancel beside %s is %s", c.beside, outcomeNames[got[0]])
		}
	})
}
