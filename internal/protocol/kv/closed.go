package kv

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/elapsed"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// An absent seat is a free one, so a prefix is closed to clients while an import or a delete has it half done. Each ensemble
// stores its closures in a hidden entry, which elections, repairs and moves carry with the keys. Package bulk changes it.

// A Job is one import or delete, however many runs it takes.
type Job struct {
	Prefix []byte
	// File is the digest of what is imported, and zero for a delete.
	File uint64 `json:",string"`
	// IsExport is set if the file is one, and so lacks later sales.
	IsExport bool `json:",omitzero"`
	// isOneKey is set if Find asks about a pool. Prefix is then its whole key.
	isOneKey bool
}

// Is reports whether two jobs are the same.
func (j Job) Is(other Job) bool {
	return j.File == other.File && string(j.Prefix) == string(other.Prefix)
}

// Overlaps reports whether some key can have both the job's prefix and another.
func (j Job) Overlaps(prefix string) bool {
	return !j.isOneKey && strings.HasPrefix(prefix, string(j.Prefix)) || strings.HasPrefix(string(j.Prefix), prefix)
}

// Name is "import" or "delete".
func (j Job) Name() string {
	if j.File == 0 {
		return "delete"
	}
	return "import"
}

// Refusal tells a client why it is kept out.
func (j Job) Refusal() string {
	return fmt.Sprintf("the keys that start with %q are closed for their %s, so nothing was done; see tutti status", j.Prefix, j.Name())
}

// A Stage is how far a job has got in the whole cluster.
type Stage uint8

const (
	// ClosingPrefix means that no key has been changed yet, and ChangingKeys that some may have been.
	ClosingPrefix Stage = iota
	ChangingKeys
	// Finished and Abandoned mean that the keys will not be changed again, so ensembles are being opened.
	Finished
	Abandoned
	// Withdrawn is Abandoned for a job that has changed no key.
	Withdrawn
	// Replaying means that an export has been written whole, and waits for an operator to put later sales back and to open it.
	Replaying
)

// IsOver reports whether clients may have been let in.
func (s Stage) IsOver() bool { return s == Finished || s == Abandoned || s == Withdrawn }

// A Closure is one job's hold on one ensemble.
type Closure struct {
	Job
	// Run numbers the command that may work on the job. A later one takes it over.
	Run uint64
	// Stage is the job's only in the first ensemble. The others keep it so that they know when to let a replay in.
	Stage Stage
	// Done counts the items that an import has been through here, or the keys that a delete has removed. In the Past it is zero
	// only for a delete that found no keys.
	Done int
	// TimersFrom is when the import's durations began here, or zero.
	TimersFrom elapsed.Time
	// By is the random number of the command that has the run.
	By uint64 `json:",string"`
	// Generation is the cluster's when the stage was last set. A loss of data since then may have undone it.
	Generation uint32
	// WritesOthers is set once a run has been told to write other shows' claims.
	WritesOthers bool `json:",omitzero"`
	// Pools has, in order, those outside the prefix that the import has made here. They are closed with it.
	Pools [][]byte `json:"-"`
	// Written has the ensemble's slots that have had all of an export's keys. A replay may have changed those since, so no later run
	// writes there. Done says that too, but cannot go through a restore into other ensembles.
	Written slot.Runs `json:"-"`
}

// HasPool reports whether a key is among its Pools, or else where it would be.
func (c *Closure) HasPool(key []byte) (at int, has bool) {
	return slices.BinarySearchFunc(c.Pools, key, bytes.Compare)
}

// Closures is an ensemble's.
type Closures struct {
	// No two in the List have the same prefix.
	List []Closure
	// Past has the latest runs that have opened their prefixes, oldest first.
	Past []Closure `json:",omitzero"`
	// Ended is the highest run that has opened its prefix here. No run up to that can close one, so a late order does no harm.
	Ended uint64
}

// ClosuresName is that of their entry.
var ClosuresName = slices.Clip(table.HiddenName(table.ClosuresForm, nil))

// ReadClosures decodes their entry, which may be absent.
func ReadClosures(e table.Entry) (cs Closures) {
	r := e.Fields()
	for cs.Ended = r.Uint(); r.More(); {
		c := Closure{Job: Job{Prefix: slices.Clone(r.Bytes()), File: r.Fixed()}, Run: r.Uint(), Stage: Stage(r.Uint()), Done: int(r.Uint()), TimersFrom: elapsed.Time(r.Int())}
		list := &cs.List
		if e.Form() == table.JobsForm {
			c.IsExport, c.WritesOthers, c.By, c.Generation = r.Bool(), r.Bool(), r.Uint(), uint32(r.Uint())
			for pools := codec.NewReader(r.Bytes()); pools.More(); {
				c.Pools = append(c.Pools, slices.Clone(pools.Bytes()))
			}
			for range r.UintUpTo(slot.Count) {
				c.Written = c.Written.With(int(r.Uint()), int(r.Uint()))
			}
			if r.Bool() {
				list = &cs.Past
			}
		}
		*list = append(*list, c)
	}
	return cs
}

// Entry encodes cs. It has the form of cluster version 3 if that can say all, as when that version's backup is restored.
func (cs Closures) Entry(version table.Seq) table.Entry {
	form := table.ClosuresForm
	if len(cs.Past) > 0 || slices.ContainsFunc(cs.List, func(c Closure) bool { return c.By != 0 || c.IsExport }) {
		form = table.JobsForm
	}
	b := codec.AppendUint([]byte{byte(form)}, cs.Ended)
	for i, c := range slices.Concat(cs.List, cs.Past) {
		b = codec.AppendUint(codec.AppendFixed(codec.AppendBytes(b, c.Prefix), c.File), c.Run)
		b = codec.AppendInt(codec.AppendUint(codec.AppendUint(b, c.Stage), c.Done), c.TimersFrom)
		if form == table.JobsForm {
			var pools []byte
			for _, pool := range c.Pools {
				pools = codec.AppendBytes(pools, pool)
			}
			b = codec.AppendUint(codec.AppendUint(codec.AppendBool(codec.AppendBool(b, c.IsExport), c.WritesOthers), c.By), c.Generation)
			b = codec.AppendUint(codec.AppendBytes(b, pools), len(c.Written))
			for _, run := range c.Written {
				b = codec.AppendUint(codec.AppendUint(b, run[0]), run[1])
			}
			b = codec.AppendBool(b, i >= len(cs.List))
		}
	}
	return table.Entry{Key: ClosuresName, Value: b, Version: version, Kind: table.Pooled}
}

// ClosedIn returns the closures among some keys, or nil if no prefix is closed.
func ClosedIn(keys *table.Table) *Closures {
	stored, _ := keys.Get(ClosuresName)
	if cs := ReadClosures(stored); len(cs.List) > 0 {
		return &cs
	}
	return nil
}

// Of returns the closure that covers a key, or nil. One that waits for a replay does not keep that out.
func (cs *Closures) Of(key []byte, isReplay bool) *Closure {
	for i := range cs.List {
		c := &cs.List[i]
		if _, isPool := c.HasPool(key); (isPool || bytes.HasPrefix(key, c.Prefix) && !table.IsReserved(key)) && !(isReplay && c.Stage == Replaying) {
			return c
		}
	}
	return nil
}

// Find returns the first job that is wanted, or nil. It asks about each of a job's Pools too, as a job of that one key. The closures may be nil.
func (cs *Closures) Find(wanted func(Job) bool) *Job {
	for i := 0; cs != nil && i < len(cs.List); i++ {
		if c := &cs.List[i]; wanted(c.Job) || slices.ContainsFunc(c.Pools, func(pool []byte) bool { return wanted(Job{Prefix: pool, isOneKey: true}) }) {
			return &c.Job
		}
	}
	return nil
}

// meetsClosure is told of each key that a run uses while any prefix is closed. A write that settles marks passes:
// its request was prepared on keys that were open, and the job waits for it. No job touches a saved reply, so a resend still gets that.
func (tx *Txn) meetsClosure(key []byte) {
	b := &tx.basis
	if c := b.Closed.Of(key, tx.Pass.Early); c != nil && tx.closedBy == nil && tx.urgency != Settling {
		e, _ := b.get(key, 0)
		if _, isDraft := e.MarkedReply(); !isDraft && (e.Kind != table.Saved || b.Horizon.Ends(e) || b.Now.Reaches(e.Expiry.Due())) {
			tx.closedBy = &c.Job
		}
	}
}

// ClosedBy returns a job whose keys the run has used, or nil. The request must then be refused, and show nothing of them.
func (tx *Txn) ClosedBy() *Job { return tx.closedBy }

// ForgetClosure is for a run that has changed none of those keys, and shows none after all.
func (tx *Txn) ForgetClosure() { tx.closedBy = nil }

// PassClosures lets an operator's run use closed keys.
func (r Raw) PassClosures() { r.basis.Closed = nil }

// Closures returns the ensemble's, even if no prefix is closed.
func (r Raw) Closures() Closures {
	stored, _ := r.load(ClosuresName)
	return ReadClosures(stored)
}

// SetClosures replaces them.
func (r Raw) SetClosures(cs Closures) {
	r.change(cs.Entry(r.basis.Next))
	r.setsClosures = true
}

// SetsClosures reports whether the transaction's write does.
func (tx *Txn) SetsClosures() bool { return tx.setsClosures }
