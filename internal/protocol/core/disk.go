package core

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/elapsed"
	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// The disk is an ordered map:
//
//	a                 the version of this layout, and the cluster's secret, without which no key can be loaded
//	d                 the odometer
//	e <id> k <key>    a key's version, expiry and value
//	e <id> m          a peer's mark, the digest of its keys and, from layout 6 on, its elapsed clock
//	e <id> o <key>    a key's original: what it is under the mark, where version zero means absent
//	e <id> s          a peer's standing: promised and view
//	l                 the lost nodes
//	m <record's key>  a record of the metadata
//	o                 only in layout 5: lists of wrong clocks, which are of no use any more
//	r                 the metadata's revision
//	t                 the stamp of the last batch; see Token
//
// Originals exist only during a repair. The keys' records then hold the peer's draft, and with the
// originals laid over them, the state that its mark names. So a repair of any size is saved in small
// batches, and takes effect in one more, which sets the mark and deletes the range of originals.
const (
	layoutVersion = 6
	// oldestLayout lacks only what later ones have added, so it is read as it is, and then given the new number.
	oldestLayout = 4

	layoutTag   = 'a'
	odometerTag = 'd'
	peerTag     = 'e'
	lostTag     = 'l'
	recordTag   = 'm'
	outvotedTag = 'o'
	revisionTag = 'r'
	stampTag    = 't'

	keyTag      = 'k'
	markTag     = 'm'
	originalTag = 'o'
	standingTag = 's'
)

// ErrLayout means that the disk was written by a release with another layout.
var ErrLayout = errors.New("run the release that wrote it")

// ErrDamaged means that the disk holds something that no node wrote.
var ErrDamaged = errors.New("the node's data is damaged")

func peerKey(b []byte, id quorum.EnsembleID, tag byte) []byte {
	return append(binary.BigEndian.AppendUint16(append(b, peerTag), uint16(id+1)), tag)
}

func (c *Core) set(key, value []byte) {
	c.cfg.Disk.Set(key, value)
	c.open.saved += len(key) + len(value)
}

func (c *Core) writeStanding(id quorum.EnsembleID, d *ensemble.Durable) {
	c.key, c.buf = peerKey(c.key[:0], id, standingTag), d.View.Append(d.Promised.Append(c.buf[:0]))
	c.set(c.key, c.buf)
}

func (c *Core) writeMark(h *hosted) {
	h.markDirty = false
	c.key, c.buf = peerKey(c.key[:0], h.id, markTag), h.Clock.Append(codec.AppendFixed(h.Mark.Append(c.buf[:0]), h.Keys.Digest()))
	c.set(c.key, c.buf)
}

func (c *Core) writeKey(id quorum.EnsembleID, e kv.Entry) {
	if e.Deletes() {
		c.deleteEntry(id, keyTag, e.Key)
	} else {
		c.writeEntry(id, keyTag, e)
	}
}

func (c *Core) writeEntry(id quorum.EnsembleID, tag byte, e kv.Entry) {
	c.key = append(peerKey(c.key[:0], id, tag), e.Key...)
	c.buf = append(codec.AppendInt(codec.AppendUint(c.buf[:0], e.Version), e.Expiry), e.Value...)
	c.set(c.key, c.buf)
}

func readEntry(k, r *codec.Reader) kv.Entry {
	e := kv.Entry{Key: k.Rest(), Version: kv.Seq(r.Uint()), Expiry: kv.Timer(r.Int()), Value: r.Rest()}
	r.Require(len(e.Key) <= kv.MaxKeyBytes && len(e.Value) <= kv.MaxValueBytes)
	return e
}

func (c *Core) deleteEntry(id quorum.EnsembleID, tag byte, key []byte) {
	c.key = append(peerKey(c.key[:0], id, tag), key...)
	c.cfg.Disk.Delete(c.key)
	c.open.saved += len(c.key)
}

func (c *Core) deleteEntries(id quorum.EnsembleID, tag byte) {
	c.cfg.Disk.DeleteRange(peerKey(nil, id, tag), peerKey(nil, id, tag+1))
	c.open.saved++
}

func appendLayout(b []byte, secret meta.Secret) []byte {
	return codec.AppendBytes(codec.AppendUint(b, layoutVersion), secret[:])
}

// Seed writes a node's first metadata, from init or from joining, to an empty disk.
func Seed(disk Disk, d meta.Delta) {
	for _, rec := range d.Records {
		if cluster, ok := rec.(*meta.Cluster); ok {
			disk.Set([]byte{layoutTag}, appendLayout(nil, cluster.Secret))
		}
	}
	writeMeta(disk, d.Records, d.To)
}

func writeMeta(disk Disk, records []meta.Record, revision meta.Revision) (bytes int) {
	var value []byte
	for _, rec := range records {
		value = meta.AppendRecord(value[:0], rec, meta.RevisionOf(rec))
		disk.Set(append([]byte{recordTag}, rec.Key()...), value)
		bytes += len(value)
	}
	disk.Set([]byte{revisionTag}, codec.AppendUint(nil, revision))
	return bytes + 1
}

// Image is a disk's contents, being read back. The zero Image is an empty disk.
type Image struct {
	versioned bool
	layout    uint64
	secret    meta.Secret
	meta      meta.Delta
	lost      quorum.List
	mileage   elapsed.Mileage
	stamp     uint64
	// parts groups the peers by the first byte of their ids, as written in keys.
	parts [slot.Count>>8 + 1][]*peerImage
}

// Splits returns the keys at which a disk may be divided, to be loaded on several goroutines.
// What comes before the first must be loaded first.
func Splits() (splits [][]byte) {
	for part := range len(Image{}.parts) {
		splits = append(splits, []byte{peerTag, byte(part)})
	}
	return append(splits, []byte{peerTag + 1})
}

func (im *Image) peers() []*peerImage { return slices.Concat(im.parts[:]...) }

type peerImage struct {
	ensemble.Durable
	id     quorum.EnsembleID
	digest kv.Digest
}

// Empty reports whether nothing has been loaded.
func (im *Image) Empty() bool { return !im.versioned }

// Load takes in one entry of the disk. Between any two Splits, entries must come one at a time,
// in the order of their keys.
func (im *Image) Load(key, value []byte) error {
	k, r := codec.NewReader(key), codec.NewReader(value)
	tag := k.Byte()
	r.Require(im.versioned || tag == layoutTag)
	switch tag {
	case layoutTag:
		if im.layout = r.Uint(); (im.layout < oldestLayout || im.layout > layoutVersion) && r.Err() == nil {
			return fmt.Errorf("the data has layout %d and this program reads layouts %d to %d: %w", im.layout, oldestLayout, layoutVersion, ErrLayout)
		}
		im.versioned = true
		im.secret = meta.ReadSecret(&r)
	case peerTag:
		im.loadPeer(&k, &r)
	case lostTag:
		im.lost = quorum.ReadList(&r, meta.MaxNodes)
	case outvotedTag:
		r.Rest()
	case odometerTag:
		im.mileage = elapsed.Mileage(r.Int())
	case recordTag:
		im.meta.Records = append(im.meta.Records, meta.ReadRecord(&r))
	case stampTag:
		im.stamp = r.Fixed()
	case revisionTag:
		im.meta.To = meta.Revision(r.Uint())
	default:
		r.Require(false)
	}
	if r.Finish() != nil || k.Err() != nil {
		return fmt.Errorf("%w: cannot read the record %q", ErrDamaged, key)
	}
	return nil
}

func (im *Image) loadPeer(k, r *codec.Reader) {
	part := k.Byte()
	id := quorum.EnsembleID(part)<<8 + quorum.EnsembleID(k.Byte()) - 1
	if r.Require(id < slot.Count && k.Err() == nil); r.Err() != nil {
		return
	}
	peers := im.parts[part]
	if len(peers) == 0 || peers[len(peers)-1].id != id {
		peers = append(peers, &peerImage{id: id, Durable: ensemble.Durable{Keys: kv.NewTable(kv.NewHasher(im.secret))}})
		im.parts[part] = peers
	}
	switch p := peers[len(peers)-1]; k.Byte() {
	case keyTag:
		e := readEntry(k, r)
		r.Require(!e.Deletes())
		if r.Err() == nil {
			p.Keys.Apply(e)
		}
	case originalTag:
		// These come after all of the peer's keys, and after its mark.
		e := readEntry(k, r)
		r.Require(!p.Mark.IsZero())
		if r.Err() != nil {
			return
		}
		if p.Draft == nil {
			p.Draft = p.Keys.Fork()
		}
		p.Keys.Apply(e)
	case markTag:
		p.Mark, p.digest = ensemble.ReadMark(r), kv.Digest(r.Fixed())
		if r.More() {
			p.Clock = elapsed.ReadClock(r)
		}
	case standingTag:
		p.Promised, p.View = quorum.ReadEpoch(r), quorum.ReadView(r)
	default:
		r.Require(false)
	}
}

// finish checks what must hold between records. The digests catch keys that have gone
// missing or come back, which no checksum of the store would.
func (im *Image) finish() (*meta.State, error) {
	if im.Empty() {
		return nil, ErrNoCluster
	}
	state, _ := new(meta.State).Merge(im.meta)
	if state.Cluster == nil || state.Ensemble(quorum.Root) == nil || state.Cluster.Secret != im.secret {
		return nil, fmt.Errorf("%w: the cluster's settings are missing", ErrDamaged)
	}
	for _, p := range im.peers() {
		if int(p.id) >= state.Cluster.Ensembles || p.View.Version == 0 || p.Promised.Less(p.Mark.Epoch) ||
			!p.Mark.IsZero() && p.digest != p.Keys.Digest() {
			return nil, fmt.Errorf("%w: the records of ensemble %d contradict each other", ErrDamaged, p.id)
		}
	}
	return state, nil
}
