package sim

import (
	"cmp"
	"reflect"
	"slices"

	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/core"
	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/snapshot"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// batch implements core.Disk.
type batch struct {
	records []record
	// ofSnapshot is how many of the records are its slice of the snapshot, and cursor is where that ends.
	ofSnapshot int
	cursor     snapshot.Cursor
	// peers is what each peer had in memory when the batch was cut, at its ensemble's id plus
	// one. It is what the checkers take to be on disk, and every restart verifies that.
	peers []standing
	// reached is the highest mark that each had had by then. It may have been retired since.
	reached []ensemble.Mark
	// stamp is the disk's when the batch got there, and formats the newest version whose formats it held by then.
	stamp, formats compat.Version
}

type record struct {
	partition int
	bytes     string
}

type standing struct {
	promised quorum.Epoch
	view     quorum.Version
	origin   quorum.Version
	mark     ensemble.Mark
	digest   table.Digest
}

func standingOf(p *ensemble.Peer) standing {
	if p == nil {
		return standing{}
	}
	return standing{p.Promised, p.View.Version, p.View.Origin(), p.Mark, p.Keys.Digest()}
}

func (b *batch) Save(partition int, bytes []byte) {
	b.records = append(b.records, record{partition, string(bytes)})
}

// addSnapshot has a node save about as much of its snapshot as it has of changes, as one with room does. Any
// amount must do, so it varies, and so do the points at which crashes find the cursor.
func (b *batch) addSnapshot(n *node) {
	bytes := 0
	for _, l := range n.lanes {
		for _, r := range l.open.records {
			bytes += len(r.bytes)
		}
	}
	if bytes = bytes * (len(n.disk.synced) % 4); bytes > 0 {
		b.cursor = n.core.Syncs.Snapshot(b, b.cursor, bytes)
	}
	b.ofSnapshot = len(b.records)
}

// disk is the batches that have been synced. An old disk is a prefix of them.
type disk struct {
	synced []batch
	// start is the first that the snapshot has not lapped. A node never sees those before it again.
	start int
	stamp compat.Version
}

func (d *disk) cursor() snapshot.Cursor { return d.synced[len(d.synced)-1].cursor }

func (d *disk) commit(b batch) {
	d.synced, d.stamp = append(d.synced, b), max(d.stamp, b.stamp)
	for b.cursor.Laps(d.synced[d.start].cursor) {
		d.start++
	}
}

// log returns the records that a start would find.
func (d *disk) log() (records []record) {
	for _, b := range d.synced[d.start:] {
		records = append(records, b.records...)
	}
	return records
}

// asOf returns the disk as it was after its first n batches.
func (d *disk) asOf(n int) (old disk) {
	for _, b := range d.synced[:n] {
		old.commit(b)
	}
	return old
}

// peer returns what the disk holds of an ensemble.
func (d *disk) peer(id quorum.EnsembleID) standing {
	if len(d.synced) == 0 || d.synced[len(d.synced)-1].peers == nil {
		return standing{}
	}
	return d.synced[len(d.synced)-1].peers[id+1]
}

// has reports whether the disk holds every record of b. A second sync can lap them before the node has acted
// on the first, so it is enough that they were synced, and that the log has lost nothing by dropping them.
func (d *disk) has(b batch) bool {
	return d.hasFrom(d.start, b) || d.hasFrom(0, b) && d.keepsOwnRecords()
}

func (d *disk) hasFrom(first int, b batch) bool {
	return !slices.ContainsFunc(b.records, func(r record) bool {
		for _, kept := range slices.Backward(d.synced[first:]) {
			if slices.Contains(kept.records, r) {
				return false
			}
		}
		return true
	})
}

// keepsOwnRecords reports whether the log says the same of the node itself as all the batches ever synced do.
func (d *disk) keepsOwnRecords() bool {
	return d.start == 0 || reflect.DeepEqual(d.ownFrom(0), d.ownFrom(d.start))
}

// own is what a log says of the node itself. Its layout is not loaded, since that makes room for every possible peer.
type own struct {
	layout string
	image  core.Image
	err    error
}

func (d *disk) ownFrom(first int) *own {
	o, layoutTag := new(own), d.synced[0].records[0].bytes[0]
	for _, b := range d.synced[first:] {
		for _, r := range b.records {
			switch {
			case r.partition != 0:
			case r.bytes[0] == layoutTag:
				o.layout = r.bytes
			default:
				o.err = cmp.Or(o.err, o.image.Load(0, []byte(r.bytes)))
			}
		}
	}
	return o
}

func (d *disk) load() (*core.Image, error) { return load(d.log()) }

func load(log []record) (*core.Image, error) {
	image := new(core.Image)
	for _, own := range []bool{true, false} {
		for _, r := range log {
			if own != (r.partition == 0) {
				continue
			}
			if err := image.Load(r.partition, []byte(r.bytes)); err != nil {
				return nil, err
			}
		}
	}
	return image, nil
}
