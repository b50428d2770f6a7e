package core

import (
	"fmt"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/snapshot"
	"github.com/brightgate/tutti/internal/protocol/table"
)

func TestASliceOfTheSnapshotHasAtMostOneLargeValue(t *testing.T) {
	image, err := seeded(t).load()
	must(t, err)
	state, err := image.Finish()
	must(t, err)
	const keys, valueBytes = 60, 100_000
	var d ensemble.Durable
	for i := range keys {
		d.Keys.Apply(table.Entry{Key: fmt.Append(nil, i), Value: make([]byte, valueBytes), Version: 1})
	}
	all := holdings{recorder: new(recorder), state: state, withPeer: func(id quorum.EnsembleID, use func(*ensemble.Durable)) {
		if id == 0 {
			use(&d)
		}
	}}
	saved := 0
	for at := snapshot.Cursor(0); !at.Laps(0); {
		slice, values := logDisk{}, 0
		all.disk = slice
		at = all.saveSlice(at, valueBytes/2)
		for _, record := range slice[partitionOf(0)] {
			values += len(record) / valueBytes
		}
		if saved += values; values > 1 {
			t.Fatalf("a slice has %d values", values)
		}
	}
	if saved != keys {
		t.Errorf("a round has %d values of %d", saved, keys)
	}
}
