package store

import (
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/snapshot"
)

const dir = "/node/store"

type contents map[string]string

// memory is a map that saves its changes, and can save itself again, as a node's memory does. Keys with the same
// first letter are together in its snapshot, as those of an ensemble are.
type memory struct {
	want  contents
	bytes int64
	// places has the keys at each place of the snapshot.
	places map[int][]string
}

const (
	testPartitions, testPlaces = 4, 4096
	// recordOverhead is the most that a record takes beyond its key and value.
	recordOverhead = 12

	setRecord, deleteRecord, clearRecord = 0, 1, 2
)

func newMemory() *memory { return &memory{want: contents{}, places: map[int][]string{}} }

func placeOf(key string) int {
	const perLetter = testPlaces / 4
	return int((key + " ")[0])%4*perLetter + int(crc32.ChecksumIEEE([]byte(key))%perLetter)
}

func record(kind byte, key, value string) (partition int, b []byte) {
	return placeOf(key) % testPartitions, append(codec.AppendBytes([]byte{kind}, key), value...)
}

func (m *memory) remember(key, value string) {
	m.forget(key)
	m.want[key] = value
	m.bytes += int64(len(key) + len(value) + recordOverhead)
	m.places[placeOf(key)] = append(m.places[placeOf(key)], key)
}

func (m *memory) forget(key string) {
	if value, present := m.want[key]; present {
		delete(m.want, key)
		m.bytes -= int64(len(key) + len(value) + recordOverhead)
		m.places[placeOf(key)] = slices.DeleteFunc(m.places[placeOf(key)], func(k string) bool { return k == key })
	}
}

func (m *memory) save(b *Batch, key, value string) {
	m.remember(key, value)
	b.Save(record(setRecord, key, value))
}

func (m *memory) delete(b *Batch, key string) {
	m.forget(key)
	b.Save(record(deleteRecord, key, ""))
}

func (m *memory) clear(b *Batch) {
	*m = *newMemory()
	for partition := range testPartitions {
		b.Save(partition, []byte{clearRecord, 0})
	}
}

func (m *memory) source(save func(int, []byte)) Source {
	const step = snapshot.Round / testPlaces
	return func(at snapshot.Cursor, bytes int) snapshot.Cursor {
		for end := at.NextRound(); bytes > 0 && at != end; at += step {
			for _, key := range m.places[int(at%snapshot.Round/step)] {
				save(record(setRecord, key, m.want[key]))
				bytes -= len(key) + len(m.want[key]) + 1
			}
		}
		return at
	}
}

func (m *memory) LoadOld(key, value []byte) error {
	m.remember(string(key), string(value))
	return nil
}

func (m *memory) Converted(save func(int, []byte)) (Source, error) { return m.source(save), nil }

// user has a store and its contents.
type user struct {
	*Store
	*memory
	mayGrowTo int64
}

// smallUnits gives a disk that does not know its size the smallest segments, so that a test gets through many.
type smallUnits struct{ vfs.FS }

func (d smallUnits) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if usage, err := d.FS.GetDiskUsage(path); err == nil {
		return usage, nil
	}
	return vfs.DiskUsage{TotalBytes: unitsPerDisk * minUnitBytes, AvailBytes: 1 << 30}, nil
}

// start does what a starting node does. The keeper does not run: see tend.
func start(disk vfs.FS, path string) (*user, error) {
	s, err := Open(path, Options{FS: smallUnits{disk}, Convert: newMemory()})
	if err != nil {
		return nil, err
	}
	s.keeper.started.Do(func() {})
	return replayed(s)
}

// mustOpenWithKeeper leaves the keeper to start as it does in a node. In a synctest bubble, synctest.Wait
// returns once it has done its work.
func mustOpenWithKeeper(t rapid.TB, disk vfs.FS) *user {
	t.Helper()
	s, err := Open(dir, Options{FS: smallUnits{disk}})
	must(t, err)
	u, err := replayed(s)
	must(t, err)
	return u
}

// replayed reads a store's contents, and tells it their size.
func replayed(s *Store) (*user, error) {
	u := &user{Store: s, memory: newMemory()}
	var mu sync.Mutex
	err := s.Replay(func(partition int, record []byte) error {
		mu.Lock()
		defer mu.Unlock()
		r := codec.NewReader(record)
		switch kind, key := r.Byte(), r.Text(); kind {
		case setRecord:
			u.remember(key, string(r.Rest()))
		case deleteRecord:
			u.forget(key)
		default:
			for _, key := range slices.Collect(maps.Keys(u.want)) {
				if placeOf(key)%testPartitions == partition {
					u.forget(key)
				}
			}
		}
		return r.Finish()
	})
	if err != nil {
		s.Close()
		return nil, err
	}
	s.Expect(u.bytes, 0)
	return u, nil
}

func mustOpen(t rapid.TB, disk vfs.FS) *user {
	t.Helper()
	u, err := start(disk, dir)
	must(t, err)
	return u
}

func must(t rapid.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// load starts a store, and closes it again.
func load(disk vfs.FS) (contents, error) {
	u, err := start(disk, dir)
	if err != nil {
		return nil, err
	}
	defer u.Close()
	return u.want, nil
}

// commit adds what is due of the snapshot first.
func (u *user) commit(b *Batch) error {
	u.addSnapshot(b)
	return u.Commit(b)
}

func (u *user) addSnapshot(b *Batch) {
	u.Expect(u.bytes, u.mayGrowTo)
	for u.Snapshot(b, u.source(b.Save)) {
	}
}

func (u *user) put(key, value string) error {
	b := u.NewBatch()
	u.save(b, key, value)
	return u.commit(b)
}

// snapshotSlice commits a slice of the snapshot that is not due.
func (u *user) snapshotSlice(bytes int) error {
	b := u.NewBatch()
	b.addSlice(u.source(b.Save), u.log.cursor, bytes)
	return u.Commit(b)
}

// snapshotRound has the snapshot lap all that has been committed.
func (u *user) snapshotRound() (err error) {
	for from := u.log.cursor; err == nil && !u.log.cursor.Laps(from); {
		err = u.snapshotSlice(int(u.space.unit))
	}
	return err
}

// tend does the keeper's work for a busy store.
func (u *user) tend() error {
	u.ballast.returned.Store(0)
	return unlessNoRoom(u.keeper.tend(true))
}

func crash(disk *vfs.MemFS, keepPercent int, seed uint64) *vfs.MemFS {
	return disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: keepPercent, RNG: rand.New(rand.NewPCG(seed, 0))})
}

func (m *memory) MayGrowTo() int64 { return 0 }
