package core

import (
	"encoding/binary"
	"fmt"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/elapsed"
	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/snapshot"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// Layouts 4 to 6 are an ordered map. The node's own entries have today's tags as the first bytes of their
// keys, and the rest of today's records as their values. The others are:
//
//	e <id> k <key>    a key's version, expiry and value
//	e <id> m          a peer's mark, the digest of its keys and, from layout 6 on, its elapsed clock
//	e <id> o <key>    a key's original
//	e <id> s          a peer's standing
//	o                 only in layout 5: lists of wrong clocks, which are of no use any more
const (
	oldestLayout  = 4
	lastMapLayout = 6

	peerTag     = 'e'
	outvotedTag = 'o'
)

// OldImage is the contents of a disk with one of those layouts, being read back.
type OldImage struct{ image Image }

// LoadOld takes in one entry. They must come in the order of their keys.
func (old *OldImage) LoadOld(key, value []byte) error {
	im, k, r := &old.image, codec.NewReader(key), codec.NewReader(value)
	switch tag := k.Byte(); {
	case tag == layoutTag:
		if err := im.loadLayout(&r, oldestLayout, lastMapLayout); err != nil {
			return err
		}
	case !im.versioned:
		r.Require(false)
	case tag == peerTag:
		old.loadPeer(&k, &r)
	case tag == outvotedTag:
		r.Rest()
	default:
		im.loadOwn(tag, &r)
	}
	if r.Finish() != nil || k.Err() != nil {
		return fmt.Errorf("%w: cannot read the record %q", ErrDamaged, key)
	}
	return nil
}

func (old *OldImage) loadPeer(k, r *codec.Reader) {
	partition := partitionOf(quorum.EnsembleID(binary.BigEndian.Uint16([]byte{k.Byte(), k.Byte()})) - 1)
	if r.Require(partition < len(old.image.partitions) && k.Err() == nil); r.Err() != nil {
		return
	}
	switch p, tag := old.image.peer(partition), k.Byte(); tag {
	case keyTag, originalTag:
		e := table.Entry{Key: k.Rest(), Version: table.Seq(r.Uint()), Expiry: table.Timer(r.Int()), Value: r.Rest()}
		r.Require(tag == originalTag || !e.Deletes())
		p.loadEntry(tag, e, r)
	case markTag:
		p.Mark, p.digest = ensemble.ReadMark(r), table.Digest(r.Fixed())
		if r.More() {
			p.Clock = elapsed.ReadClock(r)
		}
	case standingTag:
		p.load(tag, r)
	default:
		r.Require(false)
	}
}

// Needs returns how much memory and disk the keys that have been loaded need, with the room for their confirms.
func (old *OldImage) Needs() (memory, disk int64) {
	for _, p := range old.image.peers() {
		n := needsOf(&p.Keys)
		memory, disk = memory+n.memory.needed, disk+n.disk.needed
	}
	return memory, disk
}

// Converted checks what has been loaded, and returns a function like Core.Snapshot, one round of which saves
// it all in today's layout. It fails if permit does.
func (old *OldImage) Converted(disk Disk, permit func(*meta.State) error) (func(from snapshot.Cursor, bytes int) snapshot.Cursor, error) {
	im := &old.image
	if im.Empty() {
		return func(from snapshot.Cursor, _ int) snapshot.Cursor { return from.NextRound() }, nil
	}
	state, err := im.Finish()
	if err == nil {
		err = permit(state)
	}
	if err != nil {
		return nil, err
	}
	r := &recorder{disk: disk}
	all := holdings{recorder: r, state: state, lost: im.lost, withPeer: func(id quorum.EnsembleID, use func(*ensemble.Durable)) {
		if p := im.partitions[partitionOf(id)]; p != nil {
			use(&p.Durable)
		}
	}}
	return func(from snapshot.Cursor, bytes int) snapshot.Cursor {
		r.odometer(im.mileage, im.waypoint)
		r.stamp(im.stamp)
		return all.saveSlice(from, bytes)
	}, nil
}
