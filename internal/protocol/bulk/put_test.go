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

func (c *cluster) move(prefix string, f file) error {
	return c.with(kv.Job{Prefix: []byte(prefix), File: uint64(prefix[0]), Source: 7}, func(command *Command) error {
		command.Items = f
		return carryOut(command)
	})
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

func TestAShowsOwnExportReplacesTheCopiesThatAnothersHasBrought(t *testing.T) {
	for _, isLasting := range []bool{true, false} {
		export := func(claims ...Item) file {
			for i := range claims {
				claims[i].MakesPool = !isLasting
			}
			if isLasting {
				return append(claims, parkOf(9))
			}
			return claims
		}
		first := export(claim("a:{p}kept", 1, 9, 0), claim("a:{p}later", 1, 9, 0), claim("b:{p}kept", 2, 9, 0), claim("b:{p}shrunk", 2, 9, 0), claim("b:{p}refunded", 3, 9, 0))
		second := export(claim("a:{p}kept", 1, 9, 0), claim("a:{p}later", 1, 9, 0), claim("b:{p}kept", 2, 9, 0), claim("b:{p}shrunk", 1, 9, 0), claim("b:{p}new", 4, 9, 0))
		start := newCluster()
		must(t, errors.Join(start.move("a:", first), start.open("a:", false)))
		start.expectParking(t, kv.Sums{Capacity: 9, Sold: 9})
		start.put("a:{p}later", "") // It is refunded here, and not at the source.
		for stop, err := 1, errKilled; err != nil; stop++ {
			c := start.copy()
			c.stopsIn = stop
			if err, c.stopsIn = c.move("b:", second), 0; !c.has("b:{p}kept") {
				t.Fatalf("after %d orders a fan can take what has been sold", stop)
			}
			must(t, errors.Join(c.move("b:", second), c.open("b:", false)))
			if c.expectParking(t, kv.Sums{Capacity: 9, Sold: 8}); c.has("b:{p}refunded") || c.has("a:{p}later") {
				t.Fatal("a refund has been undone")
			}
		}
	}
}

// The car park has the prefix of the show that moves second.
func TestAPoolThatCameAheadOfItsShowKeepsItsOtherClaimsAsTheyAreHere(t *testing.T) {
	c, export := newCluster(), file{claim("b:{p}kept", 1, 9, 0), claim("b:{p}refunded", 2, 9, 0), claim("park{p}own", 4, 9, 0), parkOf(9)}
	must(t, errors.Join(c.move("b:", export), c.open("b:", false)))
	c.put("b:{p}refunded", "")
	export = append(export, claim("order{p}later", 1, 9, 0))
	must(t, errors.Join(c.move("park", export), c.open("park", false)))
	c.expectParking(t, kv.Sums{Capacity: 9, Sold: 6})

	// A delete takes them all, so they must all come back.
	must(t, errors.Join(c.run(kv.Job{Prefix: []byte("park")}), c.move("park", export), c.open("park", false)))
	c.expectParking(t, kv.Sums{Capacity: 9, Sold: 8})
}

func TestAClaimThatIsNoCopyFromTheSameClusterIsNeverReplaced(t *testing.T) {
	c := newCluster()
	must(t, errors.Join(c.move("a:", file{claim("a:{p}1", 1, 9, 0), claim("b:{p}1", 2, 9, 0), parkOf(9)}), c.open("a:", false)))
	merge := func(job kv.Job, key string) {
		must(t, c.with(job, func(command *Command) error {
			command.Items, command.Merge = file{claim(key, 1, 9, 0), parkOf(9)}, true
			return carryOut(command)
		}))
	}
	merge(kv.Job{Prefix: []byte("a:"), File: 2, Source: 7}, "a:{p}2")
	merge(kv.Job{Prefix: []byte("b:"), File: 3, Source: 8}, "b:{p}2")
	c.expectParking(t, kv.Sums{Capacity: 9, Sold: 5})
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
