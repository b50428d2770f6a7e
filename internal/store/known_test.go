package store

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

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

func TestKnownS54AMissingEchoStopsAStartWithoutBallast(t *testing.T) {
	disk := unlocked{unallocating{vfs.NewCrashableMem()}}
	s := mustOpen(t, disk)
	must(t, s.put("seat", "sold"))
	must(t, s.Close())
	must(t, disk.Remove(dir+"/"+echoName))
	names, err := disk.List(dir)
	must(t, err)
	if _, err = load(fewFiles{disk, len(names)}); !isNoRoom(err) {
		must(t, err)
	}
	knownbug.Expect(t, "S54", err)
}
