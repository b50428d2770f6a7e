package bulk

import (
	"errors"
	"strings"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// The car park lies outside the prefix of every show.
const park = "park{p}"

func claim(key string, amount, capacity, used int64) Item {
	return Item{Item: kv.Item{Key: []byte(key), Form: table.ClaimForm, Pool: []byte(park), Amount: amount, Capacity: capacity, Used: used}}
}

func parkOf(capacity int64) Item {
	return Item{Item: kv.Item{Key: []byte(park), Form: table.PoolForm, Capacity: capacity}}
}

func (c *cluster) move(prefix string, f file) error { return c.moveWith(WriteOthers, false, prefix, f) }

func (c *cluster) moveWith(others OtherClaims, merge bool, prefix string, f file) error {
	return c.with(kv.Job{Prefix: []byte(prefix), File: uint64(prefix[0]), IsExport: true}, func(command *Command) error {
		command.Items, command.Others, command.Merge, command.FromHere = f, others, merge, c.isSource
		return carryOut(command)
	})
}

// expectRefusal checks that an import names its reason, and changes and closes nothing.
func (c *cluster) expectRefusal(t *testing.T, others OtherClaims, prefix string, f file, says ...string) {
	t.Helper()
	before, _ := c.parking()
	err := c.moveWith(others, false, prefix, f)
	for _, words := range says {
		if !errors.As(err, new(Refusal)) || !strings.Contains(err.Error(), words) {
			t.Fatalf("the import ends with %v, and not with %s", err, words)
		}
	}
	c.expectParking(t, before)
}

func (c *cluster) parking() (sums kv.Sums, isOpen bool) {
	isOpen = c.transact(ensembleOf(park), func(tx *kv.Txn) { sums, _ = kv.Pools{Txn: tx}.Sums([]byte(park)) })
	return sums, isOpen
}

func (c *cluster) expectParking(t *testing.T, want kv.Sums) {
	t.Helper()
	if sums, isOpen := c.parking(); sums != want || !isOpen {
		t.Fatalf("the car park has %+v, and not %+v, or is closed", sums, want)
	}
}

func (c *cluster) setParking(capacity int64) {
	c.transact(ensembleOf(park), func(tx *kv.Txn) { kv.Pools{Txn: tx}.SetCapacity([]byte(park), capacity) })
}

func TestAPoolThatAnImportMakesIsClosedUntilItsPrefixOpensAndGoesWithItsDelete(t *testing.T) {
	lowered := file{claim("a:{p}1", 2, 9, 5), claim("b:{p}1", 2, 9, 5), claim("a:{p}2", 1, 9, 5), parkOf(4)}
	for stop, err := 1, errKilled; err != nil; stop++ {
		c := newCluster()
		c.stopsIn = stop
		err, c.stopsIn = c.move("a:", lowered), 0
		if sums, isOpen := c.parking(); isOpen && sums != (kv.Sums{}) {
			t.Fatalf("after %d orders the car park is open with %+v", stop, sums)
		} else if other := c.copy().move("b:", lowered); !isOpen && (other == nil || !strings.Contains(other.Error(), "must be opened first")) {
			t.Fatalf("after %d orders another import that needs it ends with %v", stop, other)
		}
		givenUp := c.copy()
		must(t, givenUp.run(kv.Job{Prefix: []byte("a:")}))
		if _, n := givenUp.count(); n > 0 {
			t.Fatalf("after %d orders a delete leaves %d keys", stop, n)
		}
		must(t, errors.Join(c.move("a:", lowered), c.open("a:", false)))
		c.expectParking(t, kv.Sums{Capacity: 4, Sold: 5})
	}
}

func TestOnlyAPoolThatIsAsItWasExportedMayEndOverItsCapacity(t *testing.T) {
	for _, tt := range []struct {
		exported, now int64
		fits          bool
	}{{9, 2, false}, {9, 0, false}, {0, 2, false}, {9, 3, true}, {0, 0, true}} {
		c := newCluster()
		c.setParking(tt.now)
		err := c.move("a:", file{claim("a:{p}1", 2, 2, 3), claim("a:{p}2", 1, 9, 3), parkOf(tt.exported)})
		if _, refused := errors.AsType[Refusal](err); (err == nil) != tt.fits || refused == tt.fits {
			t.Errorf("%+v: the import ends with %v", tt, err)
		}
	}
}

// bothKinds gives a test exports with a lasting car park, and then with one that takes have made.
func bothKinds(test func(export func(claims ...Item) file)) {
	test(func(claims ...Item) file { return append(claims, parkOf(9)) })
	test(func(claims ...Item) file { return claims })
}

func TestAnImportNamesAClaimOfItsPrefixThatCameWithAnotherShowAndDeletesNone(t *testing.T) {
	bothKinds(func(export func(...Item) file) {
		c, second := newCluster(), export(claim("a:{p}1", 1, 9, 0), claim("b:{p}kept", 2, 9, 0))
		must(t, errors.Join(c.move("a:", export(claim("a:{p}1", 1, 9, 0), claim("b:{p}kept", 2, 9, 0), claim("b:{p}refunded", 3, 9, 0))), c.open("a:", false)))
		c.expectRefusal(t, Ask, "b:", second, `such as ["b:{p}refunded"]`)

		merged := c.copy()
		must(t, errors.Join(merged.moveWith(Ask, true, "b:", second), merged.open("b:", false)))
		merged.expectParking(t, kv.Sums{Capacity: 9, Sold: 6})

		c.put("b:{p}refunded", "")
		must(t, errors.Join(c.moveWith(Ask, false, "b:", second), c.open("b:", false)))
		c.expectParking(t, kv.Sums{Capacity: 9, Sold: 3})
	})
}

func TestOnlyTheOperatorSaysWhatBecomesOfAnotherShowsMissingClaim(t *testing.T) {
	bothKinds(func(export func(...Item) file) {
		c, both := newCluster(), export(claim("a:{p}1", 1, 9, 0), claim("b:{p}1", 2, 9, 0))
		c.expectRefusal(t, Ask, "b:", both, `"a:{p}1"`, "--other-claims")
		// Whether b was only rehearsed here, or has been refunded, its claim is missing.
		must(t, errors.Join(c.move("b:", both), c.open("b:", false), c.run(kv.Job{Prefix: []byte("b:")}), c.run(kv.Job{Prefix: []byte("a:")})))
		c.expectRefusal(t, Ask, "a:", both, `"b:{p}1"`, "--other-claims")
		for others, sold := range map[OtherClaims]int64{WriteOthers: 3, SkipOthers: 1} {
			for stop, err := 1, errKilled; err != nil; stop++ {
				c := c.copy()
				c.stopsIn = stop
				err, c.stopsIn = c.moveWith(others, false, "a:", both), 0
				if c.moveWith(Ask, false, "a:", both) != nil { // A second run that lacks the flag must not guess either.
					must(t, c.moveWith(others, false, "a:", both))
				}
				must(t, c.open("a:", false))
				c.expectParking(t, kv.Sums{Capacity: 9, Sold: sold})
			}
		}
	})
}

func TestShowsThatShareAPoolCanWaitForOneReplay(t *testing.T) {
	c, both := newCluster(), file{claim("a:{p}1", 1, 9, 0), claim("b:{p}1", 2, 9, 0), parkOf(9)}
	c.setParking(9)
	must(t, errors.Join(c.move("a:", both), c.moveWith(Ask, false, "b:", both)))
	c.expectParking(t, kv.Sums{Capacity: 9, Sold: 3})
}

func TestNoClaimIsSkippedInAPoolThatAnImportMakesOrOwns(t *testing.T) {
	c, export := newCluster(), file{claim("b:{p}kept", 1, 9, 0), claim("b:{p}refunded", 2, 9, 0), claim("park{p}own", 4, 9, 0), parkOf(9)}
	c.expectRefusal(t, SkipOthers, "b:", export, `"park{p}own"`, "absent here")
	owner := newCluster()
	must(t, errors.Join(owner.moveWith(SkipOthers, false, "park", export), owner.open("park", false)))
	owner.expectParking(t, kv.Sums{Capacity: 9, Sold: 7})

	// Here the pool comes ahead of the show whose prefix it has.
	must(t, errors.Join(c.move("b:", export), c.open("b:", false)))
	c.put("b:{p}refunded", "")
	c.expectRefusal(t, Ask, "park", export, `"b:{p}refunded"`, "may have been released")
	c.expectRefusal(t, SkipOthers, "park", export, `"b:{p}refunded"`, "may have been released")
}

func TestAnImportClosesNoPoolThatTakesHaveMadeHere(t *testing.T) {
	c := newCluster()
	must(t, errors.Join(c.move("b:", file{claim("b:{p}1", 4, 6, 0)}), c.open("b:", false)))
	c.expectRefusal(t, WriteOthers, "a:", file{claim("a:{p}1", 2, 6, 0), parkOf(8)}, `"park{p}"`, "POOL.SET")
	must(t, c.run(kv.Job{Prefix: []byte("a:")}))
	c.expectParking(t, kv.Sums{Capacity: 6, Sold: 4})
}

func TestAScanShowsNoPoolThatAnImportHasClosed(t *testing.T) {
	c := newCluster()
	must(t, c.move("a:", file{claim("a:{p}1", 2, 6, 0), parkOf(8)}))
	for start, want := range map[string]bool{"par": false, "other": true} {
		if got := c.transact(ensembleOf(park), func(tx *kv.Txn) {
			kv.Names{Txn: tx, Reaches: func(j kv.Job) bool { return j.Overlaps(start) }}.Scan(0, 10, func(table.Entry) {})
		}); got != want {
			t.Errorf("a scan for %s is let in: %v", start, got)
		}
	}
}

func TestAnImportGuardsAKeyThatLacksOnlyThat(t *testing.T) {
	c := newCluster()
	c.put(firstSeat, "sold")
	must(t, c.with(importing, func(command *Command) error {
		command.Items = file{{Item: kv.Item{Key: []byte(firstSeat), Value: []byte("sold"), Guarded: true}}}
		return carryOut(command)
	}))
	if e, _ := c.keys[ensembleOf(firstSeat)].Get([]byte(firstSeat)); !e.Guarded {
		t.Error("it has no guard")
	}
}

func TestAKeyThatEndsDuringTheCheckIsNotTakenForAnotherAndHidesNone(t *testing.T) {
	for _, hasOther := range []bool{false, true} {
		for at, ended := 1, true; ended; at++ {
			c := newCluster()
			for _, seat := range seats {
				c.put(string(seat.Key), "sold")
			}
			if hasOther {
				c.put("s:{"+firstSeat+"}other", "sold")
			}
			ended = false
			c.stopsIn, c.meanwhile = at, func() {
				ended = true
				c.keys[ensembleOf(firstSeat)].Apply(table.Entry{Key: []byte(firstSeat)})
			}
			if err := c.run(importing); (err != nil) != hasOther || hasOther && !strings.Contains(err.Error(), "other keys than the file's, 1 in all") {
				t.Fatalf("with another key (%v), and one that ends before order %d, the import ends with %v", hasOther, at, err)
			}
		}
	}
}
