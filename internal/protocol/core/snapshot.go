package core

import (
	"math/bits"

	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/lineage"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/snapshot"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// Snapshot saves the next slice of the rolling snapshot, and returns where it stopped. That is after about the
// given number of bytes, or at the end of a round.
//
// It locks one peer at a time, and no lane. The peer's open batch follows the slice on the disk, and may hold changes
// from before it as well as after. That does no harm, since whatever has changed at all has its last value there.
func (s *Syncs) Snapshot(disk Disk, from snapshot.Cursor, bytes int) snapshot.Cursor {
	s.records.disk = disk
	own := s.core.ledger.ownRecords()
	all := holdings{recorder: &s.records, state: own.state, lost: own.lost, lineage: own.lineage,
		withPeer: func(id quorum.EnsembleID, use func(*ensemble.Durable)) {
			if h := s.core.peer(id); h != nil {
				h.mu.Lock()
				if h.View.Version != 0 {
					use(&h.Durable)
				}
				h.mu.Unlock()
			}
		}}
	return all.saveSlice(from, bytes)
}

// holdings is all that a node keeps on disk, but for the odometer, the version in use and the stamp, which every batch has.
type holdings struct {
	*recorder
	state   *meta.State
	lost    quorum.List
	lineage lineage.Record
	// withPeer calls use if the node has a peer of the ensemble.
	withPeer func(id quorum.EnsembleID, use func(*ensemble.Durable))
}

// mostBucketBytes is about the most keys that are saved while an ensemble's reads wait.
const mostBucketBytes = 16 << 10

func (all holdings) saveSlice(at snapshot.Cursor, bytes int) snapshot.Cursor {
	for left := bytes; left > 0; {
		id, next := ensembleOf(at.Partition()), at.NextPartition()
		switch {
		case at.Partition() == ownPartition:
			if int(at.Place()) < partitionOf(quorum.EnsembleID(all.state.Cluster.Ensembles)) {
				left -= all.saveOwn(int(at.Place()))
				next = at + 1
			}
		case int(id) >= all.state.Cluster.Ensembles:
			return at.NextRound()
		default:
			all.withPeer(id, func(d *ensemble.Durable) {
				if at.Place() == 0 {
					left -= all.standing(id, d) + all.mark(id, d)
				}
				bucket := narrow(bucketAt(at.Place(), d, min(bytes, mostBucketBytes)), d)
				left -= all.saveKeys(id, d, bucket)
				next = at + snapshot.Places>>bucket.Depth
			})
		}
		at = next
	}
	return at
}

// saveOwn saves the record of one ensemble, whose place is the number of its partition. The rest is at place zero.
func (all holdings) saveOwn(place int) int {
	state := all.state
	if place > 0 {
		if rec := state.Ensemble(ensembleOf(place)); rec != nil {
			return all.record(rec)
		}
		return 0
	}
	records := []meta.Record{state.Cluster}
	if state.Users != nil {
		records = append(records, state.Users)
	}
	for _, n := range state.Nodes() {
		records = append(records, n)
	}
	return all.layout(state.Cluster.Secret) + all.recorder.lost(all.lost) + all.recorder.lineage(all.lineage) + all.meta(records, state.Revision)
}

// bucketAt returns a bucket that starts at a place, and holds about the given number of bytes or fewer. A key's
// place is the top of its hash, so it stays the same however the table changes. The cursor outlasts a restart, so
// another hash needs another layout.
func bucketAt(place uint32, d *ensemble.Durable, bytes int) table.Bucket {
	const placeBits = 32
	size, keys := needsOf(&d.Keys).disk.held, d.Keys.Len()
	if d.Draft != nil {
		size, keys = size+needsOf(d.Draft).disk.held, keys+d.Draft.Len()
	}
	buckets := min(uint(size)/uint(bytes), uint(keys))
	depth := max(min(bits.Len(buckets), int(table.FinestDepth)), placeBits-bits.TrailingZeros32(place))
	return table.Bucket{Depth: table.Depth(depth), Index: int(uint64(place) >> (placeBits - depth))}
}

// narrow halves a bucket for as long as it has several keys and is far too large. The store must have room for
// a whole slice, so large values go one at a time.
func narrow(bucket table.Bucket, d *ensemble.Durable) table.Bucket {
	for bucket.Depth < table.FinestDepth && (crowded(bucket, &d.Keys) || d.Draft != nil && crowded(bucket, d.Draft)) {
		bucket = table.Bucket{Depth: bucket.Depth + 1, Index: 2 * bucket.Index}
	}
	return bucket
}

func crowded(bucket table.Bucket, t *table.Table) bool {
	keys, bytes := t.LargeIn(bucket)
	return keys > 1 && bytes > 4*mostBucketBytes
}

func (all holdings) saveKeys(id quorum.EnsembleID, d *ensemble.Durable, bucket table.Bucket) (bytes int) {
	if d.Draft == nil {
		if record := bucket.AppendRecords(all.start(keyTag), &d.Keys); len(record) > 1 {
			bytes = all.save(partitionOf(id), record)
		}
		return bytes
	}
	for e := range d.Draft.In(bucket) {
		if _, marked := d.Keys.Get(e.Key); marked {
			bytes += all.key(id, e)
		} else {
			bytes += all.entry(id, newKeyTag, e)
		}
	}
	for marked := range d.Keys.In(bucket) {
		if drafted, _ := d.Draft.Get(marked.Key); !drafted.Equal(marked) {
			bytes += all.entry(id, originalTag, marked)
		}
	}
	return bytes
}
