package store

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/brightgate/tutti/internal/protocol/room"
)

// smallDisk is a disk in memory that fills.
type smallDisk struct {
	vfs.FS
	total int64

	mu    sync.Mutex
	files map[string]*int64 // the bytes allocated to each; links share them
	// greedy stands for another program, which takes every byte as soon as it is free.
	greedy bool
	taken  int64
	// overlap is how many more of the store's writes will find no room before a greedy program stops.
	// Zero means that it does not stop.
	overlap int
}

func newSmallDisk(total int64) *smallDisk {
	return &smallDisk{FS: vfs.NewMem(), total: total, files: map[string]*int64{}}
}

func (d *smallDisk) free() int64 {
	free, counted := d.total-d.taken, map[*int64]bool{}
	for _, allocated := range d.files {
		if !counted[allocated] {
			counted[allocated] = true
			free -= *allocated
		}
	}
	if d.greedy {
		d.taken += free
		return 0
	}
	return free
}

// fill has another program take all that is free. If it is greedy, it goes on doing so.
func (d *smallDisk) fill(greedy bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	free := d.free()
	d.taken += free
	d.greedy = greedy
}

// fillSlowly has another program fill the disk, and not notice that it is full until the store has
// failed at some writes. Meanwhile it takes whatever the store gives up.
func (d *smallDisk) fillSlowly(failedWrites int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.greedy = true
	d.overlap = failedWrites
}

func (d *smallDisk) isFilling() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.greedy
}

func (d *smallDisk) noteFailedWrite() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.overlap == 1 {
		d.greedy = false
	}
	d.overlap = max(d.overlap-1, 0)
}

func (d *smallDisk) unfill() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.taken = 0
	d.greedy = false
}

func (d *smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	free := d.free()
	return vfs.DiskUsage{AvailBytes: uint64(free), TotalBytes: uint64(d.total), UsedBytes: uint64(d.total - free)}, nil
}

func (d *smallDisk) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	_ = d.Remove(path)
	return d.OpenReadWrite(path, category)
}

func (d *smallDisk) OpenReadWrite(path string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.files[path] == nil {
		d.files[path] = new(int64)
	}
	file, err := d.FS.OpenReadWrite(path, category)
	return &smallFile{File: file, disk: d, path: path, allocated: d.files[path]}, err
}

func (d *smallDisk) Remove(path string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.files, path)
	return d.FS.Remove(path)
}

func (d *smallDisk) Link(from, to string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.files[to] = d.files[from]
	return d.FS.Link(from, to)
}

func (d *smallDisk) Rename(from, to string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.files[to] = d.files[from]
	delete(d.files, from)
	return d.FS.Rename(from, to)
}

type smallFile struct {
	vfs.File
	disk      *smallDisk
	path      string
	allocated *int64
	offset    int64
}

var errDiskFull = &fs.PathError{Op: "write", Err: syscall.ENOSPC}

// allocate grows the file towards an end, and returns how far it got.
func (f *smallFile) allocate(end int64) int64 {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	*f.allocated = max(*f.allocated, min(end, *f.allocated+f.disk.free()))
	return min(end, *f.allocated)
}

func (f *smallFile) Preallocate(at, length int64) error {
	if f.allocate(at+length) < at+length {
		return errDiskFull
	}
	return nil
}

// Truncate copies the start of the file, since one in memory cannot be cut.
func (f *smallFile) Truncate(size int64) error {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	kept := make([]byte, size)
	if _, err := f.File.ReadAt(kept, 0); err != nil {
		return err
	}
	if err := errors.Join(f.File.Close(), f.disk.FS.Remove(f.path)); err != nil {
		return err
	}
	file, err := f.disk.FS.OpenReadWrite(f.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	f.File = file
	*f.allocated = size
	_, err = file.WriteAt(kept, 0)
	return err
}

func (f *smallFile) Write(b []byte) (int, error) {
	n, err := f.WriteAt(b, f.offset)
	f.offset += int64(n)
	return n, err
}

// WriteAt writes as much as fits, as a real disk does.
func (f *smallFile) WriteAt(b []byte, at int64) (int, error) {
	fits := int(max(f.allocate(at+int64(len(b)))-at, 0))
	if fits > 0 {
		if _, err := f.File.WriteAt(b[:fits], at); err != nil {
			return 0, err
		}
	}
	if fits < len(b) {
		f.disk.noteFailedWrite()
		return fits, errDiskFull
	}
	return fits, nil
}

// tenant uses a store as a node does: it makes only the writes for which there is room.
type tenant struct {
	*Store
	t      *testing.T
	disk   vfs.FS
	random *rand.ChaCha8
	want   contents
}

func newTenant(t *testing.T, disk vfs.FS) *tenant {
	t.Parallel()
	n := &tenant{Store: mustOpen(t, disk), t: t, disk: disk, random: rand.NewChaCha8([32]byte{}), want: contents{}}
	t.Cleanup(func() { n.Close() })
	return n
}

func (n *tenant) value() string {
	value := make([]byte, 4000)
	n.random.Read(value)
	return string(value)
}

func (n *tenant) set(i int) {
	n.t.Helper()
	key, value := fmt.Sprint("k", i), n.value()
	must(n.t, put(n.Store, key, value))
	n.want[key] = value
}

func (n *tenant) deleteAll() {
	for key := range n.want {
		n.await("room to delete", func() bool { return n.Room() < room.None })
		b := n.NewBatch()
		b.Delete([]byte(key))
		must(n.t, n.Commit(b))
		delete(n.want, key)
	}
}

func (n *tenant) await(what string, done func() bool) {
	n.t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			n.t.Fatalf("no %s: level %d, %d bytes free, %d in tables", what, n.Room(), n.space.free.Load(), n.space.tables.Load())
		}
	}
}

func (n *tenant) awaitPlenty() {
	n.t.Helper()
	n.await("room to grow", func() bool { return n.Room() == room.Plenty })
}

func (n *tenant) restart() {
	n.t.Helper()
	// Close gives up a change of the manifest that is waiting for room.
	if err := n.Close(); !errors.Is(err, syscall.ENOSPC) {
		must(n.t, err)
	}
	n.Store = mustOpen(n.t, unlocked{n.disk})
	got := contents{}
	must(n.t, n.Scan(func(key, value []byte) error { got[string(key)] = string(value); return nil }))
	if !maps.Equal(got, n.want) {
		n.t.Fatalf("a restart finds %d keys, which are not the %d that were written", len(got), len(n.want))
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
	must(t, checkpointNow(n.Store))
	n.await("space given back", func() bool { return n.DiskBytes() < total/4 })
	n.restart()
}

func TestTheBallastOutlastsAnotherProgram(t *testing.T) {
	disk := newSmallDisk(32 << 20)
	n := newTenant(t, disk)
	for i := range 3000 {
		n.set(i)
	}
	n.await("ballast", func() bool { return n.ballast.bytes.Load() >= ballastUnits*n.space.unit })
	disk.fill(false)
	// While a compaction lags, the ballast alone can be more than the reserve. Then growth must go
	// on, and be refused before any write finds no room.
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
	for name, fill := range map[string]func(*tenant, *smallDisk){
		"running": func(_ *tenant, disk *smallDisk) { disk.fillSlowly(2) },
		"restarting": func(n *tenant, disk *smallDisk) {
			disk.fillSlowly(2)
			before := n.ballast.bytes.Load()
			n.restart()
			if after := n.ballast.bytes.Load(); after < before/2 {
				n.t.Errorf("a restart left %d bytes of ballast, of %d", after, before)
			}
		},
		"at the largest checkpoint": func(n *tenant, disk *smallDisk) {
			n.work.Lock()
			defer n.work.Unlock()
			for i := 0; n.space.logUsed.Load() < maxLogUnits*n.space.unit; i++ {
				n.set(i)
			}
			disk.fillSlowly(2)
		},
	} {
		t.Run(name, func(t *testing.T) {
			disk := newSmallDisk(32 << 20)
			n := newTenant(t, disk)
			for i := range 3000 {
				n.set(i)
			}
			must(t, checkpointNow(n.Store))
			// With no garbage left, the ballast is at its smallest, and is all that the store has.
			must(t, compactNow(n.Store, 1000))
			must(t, compactNow(n.Store, 1000))
			n.db.TestOnlyWaitForCleaning()
			n.await("ballast", func() bool {
				spare := n.ballast.bytes.Load()/n.space.unit - ballastUnits
				return spare == 0 || spare == 1
			})
			fill(n, disk)
			for i := 0; disk.isFilling(); i++ {
				n.await("room to overwrite", func() bool { return n.Room() < room.Exhausted || !disk.isFilling() })
				if disk.isFilling() {
					n.set(i)
				}
			}
			n.restart()
			n.deleteAll()
			n.awaitPlenty()
			n.restart()
		})
	}
}

func TestBallastThatIsTakenAtOnceIsSpentEverMoreSlowly(t *testing.T) {
	disk := newSmallDisk(32 << 20)
	synctest.Test(t, func(t *testing.T) {
		s := &Store{fs: disk, log: slog.New(slog.DiscardHandler), ballast: ballast{fs: disk, pieceBytes: 1 << 20}}
		s.ballast.grow(24 << 20)
		disk.fill(true)
		for range time.Hour / time.Second {
			_ = s.withRoom(1<<20, func() error { return errDiskFull })
			time.Sleep(time.Second)
		}
		if left := s.ballast.bytes.Load(); left < 8<<20 {
			t.Errorf("after an hour, %d MiB of 24 are left", left>>20)
		}
	})
}

// The pause that one long shortage has built up must not keep the ballast from the next.
func TestBallastIsSpentPromptlyAfterAnEarlierShortage(t *testing.T) {
	disk := newSmallDisk(32 << 20)
	synctest.Test(t, func(t *testing.T) {
		s := &Store{fs: disk, log: slog.New(slog.DiscardHandler), ballast: ballast{fs: disk, pieceBytes: 1 << 20}}
		failFor := func(d time.Duration) {
			s.ballast.grow(24 << 20)
			disk.fill(true)
			for range d / time.Second {
				_ = s.withRoom(1<<20, func() error { return errDiskFull })
				time.Sleep(time.Second)
			}
		}
		failFor(time.Hour)
		disk.unfill()
		time.Sleep(24 * time.Hour)
		failFor(time.Second)
		if !s.ballast.spend(1 << 20) {
			t.Errorf("one try in vain has paused the ballast for %v", s.ballast.pause)
		}
	})
}

func TestAStoreWithNoRoomAtAllStartsAndRecovers(t *testing.T) {
	disk := newSmallDisk(32 << 20)
	n := newTenant(t, disk)
	for i := range 2000 {
		n.set(i)
	}
	disk.fill(true)
	for i := 0; n.Room() < room.Exhausted; i++ {
		n.set(i)
		time.Sleep(time.Millisecond)
	}
	n.restart()

	// A follower writes whatever the level, until the store has no room even for that.
	var waiting *Batch
	for i := 0; waiting == nil; i++ {
		key, value := fmt.Sprint("k", i), n.value()
		b := n.NewBatch()
		b.Set([]byte(key), []byte(value))
		err := n.Commit(b)
		if errors.Is(err, ErrNoRoom) {
			waiting = b
		} else {
			must(t, err)
		}
		n.want[key] = value
	}
	disk.unfill()
	n.await("commit", func() bool { return n.Commit(waiting) == nil })
	n.awaitPlenty()
	n.restart()
}

// The disk fills while a checkpoint is late. Small commits, such as an election's, must still succeed.
func TestALateLogKeepsRoomForElections(t *testing.T) {
	for _, units := range []int64{reservedLogUnits, maxLogUnits - 1} {
		t.Run(fmt.Sprint(units), func(t *testing.T) {
			disk := newSmallDisk(32 << 20)
			n := newTenant(t, disk)
			n.work.Lock()
			for i := 0; n.space.logUsed.Load() < units*n.space.unit; i++ {
				n.set(i)
			}
			disk.fill(true)
			n.ballast.shrink(0)
			n.work.Unlock()
			for range 3 {
				n.restart()
				n.set(0)
			}
		})
	}
}

// A log that has grown too long may have the only room that a full disk can get back.
func TestALongLogIsCutButKeepsItsAllocation(t *testing.T) {
	disk := newSmallDisk(32 << 20)
	n := newTenant(t, disk)
	n.work.Lock()
	defer n.work.Unlock()
	must(t, n.other.write(frame{}, nil, make([]byte, 2*maxLogUnits*n.space.unit)))
	disk.fill(true)
	n.ballast.shrink(0)
	n.measureFree()
	must(t, n.shrinkOtherLog())
	if allocated := *disk.files[n.other.path]; allocated != reservedLogUnits*n.space.unit {
		t.Errorf("the log has %d bytes allocated", allocated)
	}
}

// A file in memory cannot be cut, so this uses real ones.
func TestACutLogKeepsLaterCommits(t *testing.T) {
	s, err := Open(t.TempDir(), Options{})
	must(t, err)
	value := strings.Repeat("v", int((reservedLogUnits+1)*s.space.unit))
	want := contents{"a": value, "b": value}
	huge := s.NewBatch()
	for key := range want {
		huge.Set([]byte(key), []byte(value))
	}
	must(t, s.Commit(huge))
	must(t, checkpointNow(s))
	if size := int64(s.DiskBytes()) - s.space.tables.Load(); size > maxLogUnits*s.space.unit {
		t.Errorf("the logs still take %d bytes", size)
	}
	// The commit goes past the place where the log was cut, and gets no checkpoint.
	s.work.Lock()
	if s.current.size < s.other.size {
		must(t, s.checkpoint()) // which makes the logs change places
	}
	want["c"] = value
	must(t, put(s, "c", value))
	s.closed.Do(func() { close(s.closing) })
	s.work.Unlock()
	must(t, s.Close())

	s, err = Open(s.dir, Options{})
	must(t, err)
	defer s.Close()
	got := contents{}
	must(t, s.Scan(func(key, value []byte) error { got[string(key)] = string(value); return nil }))
	if !maps.Equal(got, want) {
		t.Errorf("a restart finds %d keys, which are not the %d that were written", len(got), len(want))
	}
}

// A follower takes all that it may while its checkpoints are late: a whole log, and then its backlog.
func TestTheLastBurstOfGrowthLeavesRoomToDelete(t *testing.T) {
	n := newTenant(t, newSmallDisk(16<<20))
	// The store decides after each checkpoint whether to compact, and must get to do so after these too.
	settle := func() {
		must(t, checkpointNow(n.Store))
		for worked := true; worked; {
			var err error
			worked, err = n.workOnce()
			must(t, err)
		}
		n.db.TestOnlyWaitForCleaning()
		n.measureFree()
	}
	for settle(); n.space.free.Load() > n.space.reserve()+2*n.space.unit; settle() {
		for range n.space.unit / 4000 {
			n.set(len(n.want))
		}
	}
	n.work.Lock()
	for n.Room() == room.Plenty && n.space.logUsed.Load() < (maxLogUnits-1)*n.space.unit {
		n.set(len(n.want))
	}
	backlog := n.NewBatch()
	for backlog.Len() < n.BacklogBytes() {
		key, value := fmt.Sprint("k", len(n.want)), n.value()
		backlog.Set([]byte(key), []byte(value))
		n.want[key] = value
	}
	must(t, n.Commit(backlog))
	n.work.Unlock()
	n.deleteAll()
	n.awaitPlenty()
	n.restart()
}

func TestLogsCountAgainstTheRoomToGrow(t *testing.T) {
	s := space{unit: minUnitBytes}
	s.free.Store((reserveUnits + 3) * s.unit)
	s.logUsed.Store(2 * s.unit)
	s.otherUsed.Store(2 * s.unit)
	if s.level() == room.Plenty {
		t.Error("growth goes on, although the checkpoints to come will use up the reserve")
	}
}

// The frame fits, but not the zeroes after it. The commit is then made again in the other log.
func TestACommitThatFoundNoRoomMayBeInBothLogs(t *testing.T) {
	disk := newSmallDisk(32 << 20)
	n := newTenant(t, disk)
	n.set(0)
	n.work.Lock()
	b := n.NewBatch()
	n.want["k0"] = "again"
	b.Set([]byte("k0"), []byte("again"))
	before := *n.current
	must(t, n.current.append(n.commits+1, b.bytes))
	*n.current = before
	must(t, n.checkpoint())
	must(t, n.Commit(b))
	n.work.Unlock()
	n.set(1)
	n.restart()
	n.set(2)
	must(t, checkpointNow(n.Store))
	n.restart()
}

func TestDeletesGiveTheDiskBack(t *testing.T) {
	for name, remove := range map[string]func(*tenant){
		"one by one": (*tenant).deleteAll,
		"as a range": func(n *tenant) {
			b := n.NewBatch()
			b.DeleteRange([]byte("k"), []byte("l"))
			must(n.t, n.Commit(b))
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newTenant(t, newSmallDisk(32<<20))
			for i := range 3000 {
				n.set(i)
			}
			must(t, checkpointNow(n.Store))
			must(t, compactNow(n.Store, 1000))
			before := n.space.tables.Load()
			remove(n)
			must(t, checkpointNow(n.Store))
			n.await("space given back", func() bool { return n.space.tables.Load() < before/2 })
		})
	}
}

func TestOverwritesDoNotFillTheDisk(t *testing.T) {
	n := newTenant(t, newSmallDisk(32<<20))
	for i := range 10_000 {
		n.set(i % 200)
	}
	n.await("compaction", func() bool { return n.space.tables.Load() < 2*minGarbageUnits*n.space.unit })
}

// BenchmarkChurn fills half of a disk, overwrites keys at random, and deletes them all. It reports
// the most space that the store took, and what it takes ten seconds after the deletes.
func BenchmarkChurn(b *testing.B) {
	const keys, valueBytes, perBatch = 2_000_000, 200, 1000
	path := b.TempDir()
	s, err := Open(path, Options{FS: sizedDisk{vfs.Default, 1 << 30}})
	must(b, err)
	defer s.Close()
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, valueBytes)
	var peak uint64
	write := func(count int, change func(*Batch, int)) {
		for i := 0; i < count; i += perBatch {
			batch := s.NewBatch()
			for j := range perBatch {
				change(batch, i+j)
			}
			must(b, s.Commit(batch))
			if i%(10*perBatch) == 0 {
				peak = max(peak, s.DiskBytes())
			}
			time.Sleep(5 * time.Millisecond)
		}
	}
	key := func(i int) []byte { return fmt.Appendf(nil, "%03x:seat:%d", i%4096, i) }
	set := func(batch *Batch, i int) { random.Read(value); batch.Set(key(i), value) }
	write(keys, set)
	write(3*keys, func(batch *Batch, _ int) { set(batch, int(random.Uint64()%keys)) })
	write(keys, func(batch *Batch, i int) { batch.Delete(key(i)) })
	time.Sleep(10 * time.Second)
	b.ReportMetric(float64(peak>>20), "peak-MiB")
	b.ReportMetric(float64(s.DiskBytes()>>20), "left-MiB")
}

// sizedDisk says that it has the given size, and that only the store is on it. It never fills.
type sizedDisk struct {
	vfs.FS
	total uint64
}

func (d sizedDisk) GetDiskUsage(dir string) (vfs.DiskUsage, error) {
	var used uint64
	names, err := d.List(dir)
	for _, name := range names {
		if info, err := d.Stat(d.PathJoin(dir, name)); err == nil {
			used += uint64(info.Size())
		}
	}
	return vfs.DiskUsage{AvailBytes: d.total - min(used, d.total), TotalBytes: d.total}, err
}

// The disk fills while the background is held up, as on a busy machine, and while the logs are reused
// and so do not grow. Commits must notice by themselves, and leave the end of the log to elections.
func TestRoomKeepsUpWithADiskThatFillsWhileTheBackgroundIsBusy(t *testing.T) {
	for _, ballast := range []int64{0, 2 * reserveUnits} {
		t.Run(fmt.Sprint("with ballast of ", ballast, " units"), func(t *testing.T) {
			disk := newSmallDisk(32 << 20)
			n := newTenant(t, disk)
			n.work.Lock()
			defer n.work.Unlock()
			for range 2 {
				n.set(0)
				must(t, n.current.write(frame{at: n.current.used}, nil, make([]byte, reservedLogUnits*int(n.space.unit)-n.current.used-blockBytes)))
				must(t, n.checkpoint())
			}
			// While a compaction lags, the ballast alone can be more than the reserve.
			n.ballast.grow(ballast * n.space.unit)
			disk.fill(true)
			for i := 0; n.Room() < room.Exhausted; i++ {
				n.set(i)
			}
			if left := int64(n.current.reserved - n.current.used); left < n.space.unit/2 {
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
		n.Expect(total * c.percent / 100)
		if got := n.Room(); got != c.want {
			t.Errorf("with %d%% of the disk expected, the level is %d, not %d", c.percent, got, c.want)
		}
	}
	n.await("ballast for what is expected", func() bool { n.wakeBackground(); return n.ballast.bytes.Load() >= total/2 })
}

// Such overwrites leave no garbage, so a compaction frees nothing until it ends. A follower takes them
// in batches as large as its backlog.
func TestOverwritesThatCompressLessLeaveRoomToCompact(t *testing.T) {
	n := newTenant(t, newSmallDisk(16<<20))
	const recordBytes = 4040
	for n.Expect(1); n.Room() == room.Plenty || len(n.want)*recordBytes < 10<<20; n.Expect(int64(len(n.want)) * recordBytes) {
		key := fmt.Sprint("k", len(n.want))
		n.want[key] = string(make([]byte, 4000))
		must(t, put(n.Store, key, n.want[key]))
	}
	b := n.NewBatch()
	for key := range n.want {
		n.want[key] = n.value()
		b.Set([]byte(key), []byte(n.want[key]))
		if b.Len() >= n.BacklogBytes()/2 {
			n.await("commit", func() bool { return n.Commit(b) == nil })
			b = n.NewBatch()
		}
	}
	n.await("commit", func() bool { return n.Commit(b) == nil })
	n.deleteAll()
	n.Expect(1)
	n.awaitPlenty()
	n.restart()
}
