package core

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/elapsed"
	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/lineage"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// ErrLayout means that the disk was written by a release with another layout.
var ErrLayout = errors.New("run the release that wrote it")

// ErrDamaged means that the disk holds something that no node wrote.
var ErrDamaged = errors.New("the node's data is damaged")

// Image is a disk's contents, being read back. The zero Image is an empty disk.
type Image struct {
	// loaded is set by any record of the node's own, and versioned by that of the layout.
	loaded, versioned bool
	secret            meta.Secret
	records           map[string]meta.Record
	revision          meta.Revision
	lost              quorum.List
	mileage           elapsed.Mileage
	waypoint          elapsed.Waypoint
	stamp             uint64
	lineage           lineage.Record
	inUse             compat.Version
	// partitions has a place for every peer once the image is versioned.
	partitions []*peerImage
}

type peerImage struct {
	ensemble.Durable
	id     quorum.EnsembleID
	digest table.Digest
	// Until the image is finished, Keys has the keys' records, and there is no Draft.
	originals map[string]table.Entry
}

// Empty reports whether nothing has been loaded.
func (im *Image) Empty() bool { return !im.loaded }

// Lineage returns what the disk knows of how far it and its neighbours' have got.
func (im *Image) Lineage() lineage.Record { return im.lineage }

// Load takes in one record. Each partition's must come one at a time, in order, and all of partition zero's first.
func (im *Image) Load(partition int, record []byte) error {
	r := codec.NewReader(record)
	switch tag := r.Byte(); {
	case partition == ownPartition && tag == layoutTag:
		if err := im.loadLayout(&r, layoutVersion, layoutVersion); err != nil {
			return err
		}
	case partition == ownPartition:
		im.loadOwn(tag, &r)
	case partition < len(im.partitions):
		im.peer(partition).load(tag, &r)
	default:
		r.Require(false)
	}
	if r.Finish() != nil {
		return fmt.Errorf("%w: cannot read a record of partition %d", ErrDamaged, partition)
	}
	return nil
}

func (im *Image) loadLayout(r *codec.Reader, oldest, newest uint64) error {
	if layout := r.Uint(); (layout < oldest || layout > newest) && r.Err() == nil {
		return fmt.Errorf("the data has layout %d, which this program cannot read: %w", layout, ErrLayout)
	}
	im.secret = meta.ReadSecret(r)
	if !im.versioned {
		im.partitions = make([]*peerImage, partitionOf(slot.Count))
	}
	im.loaded, im.versioned = true, true
	return nil
}

func (im *Image) loadOwn(tag byte, r *codec.Reader) {
	im.loaded = true
	switch tag {
	case lostTag:
		im.lost = quorum.ReadList(r, meta.MaxNodes)
	case odometerTag:
		im.mileage, im.waypoint = elapsed.Mileage(r.Int()), elapsed.Waypoint{}
	case waypointTag:
		im.mileage, im.waypoint = elapsed.Mileage(r.Int()), elapsed.ReadWaypoint(r)
	case recordTag:
		if im.records == nil {
			im.records = map[string]meta.Record{}
		}
		if rec := meta.ReadRecord(r); r.Err() == nil {
			im.records[string(rec.Key())] = rec
			if e, ok := rec.(*meta.Ensemble); ok && e.ID == quorum.Root && e.View.Version.Era() > 0 {
				first := meta.FirstRevision(e.View.Version.Era())
				maps.DeleteFunc(im.records, func(_ string, old meta.Record) bool { return meta.RevisionOf(old) < first })
			}
		}
	case lineageTag:
		im.lineage = lineage.ReadRecord(r)
	case lackedTag:
		im.lineage = lineage.ReadRecord(r)
		im.lineage.Lacked = r.Uint()
	case stampTag:
		im.stamp = r.Fixed()
	case inUseTag:
		im.inUse = compat.Version(r.Byte())
	case revisionTag:
		im.revision = meta.Revision(r.Uint())
	default:
		r.Require(false)
	}
}

func (im *Image) peer(partition int) *peerImage {
	if im.partitions[partition] == nil {
		im.partitions[partition] = &peerImage{id: ensembleOf(partition), Durable: ensemble.Durable{Keys: table.NewTable(table.NewHasher(im.secret))}}
	}
	return im.partitions[partition]
}

func (im *Image) peers() (peers []*peerImage) {
	for _, p := range im.partitions {
		if p != nil {
			peers = append(peers, p)
		}
	}
	return peers
}

func (p *peerImage) load(tag byte, r *codec.Reader) {
	switch tag {
	case writeTag:
		p.loadProgress(r)
		p.loadKeys(r)
	case keyTag:
		p.loadKeys(r)
	case newKeyTag, originalTag:
		p.loadEntry(tag, table.ReadEntry(r), r)
	case noKeysTag:
		p.Keys = table.NewTable(p.Keys.Hasher())
	case noOriginalTag:
		delete(p.originals, string(r.Rest()))
	case noOriginalsTag:
		p.originals = nil
	case markTag:
		p.Mark.Epoch = quorum.ReadEpoch(r)
		p.loadProgress(r)
	case standingTag:
		p.Promised, p.View = quorum.ReadEpoch(r), quorum.ReadView(r)
	case provenTag:
		p.Promised, p.View, p.ProvenAt = quorum.ReadEpoch(r), quorum.ReadView(r), r.Uint()
	default:
		r.Require(false)
	}
}

func (p *peerImage) loadProgress(r *codec.Reader) {
	p.Mark.Seq, p.digest, p.Clock = table.Seq(r.Uint()), table.Digest(r.Fixed()), elapsed.ReadClock(r)
}

func (p *peerImage) loadKeys(r *codec.Reader) {
	var w table.Write
	w.ReadRecords(r, r.Rest())
	p.Keys.ApplyWrite(&w)
}

// loadEntry takes in an entry that has just been read from r.
func (p *peerImage) loadEntry(tag byte, e table.Entry, r *codec.Reader) {
	if r.Require(e.Fits()); r.Err() != nil {
		return
	}
	if tag != originalTag {
		p.Keys.Apply(e)
	}
	if tag == keyTag {
		return
	}
	original := table.Entry{}
	if tag == originalTag {
		original = e
		original.Key, original.Value = nil, bytes.Clone(e.Value)
	}
	if p.originals == nil {
		p.originals = map[string]table.Entry{}
	}
	p.originals[string(e.Key)] = original
}

// separateDraft lays any originals over the keys' records.
func (p *peerImage) separateDraft() {
	if len(p.originals) == 0 {
		return
	}
	p.Draft = p.Keys.Fork()
	for _, key := range slices.Sorted(maps.Keys(p.originals)) {
		original := p.originals[key]
		original.Key = []byte(key)
		p.Keys.Apply(original)
		delete(p.originals, key)
	}
}

// Finish follows the last Load, returns the metadata, and may be repeated. It checks what must hold between records.
// The digests catch keys that have gone missing or come back, which no checksum of the store would.
func (im *Image) Finish() (*meta.State, error) {
	if im.Empty() {
		return nil, ErrNoCluster
	}
	delta := meta.Delta{To: im.revision}
	for _, key := range slices.Sorted(maps.Keys(im.records)) {
		delta.Records = append(delta.Records, im.records[key])
	}
	state, _ := new(meta.State).Merge(delta)
	if !im.versioned || state.Cluster == nil || state.Ensemble(quorum.Root) == nil || state.Cluster.Secret != im.secret {
		return nil, fmt.Errorf("%w: the cluster's settings are missing", ErrDamaged)
	}
	for _, p := range im.peers() {
		p.separateDraft()
		if int(p.id) >= state.Cluster.Ensembles || p.View.Version == 0 || p.Promised.Less(p.Mark.Epoch) ||
			p.Mark.IsZero() && p.Draft != nil || !p.Mark.IsZero() && p.digest != p.Keys.Digest() {
			return nil, fmt.Errorf("%w: the records of ensemble %d contradict each other", ErrDamaged, p.id)
		}
	}
	return state, nil
}
