package bulk

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/kv"
)

// A show is imported, deleted and imported again. At each step of that, any ensembles go back to any earlier one.
func TestAfterALossAShowIsClosedEverywhereIfItIsHalfDoneAndElseNowhere(t *testing.T) {
	whole := newCluster()
	whole.past = []*cluster{whole.copy()}
	if err := errors.Join(whole.run(importing), whole.run(deleting), whole.run(importing)); err != nil {
		t.Fatal(err)
	}
	for now, before := range whole.past {
		job := before.closure(Home)
		wasHalfDone := job != nil && job.Stage == kv.ChangingKeys
		for then, old := range whole.past[:now+1] {
			for lost := 1; lost < 1<<ensembles; lost++ {
				c, inUse := before.copy(), false
				c.lose(lost, old)
				for i := range ensembles {
					inUse = inUse || !c.restarted[i] && c.closure(i) == nil
				}
				c.stopsIn = 1 + (now+then)%25
				_, _ = c.mend() // It may be killed.
				c.stopsIn = 0
				unfinished, err := c.mend()
				closed, _ := c.count()
				switch name := fmt.Sprintf("at step %d, the ensembles %03b go back to step %d", now, lost, then); {
				case err != nil || closed != ensembles*len(unfinished):
					t.Fatalf("%s: %d are closed for %v, with the error %v", name, closed, unfinished, err)
				case inUse && closed > 0:
					t.Fatalf("%s: a show that was in use is closed", name)
				case wasHalfDone && lost != 1<<ensembles-1 && !slices.ContainsFunc(unfinished, func(u kv.Closure) bool { return u.Is(job.Job) }):
					t.Fatalf("%s: its %s was half done, and now %v is", name, job.Name(), unfinished)
				case closed > 0:
					if c.closure(Home).Stage != kv.ChangingKeys {
						t.Fatalf("%s: a backup would take the show for whole", name)
					}
					err := c.run(unfinished[0].Job)
					if closed, seats := c.count(); err != nil || closed > 0 || seats != int(unfinished[0].File)*ensembles*seatsEach {
						t.Fatalf("%s: the second run leaves %d closed and %d seats, with the error %v", name, closed, seats, err)
					}
				}
			}
		}
	}
}

func TestARunThatIsInterruptedBeforeAnyMendingOpensNoHalfShow(t *testing.T) {
	half := newCluster()
	half.halfDo(importing)
	for stop, err := 1, errKilled; err != nil; stop++ {
		c := half.copy()
		c.lose(1<<Home, newCluster())
		c.stopsIn = stop
		if err = c.with(importing, func(command *Command) error {
			err := carryOut(command)
			if c.stopsIn = 0; err != nil {
				if opened, _ := command.Abandon(); opened {
					t.Fatalf("a run that is interrupted at its order %d opens the prefix", stop)
				}
			}
			return err
		}); err != nil && !errors.Is(err, errKilled) {
			t.Fatal(err)
		}
	}
}

func TestAPrefixCanBeOpenedThoughItsHomeHasForgottenIt(t *testing.T) {
	c := newCluster()
	c.halfDo(importing)
	c.keys[Home] = newCluster().keys[Home]
	if err := c.open("s:", false); !errors.Is(err, ErrUnfinished) {
		t.Errorf("opening it without giving up ends with %v", err)
	}
	err := c.open("s:", true)
	if closed, _ := c.count(); err != nil || closed > 0 {
		t.Errorf("giving up ends with %v, and leaves %d closed", err, closed)
	}
}

// At each order of a run, any ensembles go back to any earlier step of it, and the run goes on.
func TestARunThatHasCrossedALossReportsNoSuccessOfHalfAShow(t *testing.T) {
	full := newCluster()
	must(t, full.run(importing))
	for _, job := range []kv.Job{importing, moving, deleting} {
		start, want := newCluster(), len(seats)
		if job.File == 0 {
			start, want = full, 0
		}
		for stop, struck := 1, true; struck; stop++ {
			for choice := range 7 * 8 {
				c, lost, wasFinished := start.copy(), 1+choice%7, false
				c.past, c.stopsIn, struck = []*cluster{c.copy()}, stop, false
				c.meanwhile = func() {
					_, n := c.count()
					struck, wasFinished = true, n == want
					c.lose(lost, c.past[(len(c.past)-1)*(choice/7)/7])
				}
				err := c.run(job)
				if _, n := c.count(); err == nil && n != want && !wasFinished {
					t.Fatalf("the %s succeeds with %d seats, after the ensembles %03b have lost data at its order %d", job.Name(), n, lost, stop)
				}
				if c.stopsIn = 0; job.IsExport && lost != 7 && c.open("s:", false) == nil {
					if _, n := c.count(); n != want {
						t.Fatalf("%d seats are opened, after the ensembles %03b have lost data at the order %d", n, lost, stop)
					}
				}
			}
		}
	}
}

func TestAnExportThatWaitsToBeOpenedMustBeImportedAgainAfterALoss(t *testing.T) {
	for _, isMended := range []bool{true, false} {
		c := newCluster()
		must(t, c.run(moving))
		c.lose(0b010, newCluster())
		if c.isOpened = !isMended; !errors.Is(c.open("s:", false), ErrUnfinished) {
			t.Fatal("it is opened without a third of its seats")
		}
		must(t, c.run(moving))
		closed, err := c.mend() // as `tutti open` does
		must(t, err)
		must(t, c.open("s:", false))
		if n, all := c.count(); n > 0 || all != len(seats) || isMended && closed[0].Stage != kv.Replaying {
			t.Errorf("%d are closed, and %d seats are there, after a mending has found %+v", n, all, closed)
		}
	}
}

// The survivors of the home may have missed any part of the job, and its end too.
func TestADeleteThatIsRunAgainAfterALossDeletesNoLaterSale(t *testing.T) {
	whole := newCluster()
	must(t, whole.run(importing))
	whole.past = []*cluster{whole.copy()}
	must(t, whole.run(deleting))
	sale := string(seats[slices.IndexFunc(seats, func(seat Item) bool { return ensembleOf(string(seat.Key)) == 1 })].Key)
	for now, before := range whole.past[1:] {
		for then, old := range whole.past[:now+2] {
			c := before.copy()
			if c.has(sale) || !c.put(sale, "new") {
				continue
			}
			c.lose(1<<Home, old)
			err := c.run(deleting)
			if closed, _ := c.count(); !c.has(sale) || closed > 0 {
				t.Fatalf("at step %d the home goes back to %d; the second delete ends with %v, and leaves %d closed", now+1, then, err, closed)
			}
		}
	}
}

func TestAMendingThatStallsClosesNoShowThatHasBeenFinishedSince(t *testing.T) {
	half := newCluster()
	half.halfDo(importing)
	for stop, stalled := 1, true; stalled; stop++ {
		c := half.copy()
		c.lose(0b010, newCluster())
		c.stopsIn, stalled = stop, false
		c.meanwhile = func() { stalled = true; must(t, c.run(importing)) }
		_, err := c.mend()
		if closed, _ := c.count(); stalled && closed > 0 {
			t.Fatalf("one that stalls at its order %d ends with %v, and closes %d", stop, err, closed)
		}
	}
}

func TestOldCopiesOfJobsThatOverlapBlockNeitherTheMendingNorEachOther(t *testing.T) {
	wider, c := kv.Job{Prefix: []byte("s")}, newCluster()
	must(t, c.run(importing))
	c.halfDo(wider)
	old := c.copy()
	must(t, c.run(wider))
	c.halfDo(importing)
	c.lose(0b110, c)
	c.lose(0b001, old)
	closed, err := c.mend()
	if err != nil || len(closed) == 0 {
		t.Fatalf("the mending ends with %v, and leaves %+v closed", err, closed)
	}
	must(t, c.run(importing))

	// Here nothing shows that the wider one has ended.
	old, c = newCluster(), newCluster()
	old.halfDo(kv.Job{Prefix: []byte("s"), File: 2})
	c.seq = old.seq
	c.halfDo(importing)
	c.lose(0b110, c)
	c.lose(0b001, old)
	if closed, err = c.mend(); err != nil || len(closed) != 2 {
		t.Fatalf("the mending ends with %v, and leaves %+v closed", err, closed)
	}
	must(t, errors.Join(c.run(wider), c.run(importing)))
}

// restored returns a new cluster with a backup of c.
func (c *cluster) restored() *cluster {
	all := make([]kv.Closures, ensembles)
	for i, keys := range c.keys {
		stored, _ := keys.Get(kv.ClosuresName)
		all[i] = kv.ReadClosures(stored)
	}
	saved, other := Saved(all, c.restarted[:], c.generation), c.copy()
	other.generation, other.restarted = c.generation+1, [ensembles]bool{true, true, true}
	for i := range ensembles {
		other.transact(i, func(tx *kv.Txn) { tx.Restore(ShareOf(saved, i, ensembles).Entry(1)) })
	}
	return other
}

func TestAfterARestoreNoImportIsWrittenOverItsReplay(t *testing.T) {
	for stop, err := 1, errKilled; err != nil; stop++ {
		c := newCluster()
		c.stopsIn = stop
		err, c.stopsIn = c.run(moving), 0
		want := len(seats)
		for _, seat := range seats {
			if c.transact(ensembleOf(string(seat.Key)), func(tx *kv.Txn) { tx.Pass.Early = true; kv.Raw{Txn: tx}.Purge(seat.Key) }) && c.closure(Home) != nil && c.closure(ensembleOf(string(seat.Key))) != nil {
				want--
			}
		}
		c = c.restored()
		must(t, errors.Join(c.run(moving), c.open("s:", false)))
		if _, n := c.count(); n != want {
			t.Fatalf("a backup from after %d orders ends with %d seats, and not %d", stop, n, want)
		}
	}
}

func TestARestoreTakesNoImportForWholeThatHasLostDataSince(t *testing.T) {
	c := newCluster()
	must(t, c.run(moving))
	must(t, c.restored().open("s:", false))
	c.lose(0b010, newCluster())
	if err := c.restored().open("s:", false); !errors.Is(err, ErrUnfinished) {
		t.Errorf("opening two thirds of a show ends with %v", err)
	}
}

// A cluster below Version refuses every order that could change anything.
func TestARestoredJobNeedsNoMending(t *testing.T) {
	c := newCluster()
	c.halfDo(importing)
	c = c.restored()
	c.past = []*cluster{}
	if closed, err := c.mend(); err != nil || len(closed) != 1 || len(c.past) > 0 {
		t.Errorf("the mending makes %d writes, and ends with %v and %v", len(c.past), closed, err)
	}
}

// The replay refunds every seat. An ensemble that has lost all its data must get its seats again, and no other may.
func TestNoMixOfLossesAndRestoresHasAnImportWrittenOverItsReplay(t *testing.T) {
	const restore, mend, loseFirst = 'r', 'm', '0'
	for _, history := range []string{"0r", "1r", "0mr", "1mr", "r0", "r1", "r1m", "1rr", "1r2", "1mr0mr"} {
		c, lost := newCluster(), map[int]bool{}
		must(t, c.run(moving))
		for _, seat := range seats {
			if !c.transact(ensembleOf(string(seat.Key)), func(tx *kv.Txn) { tx.Pass.Early = true; kv.Raw{Txn: tx}.Purge(seat.Key) }) {
				t.Fatal("the replay was not let in")
			}
		}
		for _, event := range history {
			switch ensemble := int(event - loseFirst); event {
			case restore:
				c = c.restored()
			case mend:
				_, err := c.mend()
				must(t, err)
			default:
				c.restarted, lost[ensemble] = [ensembles]bool{}, true
				c.lose(1<<ensemble, newCluster())
			}
		}
		must(t, errors.Join(c.run(moving), c.open("s:", false)))
		for _, seat := range seats {
			if key := string(seat.Key); c.has(key) != lost[ensembleOf(key)] {
				t.Errorf("after %q, that %s is sold is %v", history, key, c.has(key))
			}
		}
	}
}

func TestWhatIsWrittenGoesThroughARestoreIntoOtherEnsembles(t *testing.T) {
	saved := kv.Closures{List: []kv.Closure{{Job: moving, Written: slot.Runs{{0, 5461}, {10923, 16383}}}}}
	for ensemble, want := range []string{"0-4095", "4096-5461", "10923-12287", "12288-16383"} {
		if got := kv.ReadClosures(ShareOf(saved, ensemble, 4).Entry(1)).List[0].Written.String(); got != want {
			t.Errorf("ensemble %d gets the slots %q, and not %q", ensemble, got, want)
		}
	}
}
