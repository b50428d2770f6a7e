package bulk

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
)

func TestAPoolThatAnImportMakesClosesNoLongerKey(t *testing.T) {
	c := newCluster()
	must(t, c.move("a:", file{claim("a:{p}1", 2, 6, 0), parkOf(8)}))
	for start, want := range map[string]bool{park: false, park + ":b:": true} {
		if got := c.transact(ensembleOf(park), func(tx *kv.Txn) {
			kv.Names{Txn: tx, Reaches: func(j kv.Job) bool { return j.Overlaps(start) }}.Scan(0, 10, func(table.Entry) {})
		}); got != want {
			t.Errorf("a scan for %s is let in: %v", start, got)
		}
	}
}

func TestAPoolThatAnImportMakesKeepsOutOnlyTheJobsThatCoverIt(t *testing.T) {
	for ensemble := range ensembles {
		pool := park
		for i := 0; ensembleOf(pool) != ensemble; i++ {
			pool = fmt.Sprintf("park{%d}", i)
		}
		show := file{claim("a:"+pool, 2, 6, 0), parkOf(8)}
		show[0].Pool, show[1].Key = []byte(pool), []byte(pool)
		// The import comes before each of the delete's orders in turn.
		for at, came := 1, true; came; at++ {
			c, importing := newCluster(), error(nil)
			came = false
			c.stopsIn, c.meanwhile = at, func() { came, importing = true, c.move("a:", show) }
			deleting := c.run(kv.Job{Prefix: []byte("park")})
			if c.stopsIn = 0; !came || importing != nil {
				continue
			} else if deleting != nil && (!errors.As(deleting, new(Refusal)) || !strings.Contains(deleting.Error(), `the import of "a:"`)) {
				t.Fatalf("in ensemble %d, with an import before order %d, the delete ends with %v", ensemble, at, deleting)
			}
			must(t, errors.Join(c.run(kv.Job{Prefix: []byte(pool + ":b:")}), c.open("a:", false)))
			if !c.has(pool) || !c.has("a:"+pool) || !c.put("parking", "free") {
				t.Fatalf("in ensemble %d, with an import before order %d, the delete has taken its pool, or stays closed", ensemble, at)
			}
		}
	}
}

func TestAnImportNamesAClaimOutsideItsPrefixThatItsOwnPoolHasAndItsFileLacks(t *testing.T) {
	bothKinds(func(export func(...Item) file) {
		c, second := newCluster(), export(claim("a:{p}1", 1, 9, 0))
		must(t, errors.Join(c.move("a:", export(claim("a:{p}1", 1, 9, 0), claim("order:{p}refunded", 3, 9, 0))), c.open("a:", false)))
		c.expectRefusal(t, Ask, "park", second, "1 in all", `such as ["order:{p}refunded"]`)
		if why := c.moveWith(Ask, false, "park", second).Error(); strings.Index(why, "--merge") < strings.Index(why, "release") {
			t.Errorf("the refusal offers --merge first: %s", why)
		}
		c.put("order:{p}refunded", "")
		must(t, errors.Join(c.moveWith(Ask, false, "park", second), c.open("park", false)))
		c.expectParking(t, kv.Sums{Capacity: 9, Sold: 1})
	})
}

func TestAnImportAsksAboutAClaimWhosePoolMayHaveEndedWithIt(t *testing.T) {
	c, export := newCluster(), file{claim("b:{p}refunded", 2, 9, 0)}
	export[0].MakesPool = true
	must(t, errors.Join(c.move("b:", export), c.open("b:", false)))
	c.put("b:{p}refunded", "")
	c.expectRefusal(t, Ask, "park", export, `"b:{p}refunded"`, "may have been released")
	must(t, errors.Join(c.move("park", export), c.open("park", false)))
	c.expectParking(t, kv.Sums{Capacity: 9, Sold: 2})
}

func TestSkipTakesAnAbsentPoolForEndedOnlyWhereItsShowHasBeen(t *testing.T) {
	fresh, export, emptying := newCluster(), file{claim("a:{p}1", 1, 3, 0), claim("b:{p}1", 2, 3, 0)}, kv.Job{Prefix: []byte("a:")}
	source, formerHome := newCluster(), newCluster()
	source.isSource = true
	formerHome.put("a:seat", "sold")
	must(t, errors.Join(fresh.with(emptying, (*Command).Dismiss), formerHome.run(emptying)))
	fresh.expectRefusal(t, SkipOthers, "a:", export, `"b:{p}1"`, "absent here")
	for _, c := range []*cluster{source, formerHome.restored(), formerHome} {
		must(t, errors.Join(c.moveWith(SkipOthers, false, "a:", export), c.open("a:", false)))
		c.expectParking(t, kv.Sums{Capacity: 3, Sold: 1})
	}
}

func TestAnImportGoesByAPoolsRaisedLimitOnlyIfATakeFromItHasHadThat(t *testing.T) {
	for _, tt := range []struct {
		limit   basket.Limit
		lasting bool
		fits    bool
	}{
		{basket.Limit{Capacity: 8, IsOwn: true}, false, true},
		{basket.Limit{Capacity: 7, IsOwn: true}, false, false},
		{basket.Limit{Capacity: 6}, false, false},
		{basket.Limit{Capacity: 8, IsOwn: true}, true, false},
	} {
		c := newCluster()
		for i, limit := range []basket.Limit{{Capacity: 6}, tt.limit} {
			c.transact(ensembleOf(park), func(tx *kv.Txn) { kv.Pools{Txn: tx}.Take([]byte(park), fmt.Append(nil, "b:{p}", i), 2, limit, 0) })
		}
		if c.expectParking(t, kv.Sums{Capacity: 6, Sold: 4}); tt.lasting {
			c.setParking(6)
		}
		if err := c.move("a:", file{claim("a:{p}1", 4, 6, 0)}); (err == nil) != tt.fits {
			t.Errorf("%+v: the import ends with %v", tt, err)
		}
	}
}

func TestAWrongSkipIsRefusedInARunThatTakesAnImportUpAgain(t *testing.T) {
	export := file{claim("a:{p}1", 1, 3, 0), claim("b:{p}1", 2, 3, 0)}
	for stop, err := 1, errKilled; err != nil; stop++ {
		c := newCluster()
		c.stopsIn = stop
		err, c.stopsIn = c.move("a:", export), 0
		for _, c := range []*cluster{c.restored(), c} {
			if c.moveWith(SkipOthers, false, "a:", export) == nil && !c.has("b:{p}1") {
				t.Fatalf("after %d orders, the other show's places are free", stop)
			}
		}
		must(t, errors.Join(c.move("a:", export), c.open("a:", false)))
		c.expectParking(t, kv.Sums{Capacity: 3, Sold: 3})
	}
}

func TestATakeLiftsNoOtherPoolThatItsClaimsKeyIsUsedFor(t *testing.T) {
	c, field, name := newCluster(), []byte("field{p}"), []byte("b:{p}1")
	c.transact(ensembleOf(park), func(tx *kv.Txn) {
		pools := kv.Pools{Txn: tx}
		pools.Take(field, []byte("b:{p}0"), 1, basket.Limit{Capacity: 2}, 0)
		pools.Take(field, name, 1, basket.Limit{Capacity: 8, IsOwn: true}, 0)
		kv.Raw{Txn: tx}.Purge(name)
		pools.Take([]byte(park), name, 4, basket.Limit{Capacity: 5}, 0)
	})
	c.expectRefusal(t, WriteOthers, "a:", file{claim("a:{p}1", 4, 5, 0)}, "too few left")
}
