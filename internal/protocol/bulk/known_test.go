package bulk

import (
	"errors"
	"fmt"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/lab/knownbug"
)

func TestKnownF162ABackupFromAfterALossInAReplayUndoesItsRefunds(t *testing.T) {
	c := newCluster()
	must(t, c.run(moving))
	c.transact(ensembleOf(firstSeat), func(tx *kv.Txn) {
		tx.Pass.Early = true
		kv.Raw{Txn: tx}.Purge([]byte(firstSeat))
	})
	if c.has(firstSeat) {
		t.Fatal("the replay was not let in")
	}
	c.lose(1<<((ensembleOf(firstSeat)+1)%ensembles), newCluster())
	c = c.restored()
	must(t, c.run(moving))
	var failure error
	if c.has(firstSeat) {
		failure = errors.New("the refunded seat is sold again")
	}
	knownbug.Expect(t, "F162", failure)
}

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

// The pool is absent, as it also is once its last claim has been refunded. In that case skip is the right answer.
func TestKnownF185AWrongSkipIsNotRefusedForAPoolThatTakesHadMade(t *testing.T) {
	var failure error
	if newCluster().moveWith(SkipOthers, false, "a:", file{claim("a:{p}1", 1, 3, 0), claim("b:{p}1", 2, 3, 0)}) == nil {
		failure = errors.New("the other show's places are free")
	}
	knownbug.Expect(t, "F185", failure)
}
