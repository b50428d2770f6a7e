package core

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/root"
	"github.com/brightgate/tutti/internal/protocol/snapshot"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/protocol/wallclock"
)

// logDisk has the records of each partition.
type logDisk map[int][][]byte

func (d logDisk) Save(partition int, record []byte) {
	d[partition] = append(d[partition], slices.Clone(record))
}

func (logDisk) Send(quorum.NodeID, Traffic, []byte) {}

func (d logDisk) load() (*Image, error) {
	image := new(Image)
	for _, partition := range slices.Sorted(maps.Keys(d)) {
		for _, record := range d[partition] {
			if err := image.Load(partition, record); err != nil {
				return nil, err
			}
		}
	}
	return image, nil
}

type stoppedClock struct{}

func (stoppedClock) Now() mono.Time                      { return mono.Time(time.Hour) }
func (c stoppedClock) Awake() (mono.Time, time.Duration) { return c.Now(), 0 }
func (c stoppedClock) Read() wallclock.Reading           { return wallclock.Reading{Now: c.Now()} }

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func seeded(t *testing.T) logDisk {
	genesis, err := root.Genesis(meta.Cluster{ID: 1, Ensembles: 2, Peers: 1, Lease: time.Second}, []*meta.Node{{ID: 1, Name: "a"}})
	must(t, err)
	disk := logDisk{}
	Seed(disk, genesis)
	return disk
}

func startOn(t *testing.T, disk logDisk) *Core {
	image, err := disk.load()
	must(t, err)
	c, err := New(Config{Self: 1, Boot: 1, Clock: stoppedClock{}, Rand: rand.New(rand.NewPCG(1, 2)), Lanes: []Outlet{disk}, Log: slog.New(slog.DiscardHandler)}, image)
	must(t, err)
	return c
}

func TestADiskOfAnEarlierLayoutIsConverted(t *testing.T) {
	convert := func(layout byte) (logDisk, error) {
		old := new(OldImage)
		for i, record := range append(seeded(t)[ownPartition], []byte{outvotedTag, 1, 0, 0}, []byte{stampTag, 7, 0, 0, 0, 0, 0, 0, 0}, []byte{odometerTag, 10}) {
			if i == 0 {
				record[1] = layout
			}
			if err := old.LoadOld(record[:1], record[1:]); err != nil {
				return nil, err
			}
		}
		disk := logDisk{}
		source, err := old.Converted(disk, func(*meta.State) error { return nil })
		for at := snapshot.Cursor(0); err == nil && !at.Laps(0); {
			at = source(at, 1)
		}
		return disk, err
	}
	for _, unknown := range []byte{oldestLayout - 1, lastMapLayout + 1} {
		if _, err := convert(unknown); !errors.Is(err, ErrLayout) {
			t.Errorf("layout %d gives the error %v", unknown, err)
		}
	}
	for layout := byte(oldestLayout); layout <= lastMapLayout; layout++ {
		disk, err := convert(layout)
		must(t, err)
		if image, err := disk.load(); err != nil || image.stamp != 7 || image.mileage != 5 {
			t.Fatalf("layout %d has lost its stamp or its odometer: %v", layout, err)
		}
		if c := startOn(t, disk); c.Meta().Ensemble(quorum.Root) == nil || c.Meta().Node(1) == nil {
			t.Errorf("layout %d has lost metadata", layout)
		}
	}
}

func TestADiskOfALaterLayoutIsRefused(t *testing.T) {
	disk := seeded(t)
	disk[ownPartition][0][1] = layoutVersion + 1
	if _, err := disk.load(); !errors.Is(err, ErrLayout) {
		t.Errorf("the error is %v", err)
	}
}

// A round may begin anywhere, and be cut into slices of any size. The draft has changed, added and deleted keys.
func TestOneRoundOfTheSnapshotIsAllThatAStartNeeds(t *testing.T) {
	disk := seeded(t)
	c := startOn(t, disk)
	p := c.Peer(quorum.Root)
	entry := func(i int, version table.Seq) table.Entry {
		return table.Entry{Key: fmt.Append(nil, "seat", i), Value: make([]byte, i%50), Version: version}
	}
	for i := range 1000 {
		p.Keys.Apply(entry(i, 1))
	}
	p.Promised.Number = 1
	p.Mark = ensemble.Mark{Epoch: p.Promised, Seq: 1}
	p.Draft = p.Keys.Fork()
	for i := 700; i < 1200; i++ {
		p.Draft.Apply(entry(i, table.Seq(i%3)))
	}
	c.MarkLost(9, func() {})

	at := snapshot.Cursor(0)
	for _, bytes := range []int{1, 100, 3000, 1 << 20, 7} {
		for range 20 {
			at = c.Syncs.Snapshot(disk, at, 500)
		}
		clear(disk)
		for from := at; !at.Laps(from); {
			at = c.Syncs.Snapshot(disk, at, bytes)
		}
		again := startOn(t, disk)
		q := again.Peer(quorum.Root)
		if q.Keys.Digest() != p.Keys.Digest() || q.Draft == nil || q.Draft.Digest() != p.Draft.Digest() || q.Mark != p.Mark {
			t.Errorf("slices of %d bytes leave %d keys of %d, or another draft", bytes, q.Keys.Len(), p.Keys.Len())
		}
		if !again.env.Lost.Has(9) || again.Meta().Revision != c.Meta().Revision || again.Meta().Ensemble(quorum.Root) == nil {
			t.Errorf("slices of %d bytes leave the lost nodes %v, and revision %d", bytes, again.env.Lost, again.Meta().Revision)
		}
	}
}

func TestAKeyThatGoesMissingOrComesBackIsNoticed(t *testing.T) {
	for name, e := range map[string]table.Entry{"missing": {Key: []byte("sold")}, "back": {Key: []byte("deleted"), Version: 1}} {
		disk := seeded(t)
		c := startOn(t, disk)
		p := c.Peer(quorum.Root)
		p.Keys.Apply(table.Entry{Key: []byte("sold"), Version: 1})
		p.Promised.Number = 1
		p.Mark = ensemble.Mark{Epoch: p.Promised, Seq: 1}
		c.Syncs.Snapshot(disk, 0, 1<<20)
		c.home.records.key(quorum.Root, e)
		image, err := disk.load()
		must(t, err)
		if _, err := New(c.cfg, image); !errors.Is(err, ErrDamaged) {
			t.Errorf("with a key %s, the start returns %v", name, err)
		}
	}
}
