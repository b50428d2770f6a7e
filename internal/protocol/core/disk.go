package core

import (
	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/elapsed"
	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/lineage"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// Disk collects the open batch. It copies the record, and does no I/O.
type Disk interface {
	Save(partition int, record []byte)
}

// The disk is a log of records, each of which begins with a tag. The log may start at any batch that the
// snapshot has lapped. So a record must say what something is, never how it differs from what it was, and
// whatever a record can say, snapshot.go must say again.
//
// Partition zero is the node's own:
//
//	a  the version of this layout, and the cluster's secret, without which no key can be loaded
//	d  the odometer, if the oscillator has no name
//	D  the odometer and a waypoint
//	h  how far this disk and those of the neighbours have got; see package lineage
//	H  that, and how far an old disk had got
//	l  the lost nodes
//	m  a record of the metadata
//	r  the metadata's revision
//	t  the stamp of the last batch; see Token
//	v  the cluster version in use
//
// Each peer has another:
//
//	k  some keys, where version zero means absent
//	K  there are no keys
//	m  the mark, the digest of the keys, and the elapsed clock
//	n  a key, whose original is absent
//	o  a key's original: what it is under the mark
//	O  there are no originals
//	p  a key has no original
//	s  the standing: promised and view
//	S  that, and when the peer was last proven
//	w  a write: all that m says but the mark's epoch, and then what k says
//
// Originals exist only during a repair. The keys' records then hold the peer's draft, and with the
// originals laid over them, the state that its mark names. So a repair of any size is saved in small
// batches, and takes effect in one more, which sets the mark and drops the originals.
const (
	layoutVersion = 8

	ownPartition = 0

	layoutTag   = 'a'
	odometerTag = 'd'
	waypointTag = 'D'
	lineageTag  = 'h'
	lackedTag   = 'H'
	lostTag     = 'l'
	recordTag   = 'm'
	revisionTag = 'r'
	stampTag    = 't'
	inUseTag    = 'v'

	keyTag         = 'k'
	noKeysTag      = 'K'
	markTag        = 'm'
	newKeyTag      = 'n'
	originalTag    = 'o'
	noOriginalsTag = 'O'
	noOriginalTag  = 'p'
	standingTag    = 's'
	provenTag      = 'S'
	writeTag       = 'w'
)

func partitionOf(id quorum.EnsembleID) int { return int(id-quorum.Root) + 1 }

func ensembleOf(partition int) quorum.EnsembleID { return quorum.EnsembleID(partition-1) + quorum.Root }

// recorder encodes records. Each method returns the size of what it has saved.
type recorder struct {
	disk Disk
	buf  []byte
	// ofPeers counts the records that were not the node's own.
	ofPeers uint64
}

func (r *recorder) start(tag byte) []byte { return append(r.buf, tag) }

func (r *recorder) save(partition int, record []byte) int {
	r.disk.Save(partition, record)
	r.buf = recycle(record)
	if partition != ownPartition {
		r.ofPeers++
	}
	return len(record)
}

func (r *recorder) layout(secret meta.Secret) int {
	return r.save(ownPartition, codec.AppendBytes(codec.AppendUint(r.start(layoutTag), layoutVersion), secret[:]))
}

func (r *recorder) odometer(mileage elapsed.Mileage, at elapsed.Waypoint) int {
	if at.Oscillator == 0 {
		return r.save(ownPartition, codec.AppendInt(r.start(odometerTag), mileage))
	}
	return r.save(ownPartition, at.Append(codec.AppendInt(r.start(waypointTag), mileage)))
}

func (r *recorder) lost(lost quorum.List) int {
	return r.save(ownPartition, lost.Append(r.start(lostTag)))
}

func (r *recorder) lineage(rec lineage.Record) int {
	if rec.Lacked == 0 {
		return r.save(ownPartition, rec.Append(r.start(lineageTag)))
	}
	return r.save(ownPartition, codec.AppendUint(rec.Append(r.start(lackedTag)), rec.Lacked))
}

func (r *recorder) stamp(stamp uint64) int {
	return r.save(ownPartition, codec.AppendFixed(r.start(stampTag), stamp))
}

func (r *recorder) inUse(v compat.Version) int {
	return r.save(ownPartition, append(r.start(inUseTag), byte(v)))
}

func (r *recorder) record(rec meta.Record) int {
	return r.save(ownPartition, meta.AppendRecord(r.start(recordTag), rec, meta.RevisionOf(rec)))
}

func (r *recorder) meta(records []meta.Record, revision meta.Revision) (bytes int) {
	for _, rec := range records {
		bytes += r.record(rec)
	}
	return bytes + r.save(ownPartition, codec.AppendUint(r.start(revisionTag), revision))
}

func (r *recorder) standing(id quorum.EnsembleID, d *ensemble.Durable) int {
	if d.ProvenAt == 0 {
		return r.save(partitionOf(id), d.View.Append(d.Promised.Append(r.start(standingTag))))
	}
	return r.save(partitionOf(id), codec.AppendUint(d.View.Append(d.Promised.Append(r.start(provenTag))), d.ProvenAt))
}

func (r *recorder) mark(id quorum.EnsembleID, d *ensemble.Durable) int {
	return r.save(partitionOf(id), appendProgress(d.Mark.Epoch.Append(r.start(markTag)), d))
}

func (r *recorder) write(id quorum.EnsembleID, w *table.Write, after *ensemble.Durable) int {
	return r.save(partitionOf(id), append(appendProgress(r.start(writeTag), after), w.Records()...))
}

// appendProgress appends what every write changes, apart from keys.
func appendProgress(b []byte, d *ensemble.Durable) []byte {
	return d.Clock.Append(codec.AppendFixed(codec.AppendUint(b, d.Mark.Seq), d.Keys.Digest()))
}

func (r *recorder) key(id quorum.EnsembleID, e table.Entry) int {
	return r.save(partitionOf(id), e.AppendRecord(r.start(keyTag)))
}

func (r *recorder) entry(id quorum.EnsembleID, tag byte, e table.Entry) int {
	return r.save(partitionOf(id), e.Append(r.start(tag)))
}

// absence saves that something is not there: all of a kind, or what belongs to one key.
func (r *recorder) absence(id quorum.EnsembleID, tag byte, key []byte) int {
	return r.save(partitionOf(id), append(r.start(tag), key...))
}

// Seed writes a node's first metadata, from init or from joining, to an empty disk.
func Seed(disk Disk, d meta.Delta) {
	r := recorder{disk: disk}
	for _, rec := range d.Records {
		if cluster, ok := rec.(*meta.Cluster); ok {
			r.layout(cluster.Secret)
		}
	}
	r.meta(d.Records, d.To)
}
