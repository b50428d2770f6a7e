package bulk

import (
	"errors"
	"fmt"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/lab/knownbug"
)

// A restored job has no command, like one that release 0.5.0 has left.
func TestKnownF168MendingAJobAfterALossNeedsClusterVersion4(t *testing.T) {
	c := newCluster()
	c.halfDo(importing)
	c = c.restored()
	c.restarted = [ensembles]bool{}
	c.lose(0b010, newCluster())
	c.past = []*cluster{}
	_, err := c.mend()
	must(t, err)
	if len(c.past) > 0 {
		err = fmt.Errorf("it makes %d writes, which a cluster below version %d refuses", len(c.past), Version)
	}
	knownbug.Expect(t, "F168", err)
}

// The other show has never been here. The cluster would look the same if it had, and its claim had been refunded.
func TestKnownF185AWrongSkipIsNotRefusedWhereTheShowHasBeen(t *testing.T) {
	c := newCluster()
	c.put("a:seat", "sold")
	must(t, c.run(kv.Job{Prefix: []byte("a:")}))
	var failure error
	if c.moveWith(SkipOthers, false, "a:", file{claim("a:{p}1", 1, 3, 0), claim("b:{p}1", 2, 3, 0)}) == nil {
		failure = errors.New("the other show's places are free")
	}
	knownbug.Expect(t, "F185", failure)
}

// A restore makes such a pool afresh from its claims, which do not say by which limit they were granted.
func TestKnownF65ARestoreForgetsThatALimitWasRaised(t *testing.T) {
	source, c := newCluster(), newCluster()
	for i, limit := range []int64{6, 8} {
		source.transact(ensembleOf(park), func(tx *kv.Txn) {
			kv.Pools{Txn: tx}.Take([]byte(park), fmt.Append(nil, "b:{p}", i), 2, basket.Limit{Capacity: limit, IsOwn: true}, 0)
		})
	}
	for e := range source.keys[ensembleOf(park)].All() {
		c.transact(ensembleOf(park), func(tx *kv.Txn) { tx.Restore(e) })
	}
	c.expectParking(t, kv.Sums{Capacity: 6, Sold: 4})
	show := file{claim("a:{p}1", 4, 6, 0)}
	must(t, source.move("a:", show))
	knownbug.Expect(t, "F65", c.move("a:", show))
}
