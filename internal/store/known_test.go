package store

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/brightgate/tutti/lab/knownbug"
)

// Each step of a compaction spends ballast, and then frees as much. Another program takes that
// between the steps, stops when the compaction does, and gives nothing back.
func TestKnownS14AnotherProgramTakesWhatACompactionFrees(t *testing.T) {
	disk := newSmallDisk(32 << 20)
	n := newTenant(t, disk)
	n.started.Do(func() {}) // The test does the background's work.
	workUntilDone := func() {
		for worked := true; worked; {
			var err error
			worked, err = n.workOnce()
			must(t, unlessNoRoom(err))
			n.db.TestOnlyWaitForCleaning()
		}
	}
	for i := range 3000 {
		if n.set(i); n.space.logUsed.Load() >= n.space.unit {
			workUntilDone()
		}
	}
	must(t, checkpointNow(n.Store))
	must(t, compactNow(n.Store, 1000))
	workUntilDone()

	// If it is the list of tables that finds no room, the store waits for as long as the disk stays full.
	rescue := time.AfterFunc(time.Minute, disk.unfill)
	must(t, n.beginCompaction())
	for n.compaction != nil {
		disk.fill(false)
		must(t, unlessNoRoom(n.compactStep()))
		n.db.TestOnlyWaitForCleaning()
	}
	disk.fill(false)

	b := n.NewBatch()
	b.DeleteRange([]byte("k"), []byte("l"))
	must(t, n.Commit(b))
	err := errors.Join(n.checkpoint(), n.beginCompaction())
	for err == nil && n.compaction != nil {
		err = n.compactStep()
	}
	if must(t, unlessNoRoom(err)); err != nil {
		err = fmt.Errorf("every key is deleted, and %d KiB cannot be given back: %w", n.space.tables.Load()>>10, err)
	}
	if !rescue.Stop() {
		err = errors.New("the store stood still until it was given room")
	}
	knownbug.Expect(t, "S14", err)
}
