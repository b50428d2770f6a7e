package store

import (
	"errors"
	"testing"

	"github.com/brightgate/tutti/lab/knownbug"
)

func TestKnownS27AnotherProgramTakesRoomThatWasGivenAsCredit(t *testing.T) {
	disk := newSmallDisk(32 << 20)
	n := newTenant(t, disk)
	n.set(0)
	b := n.NewBatch()
	b.Save(1, make([]byte, n.Credit(0).Bytes*9/10))
	disk.fill(true)
	err := n.Commit(b)
	if !errors.Is(err, ErrNoRoom) {
		must(t, err)
	}
	knownbug.Expect(t, "S27", err)
}
