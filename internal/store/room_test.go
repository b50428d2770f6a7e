package store

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/brightgate/tutti/internal/protocol/room"
)

// tenant uses a store as a node does: it makes only the writes for which there is room.
type tenant struct {
	*user
	t      *testing.T
	disk   *smallDisk
	random *rand.ChaCha8
	// keeperIsBusy holds the keeper up. Otherwise it works whenever it is woken.
	keeperIsBusy bool
}

func newTenant(t *testing.T, disk *smallDisk) *tenant {
	t.Parallel()
	n := &tenant{user: mustOpen(t, disk), t: t, disk: disk, random: rand.NewChaCha8([32]byte{})}
	t.Cleanup(func() { n.Close() })
	return n
}

func (n *tenant) value() string {
	value := make([]byte, 4000)
	n.random.Read(value)
	return string(value)
}

func (n *tenant) write(change func(*Batch)) {
	n.t.Helper()
	b := n.NewBatch()
	change(b)
	must(n.t, n.commit(b))
	select {
	case <-n.keeper.moved:
		n.letKeeperWork()
	default:
	}
}

func (n *tenant) letKeeperWork() {
	if !n.keeperIsBusy {
		must(n.t, n.tend())
	}
}

func (n *tenant) set(i int) {
	n.t.Helper()
	n.write(func(b *Batch) { n.save(b, fmt.Sprint("k", i), n.value()) })
}

func (n *tenant) setMany(keys int) {
	for i := range keys {
		n.set(i)
	}
}

// growBy adds keys in one batch.
func (n *tenant) growBy(prefix string, bytes int) {
	n.write(func(b *Batch) {
		for b.Len() < bytes {
			n.save(b, fmt.Sprint(prefix, len(n.want)), n.value())
		}
	})
}

func (n *tenant) deleteAll() {
	for _, key := range slices.Sorted(maps.Keys(n.want)) {
		n.await("room to delete", func() bool { return n.Room() < room.None })
		n.write(func(b *Batch) { n.delete(b, key) })
	}
}

// await does what an idle node does, until that can change nothing more.
func (n *tenant) await(what string, done func() bool) {
	n.t.Helper()
	for turns := 0; !done(); turns++ {
		n.letKeeperWork()
		if wait, behind := n.CatchUpIn(); behind && turns < 1000 {
			time.Sleep(wait)
			n.write(func(*Batch) {})
		} else if !done() {
			n.t.Fatalf("no %s: level %d, %d bytes of data, %+v of log, %d in all", what, n.Room(), n.bytes, n.space.log.Load(), n.space.all.Load())
		}
	}
}

func (n *tenant) awaitPlenty() {
	n.t.Helper()
	n.await("room to grow", func() bool { return n.Room() == room.Plenty })
}

func (n *tenant) awaitRest() {
	n.t.Helper()
	n.await("rest", func() bool { _, behind := n.CatchUpIn(); return !behind })
	n.letKeeperWork()
}

func (n *tenant) restart() {
	n.t.Helper()
	must(n.t, n.Close())
	want := n.want
	n.user = mustOpen(n.t, n.disk)
	if !maps.Equal(n.want, want) {
		n.t.Fatalf("a restart finds %d keys, which are not the %d that were written", len(n.want), len(want))
	}
}

// overwrite writes over every key several times.
func (n *tenant) overwrite() {
	for i := range 3 * len(n.want) {
		n.await("room to overwrite", func() bool { return n.Room() < room.Exhausted })
		n.set(i * 7919 % len(n.want))
	}
}

func TestAFullDiskGoesOnAndEmptiesAgain(t *testing.T) {
	const total = 16 << 20
	n := newTenant(t, newSmallDisk(total))
	for i := 0; n.Room() == room.Plenty || i*4000 < total/2; i++ {
		n.awaitPlenty()
		n.set(i)
	}
	n.overwrite()
	n.restart()
	n.deleteAll()
	n.awaitPlenty()
	n.await("space given back", func() bool { return n.disk.used() < total/4 })
	n.restart()
}

// Where the log comes to rest depends on the timing of the last deletes, and so does what it has left in the ballast.
func TestAnEmptiedStoreGivesTheDiskBackWhereverItsLogRests(t *testing.T) {
	const total = 16 << 20
	n := newTenant(t, newSmallDisk(total))
	for range 50 {
		n.growBy("k", int(n.space.unit/3))
		n.write(n.clear)
		for extra := range int64(8) {
			must(t, n.ballast.grow((ballastSegments+extra)*n.space.unit))
			n.awaitRest()
			if used, ballast := n.disk.used(), n.ballast.size(); used >= total/4 || ballast < ballastSegments*n.space.unit {
				t.Fatalf("the store rests at %d bytes, with %d of log and %d of ballast", used, n.DiskBytes(), ballast)
			}
		}
	}
}

// The segment is left from when the store was larger. If it went, the other program would have its room at once.
func TestTheBallastKeepsALargeSegmentThatItCannotDoWithout(t *testing.T) {
	n := newTenant(t, newSmallDisk(1<<30))
	n.ballast.shrink(0)
	must(t, n.ballast.add(2, maxUnitBytes, true))
	n.disk.fill(true)
	n.letKeeperWork()
	if has, wanted := n.ballast.size(), n.ballast.wanted(); has < wanted {
		t.Errorf("the ballast has %d bytes, and should have %d", has, wanted)
	}
}

func TestTheBallastOutlastsAnotherProgram(t *testing.T) {
	disk := newSmallDisk(32 << 20)
	n := newTenant(t, disk)
	n.setMany(3000)
	n.await("ballast", func() bool { return n.ballast.size() >= ballastSegments*n.space.unit })
	disk.fill(false)
	// The ballast alone can be more than the reserve. Then growth must go on, and be refused before any
	// write finds no room.
	for n.Room() == room.Plenty {
		n.set(len(n.want))
	}
	n.overwrite()
	n.restart()
	n.deleteAll()
	n.awaitPlenty()
	n.restart()
}

// The other program is still writing when the store first finds no room, and never gives anything back.
func TestTheBallastOutlastsAProgramThatIsStillWriting(t *testing.T) {
	for name, fill := range map[string]func(*tenant){
		"running": func(n *tenant) { n.disk.fillSlowly(2) },
		"restarting": func(n *tenant) {
			n.disk.fillSlowly(2)
			before := n.ballast.size()
			n.restart()
			if after := n.ballast.size(); after < before/2 {
				n.t.Errorf("a restart left %d bytes of ballast, of %d", after, before)
			}
		},
		"at the largest batch": func(n *tenant) {
			n.keeperIsBusy = true
			n.write(func(b *Batch) {
				for i := 0; b.Len() < n.BacklogBytes(); i++ {
					n.save(b, fmt.Sprint("k", i), n.value())
				}
			})
			n.disk.fillSlowly(2)
			n.keeperIsBusy = false
		},
	} {
		t.Run(name, func(t *testing.T) {
			disk := newSmallDisk(32 << 20)
			n := newTenant(t, disk)
			n.setMany(3000)
			// With no garbage left, the ballast is at its smallest, and is all that the store has.
			must(t, n.snapshotRound())
			n.ballast.shrink(0)
			must(t, n.ballast.grow(ballastSegments*n.space.unit))
			fill(n)
			for i := 0; disk.isFilling() && i < 2*len(n.want); i++ {
				n.await("room to overwrite", func() bool { return n.Room() < room.Exhausted })
				n.set(i % len(n.want))
			}
			disk.fill(false)
			n.restart()
			n.deleteAll()
			n.awaitPlenty()
			n.restart()
		})
	}
}

// The log is written over in place, so there is no moment at which the other program could take its room.
func TestAProgramThatTakesEveryFreeByteGetsNoneOfTheLog(t *testing.T) {
	disk := newSmallDisk(32 << 20)
	n := newTenant(t, disk)
	n.setMany(3000)
	must(t, n.snapshotRound())
	n.awaitRest()
	disk.fill(true)
	n.overwrite()
	disk.fill(false)
	n.write(n.clear)
	n.awaitPlenty()
	n.await("space given back", func() bool { return disk.used() < 8<<20 })
}

// The new keys are all in one ensemble, so no segment is freed until the snapshot has copied them all. Another
// ensemble has just been deleted, whose copies are freed only afterwards.
func TestTheBallastHoldsTheCopiesOfWhatHasBeenAdded(t *testing.T) {
	disk := newSmallDisk(64 << 20)
	n := newTenant(t, disk)
	n.growBy("b", 14<<20)
	must(t, errors.Join(n.snapshotRound(), n.snapshotSlice(64<<20)))
	b := n.NewBatch()
	n.clear(b)
	for b.Len() < 14<<20 {
		n.save(b, fmt.Sprint("a", len(n.want)), n.value())
	}
	must(t, n.Commit(b))
	n.ballast.shrink(0)
	n.letKeeperWork()
	disk.fill(true)
	must(t, n.snapshotRound())
	n.restart()
}

func TestAWriteWithoutBlocksIsGivenSomeOfTheBallast(t *testing.T) {
	disk := newSmallDisk(32 << 20)
	n := newTenant(t, disk)
	n.set(0)
	disk.fill(false)
	disk.takeBlocks(n.Store)
	before := n.ballast.size()
	n.keeperIsBusy = true
	n.set(1)
	if after := n.ballast.size(); after < before/2 {
		t.Errorf("one write has left %d bytes of ballast, of %d", after, before)
	}
	n.restart()
}

// failFor has writes fail once a second, while another program takes whatever a ballast of 24 MiB gives up.
func failFor(t *testing.T, s *Store, disk *smallDisk, d time.Duration) {
	must(t, s.ballast.grow(24<<20))
	disk.fill(true)
	for range d / time.Second {
		_ = s.withRoom(1<<20, func() error { return errDiskFull })
		time.Sleep(time.Second)
	}
}

func TestBallastThatIsTakenAtOnceIsSpentEverMoreSlowly(t *testing.T) {
	disk := newSmallDisk(32 << 20)
	synctest.Test(t, func(t *testing.T) {
		s := mustOpen(t, disk)
		failFor(t, s.Store, disk, time.Hour)
		if left := s.ballast.size(); left < 8<<20 {
			t.Errorf("after an hour, %d MiB of 24 are left", left>>20)
		}
	})
}

// The pause that one long shortage has built up must not keep the ballast from the next.
func TestBallastIsSpentPromptlyAfterAnEarlierShortage(t *testing.T) {
	disk := newSmallDisk(32 << 20)
	synctest.Test(t, func(t *testing.T) {
		s := mustOpen(t, disk)
		failFor(t, s.Store, disk, time.Hour)
		disk.unfill()
		time.Sleep(24 * time.Hour)
		failFor(t, s.Store, disk, time.Second)
		if !s.ballast.spend(1 << 20) {
			t.Errorf("one try in vain has paused the ballast for %v", s.ballast.pause)
		}
	})
}

func TestAStoreWithNoRoomAtAllStartsAndRecovers(t *testing.T) {
	disk := newSmallDisk(32 << 20)
	n := newTenant(t, disk)
	n.setMany(2000)
	disk.fill(true)
	for n.Room() < room.Exhausted {
		n.set(len(n.want))
	}
	n.restart()

	// A follower writes whatever the level, until the store has no room even for that.
	var waiting *Batch
	for waiting == nil {
		b := n.NewBatch()
		n.save(b, fmt.Sprint("k", len(n.want)), n.value())
		if err := n.commit(b); errors.Is(err, ErrNoRoom) {
			waiting = b
		} else {
			must(t, err)
		}
	}
	if got, err := load(unlocked{disk}); err != nil || len(got) != len(n.want)-1 {
		t.Errorf("a start finds %d of %d keys: %v", len(got), len(n.want)-1, err)
	}
	disk.unfill()
	must(t, n.Commit(waiting))
	n.awaitPlenty()
	n.restart()
}

// The disk fills while the snapshot is behind, and cannot go round. Small commits, such as an election's, must still succeed.
func TestALateSnapshotKeepsRoomForElections(t *testing.T) {
	for _, c := range []struct{ units, ballast int64 }{
		{4, 0}, {backlogUnits - 1, 0}, {3 * backlogUnits, 0},
		// A little ballast lets the snapshot begin a round that it cannot finish.
		{4, 2}, {backlogUnits - 1, 2}, {3 * backlogUnits, 2},
	} {
		t.Run(fmt.Sprint(c.units, " units with ballast of ", c.ballast), func(t *testing.T) {
			disk := newSmallDisk(32 << 20)
			n := newTenant(t, disk)
			b := n.NewBatch()
			for b.Len() < int(c.units*n.space.unit) {
				n.save(b, fmt.Sprint("k", len(n.want)), n.value())
			}
			must(t, n.Commit(b))
			n.ballast.shrink(0)
			must(t, n.ballast.grow(c.ballast*n.space.unit))
			disk.fill(true)
			for range 3 {
				n.restart()
				n.awaitRest()
				n.set(0)
			}
		})
	}
}

// A batch that does not fit must leave the room that there is, since a restart forgets the batch.
func TestABatchThatCannotBeFinishedIsNotBegun(t *testing.T) {
	disk := newSmallDisk(32 << 20)
	n := newTenant(t, disk)
	n.set(0)
	disk.fill(true)
	b := n.NewBatch()
	b.Save(1, make([]byte, n.ballast.size()+2*n.space.unit))
	if err := n.Commit(b); !errors.Is(err, ErrNoRoom) || n.Room() != room.None {
		t.Fatalf("the commit returned %v, at level %d", err, n.Room())
	}
	n.restart()
	n.setMany(10)
}

// A follower takes all that it may while growth is allowed, and then its backlog.
func TestTheLastBurstOfGrowthLeavesRoomToDelete(t *testing.T) {
	n := newTenant(t, newSmallDisk(16<<20))
	for n.space.outlook() > n.space.reserve()+2*n.space.unit {
		n.set(len(n.want))
	}
	n.keeperIsBusy = true
	for n.Room() == room.Plenty {
		n.set(len(n.want))
	}
	n.growBy("k", n.BacklogBytes())
	n.keeperIsBusy = false
	n.deleteAll()
	n.awaitPlenty()
	n.restart()
}

func TestGarbageCountsAgainstTheRoomToGrow(t *testing.T) {
	s := space{unit: minUnitBytes}
	s.all.Store((backlogUnits + reserveUnits + 3) * s.unit)
	s.log.Store(&extent{bytes: (backlogUnits + 4) * s.unit})
	if s.level() == room.Plenty {
		t.Error("growth goes on, although the snapshot is behind and the log is in the reserve")
	}
}

// The frame fits, but not the zeroes after it. The commit is then made again, before or after a restart.
func TestACommitThatFoundNoRoomMayBeOnTheDisk(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint(restarts), func(t *testing.T) {
			disk := newSmallDisk(32 << 20)
			n := newTenant(t, disk)
			n.set(0)
			n.ballast.shrink(0)
			disk.fill(false)
			disk.takeBlocks(n.Store)
			b := n.NewBatch()
			n.save(b, "k0", string(make([]byte, n.log.head.size)))
			disk.taken -= int64(wholeBlocks(headerBytes + b.Len()))
			if err := n.Commit(b); !errors.Is(err, ErrNoRoom) {
				t.Fatalf("the commit returned %v", err)
			}
			if disk.unfill(); restarts {
				n.restart()
			} else {
				must(t, n.Commit(b))
			}
			n.set(1)
			n.restart()
			n.set(2)
			must(t, n.snapshotRound())
			n.restart()
		})
	}
}

func TestDeletesGiveTheDiskBack(t *testing.T) {
	for name, remove := range map[string]func(*tenant){
		"one by one":  (*tenant).deleteAll,
		"all at once": func(n *tenant) { n.write(n.clear) },
	} {
		t.Run(name, func(t *testing.T) {
			n := newTenant(t, newSmallDisk(32<<20))
			n.setMany(3000)
			must(t, n.snapshotRound())
			before := n.bytes
			remove(n)
			n.await("space given back", func() bool { return int64(n.DiskBytes()) < before/2 && n.disk.used() < before })
		})
	}
}

func TestOverwritesDoNotFillTheDisk(t *testing.T) {
	n := newTenant(t, newSmallDisk(32<<20))
	for i := range 10_000 {
		if n.set(i % 200); int64(n.DiskBytes()) > 24*n.space.unit {
			t.Fatalf("the log has %d bytes", n.DiskBytes())
		}
	}
}

// With room, a byte of changes costs a byte of snapshot, and the log is about twice the data. No commit has much
// more of the snapshot than its share.
func TestTheSnapshotKeepsPaceWithChanges(t *testing.T) {
	n := newTenant(t, newSmallDisk(64<<20))
	n.setMany(2000)
	var changes, ofSnapshot int
	for i := range 600 {
		b := n.NewBatch()
		for j := range 10 {
			n.save(b, fmt.Sprint("k", (10*i+j)*7919%2000), n.value())
		}
		own := b.Len()
		n.addSnapshot(b)
		changes, ofSnapshot = changes+own, ofSnapshot+b.snapshotBytes
		if b.snapshotBytes > 3*own {
			t.Fatalf("%d bytes of changes come with %d of the snapshot", own, b.snapshotBytes)
		}
		if must(t, n.Commit(b)); int64(n.DiskBytes()) > n.bytes*5/2 {
			t.Fatalf("%d bytes of data take %d", n.bytes, n.DiskBytes())
		}
	}
	if ofSnapshot > changes*11/10 {
		t.Errorf("%d bytes of changes have cost %d of the snapshot", changes, ofSnapshot)
	}
}

// Each commit takes just over half a block, so that half of what it adds to the log is padding.
func TestSmallCommitsDoNotLeaveTheSnapshotBehind(t *testing.T) {
	n := newTenant(t, newSmallDisk(64<<20))
	for i := range 10_000 {
		n.write(func(b *Batch) { n.save(b, fmt.Sprint("k", i%2000), string(make([]byte, blockBytes/2))) })
		if _, behind := n.CatchUpIn(); behind {
			t.Fatalf("after %d commits the log has %+v", i, n.space.log.Load())
		}
	}
}

// However full the disk, the snapshot comes to rest, and a restart does not send it round again.
func TestAnIdleStoreWritesNothing(t *testing.T) {
	for _, percent := range []int64{10, 70, 85} {
		t.Run(fmt.Sprint(percent), func(t *testing.T) {
			const total = 16 << 20
			n := newTenant(t, newSmallDisk(total))
			for n.bytes < total*percent/100 {
				n.await("room", func() bool { return n.Room() < room.Exhausted })
				n.growBy("k", 40_000)
			}
			n.awaitRest()
			before := *n.space.log.Load()
			n.restart()
			if _, behind := n.CatchUpIn(); behind || !sameSize(*n.space.log.Load(), before) {
				t.Errorf("a restart has made %+v of %+v", *n.space.log.Load(), before)
			}
		})
	}
}

func sameSize(a, b extent) bool {
	return a.bytes == b.bytes && a.snapshot == b.snapshot && a.grain == b.grain
}

// The disk fills while the keeper is held up, as on a busy machine. Commits must notice by themselves, and
// leave the end of the log to elections.
func TestRoomKeepsUpWithADiskThatFillsWhileTheKeeperIsBusy(t *testing.T) {
	for _, ballast := range []int64{0, 1, 3, 2 * reserveUnits} {
		t.Run(fmt.Sprint("with ballast of ", ballast, " units"), func(t *testing.T) {
			disk := newSmallDisk(32 << 20)
			n := newTenant(t, disk)
			n.keeperIsBusy = true
			n.set(0)
			n.ballast.shrink(0)
			must(t, n.ballast.grow(ballast*n.space.unit))
			disk.fill(true)
			for i := 0; n.Room() < room.Exhausted; i++ {
				n.set(i)
			}
			if left := n.ballast.size() + int64(n.log.head.room()); left < n.space.unit/2 {
				t.Errorf("ordinary writes have left %d bytes of the log", left)
			}
		})
	}
}

func TestWhatIsExpectedCountsAgainstTheRoomToGrow(t *testing.T) {
	const total = 32 << 20
	n := newTenant(t, newSmallDisk(total))
	n.set(0)
	for _, c := range []struct {
		percent int64
		want    room.Level
	}{{50, room.Plenty}, {72, room.Full}, {80, room.Overfull}, {200, room.Overfull}, {50, room.Plenty}} {
		n.Expect(n.bytes, total*c.percent/100)
		if got := n.Room(); got != c.want {
			t.Errorf("with %d%% of the disk expected, the level is %d, not %d", c.percent, got, c.want)
		}
	}
	n.await("ballast for what is expected", func() bool { return n.ballast.size() >= total/2 })
}

// Such overwrites, which confirms are, leave next to no garbage, so the snapshot frees little. A follower takes them
// in batches as large as its backlog.
func TestOverwritesThatLengthenValuesLeaveRoomForTheSnapshot(t *testing.T) {
	n := newTenant(t, newSmallDisk(16<<20))
	const recordBytes = 4040
	for ; n.Room() == room.Plenty || len(n.want)*recordBytes < 10<<20; n.mayGrowTo += recordBytes {
		n.write(func(b *Batch) { n.save(b, fmt.Sprint("k", len(n.want)), "") })
	}
	for keys := slices.Sorted(maps.Keys(n.want)); len(keys) > 0; {
		n.await("room to confirm", func() bool { return n.Room() < room.None })
		n.write(func(b *Batch) {
			for ; len(keys) > 0 && b.Len() < n.BacklogBytes()/2; keys = keys[1:] {
				n.save(b, keys[0], n.value())
			}
		})
	}
	n.deleteAll()
	n.mayGrowTo = 0
	n.write(func(*Batch) {})
	n.awaitPlenty()
	n.restart()
}

// unallocating is a filesystem that cannot set blocks aside.
type unallocating struct{ vfs.FS }

type unallocatingFile struct{ vfs.File }

func (d unallocating) OpenReadWrite(path string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(path, category)
	return unallocatingFile{file}, err
}

func (unallocatingFile) Preallocate(_, _ int64) error { return syscall.EOPNOTSUPP }

func TestAStoreWorksWithoutBallast(t *testing.T) {
	disk := unallocating{vfs.NewMem()}
	s := mustOpen(t, disk)
	for i := range 20 {
		must(t, errors.Join(s.put(fmt.Sprint(i%3), string(make([]byte, 50_000))), s.tend()))
	}
	must(t, s.Close())
	if got, err := load(disk); err != nil || !maps.Equal(got, s.want) {
		t.Errorf("a restart finds %d keys: %v", len(got), err)
	}
}

// A burst has used up most of the ballast, so the snapshot cannot copy it. A value is larger than the room that is
// left, or many small ones are. Only deletes can help, so the snapshot must leave them room, and they must be allowed.
func TestDeletesFreeAStoreWhoseSnapshotCannotGoRound(t *testing.T) {
	for _, valueBytes := range []int{1000, 1 << 20, 3 << 19} {
		t.Run(fmt.Sprint(valueBytes), func(t *testing.T) {
			disk := newSmallDisk(32 << 20)
			n := newTenant(t, disk)
			disk.fill(true)
			n.write(func(b *Batch) {
				for b.Len() < 3<<20 {
					n.save(b, fmt.Sprint("k", len(n.want)), string(make([]byte, valueBytes)))
				}
			})
			n.awaitRest()
			n.restart()
			n.deleteAll()
			n.await("room to overwrite", func() bool { return n.Room() < room.Exhausted })
			n.restart()
		})
	}
}
