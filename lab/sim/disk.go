package sim

import (
	"bytes"
	"maps"
	"slices"

	"github.com/brightgate/tutti/internal/protocol/core"
	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// batch implements core.Disk.
type batch struct {
	changes []change
	// peers is what each peer had in memory when the batch was cut, at its ensemble's id plus
	// one. It is what the checkers take to be on disk, and every restart verifies that.
	peers []standing
	// reached is the highest mark that each had had by then. It may have been retired since.
	reached []ensemble.Mark
}

// change sets a key, deletes it, or deletes up to another.
type change struct {
	key, upTo string
	value     []byte
}

type standing struct {
	promised quorum.Epoch
	view     quorum.Version
	origin   quorum.Version
	mark     ensemble.Mark
	digest   kv.Digest
}

func standingOf(p *ensemble.Peer) standing {
	if p == nil {
		return standing{}
	}
	return standing{p.Promised, p.View.Version, p.View.Origin(), p.Mark, p.Keys.Digest()}
}

func (b *batch) Set(key, value []byte) {
	b.changes = append(b.changes, change{key: string(key), value: append([]byte{}, value...)})
}

func (b *batch) Delete(key []byte) { b.changes = append(b.changes, change{key: string(key)}) }

func (b *batch) DeleteRange(from, to []byte) {
	b.changes = append(b.changes, change{key: string(from), upTo: string(to)})
}

// disk is the batches that have been synced. An old disk is a prefix of them.
type disk struct {
	synced   []batch
	contents map[string][]byte
}

func (d *disk) commit(b batch) {
	if d.contents == nil {
		d.contents = map[string][]byte{}
	}
	d.synced = append(d.synced, b)
	for _, c := range b.changes {
		switch {
		case c.value != nil:
			d.contents[c.key] = c.value
		case c.upTo == "":
			delete(d.contents, c.key)
		default:
			maps.DeleteFunc(d.contents, func(key string, _ []byte) bool { return c.key <= key && key < c.upTo })
		}
	}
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

// has reports whether the disk holds everything that b sets.
func (d *disk) has(b batch) bool {
	return !slices.ContainsFunc(b.changes, func(c change) bool { return !bytes.Equal(d.contents[c.key], c.value) })
}

func (d *disk) load() (*core.Image, error) {
	image := new(core.Image)
	for _, key := range slices.Sorted(maps.Keys(d.contents)) {
		if err := image.Load([]byte(key), d.contents[key]); err != nil {
			return nil, err
		}
	}
	return image, nil
}
