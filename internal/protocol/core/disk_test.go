package core

import (
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/root"
	"github.com/brightgate/tutti/internal/protocol/wallclock"
)

type mapDisk map[string][]byte

func (d mapDisk) Set(key, value []byte)   { d[string(key)] = slices.Clone(value) }
func (d mapDisk) Delete(key []byte)       { delete(d, string(key)) }
func (d mapDisk) DeleteRange(_, _ []byte) {}

func (d mapDisk) load() (*Image, error) {
	image := new(Image)
	for _, key := range slices.Sorted(maps.Keys(d)) {
		if err := image.Load([]byte(key), d[key]); err != nil {
			return nil, err
		}
	}
	return image, nil
}

type stoppedClock struct{}

func (stoppedClock) Now() mono.Time                      { return mono.Time(time.Hour) }
func (c stoppedClock) Awake() (mono.Time, time.Duration) { return c.Now(), 0 }
func (c stoppedClock) Read() wallclock.Reading           { return wallclock.Reading{Now: c.Now()} }

// The disks of 47501fc have layout 4. That release cannot read what this one adds, so it must be told by the number.
func TestADiskOfTheLastLayoutIsReadAndRenumbered(t *testing.T) {
	genesis, err := root.Genesis(meta.Cluster{ID: 1, Ensembles: 1, Peers: 1, Lease: time.Second}, []*meta.Node{{ID: 1, Name: "a"}})
	if err != nil {
		t.Fatal(err)
	}
	disk := mapDisk{}
	Seed(disk, genesis)
	layout := func() *byte { return &disk[string(rune(layoutTag))][0] }
	for _, unknown := range []byte{3, layoutVersion + 1} {
		*layout() = unknown
		if _, err := disk.load(); !errors.Is(err, ErrLayout) {
			t.Errorf("layout %d gives the error %v", unknown, err)
		}
	}
	*layout() = 4
	disk[string(rune(outvotedTag))] = []byte{1, 0, 0} // Layout 5 may have such a record.
	image, err := disk.load()
	if err != nil {
		t.Fatal(err)
	}
	cfg := Config{Self: 1, Boot: 1, Clock: stoppedClock{}, Rand: rand.New(rand.NewPCG(1, 2)), Disk: disk, Log: slog.New(slog.DiscardHandler)}
	if _, err := New(cfg, image); err != nil {
		t.Fatal(err)
	}
	if _, err := disk.load(); err != nil || *layout() != layoutVersion || disk[string(rune(outvotedTag))] != nil {
		t.Errorf("the disk has layout %d, and gives the error %v", *layout(), err)
	}
}
