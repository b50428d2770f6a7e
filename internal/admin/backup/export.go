package backup

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"time"
	"unicode/utf8"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// exportFormat is the version of the lines that Export writes, which docs/shows.md describes. Only a file with ClosedSlots has the second.
const exportFormat, formatWithClosedSlots = 1, 2

// Line is one of an export. The first has the type "export" and the last "end", so that a file which was cut short can be told.
// Text that is not UTF-8 is in the field whose name ends in _base64.
type Line struct {
	Type string `json:"type"`

	Format       int       `json:"format,omitzero"`
	Cluster      string    `json:"cluster,omitzero"`
	At           time.Time `json:"at,omitzero"`
	Prefix       *string   `json:"prefix,omitzero"`
	PrefixBase64 []byte    `json:"prefix_base64,omitzero"`
	Keys         *int      `json:"keys,omitzero"`
	// ClosedSlots lists those that the backup's cluster had not opened yet, and which may lack sales from before At.
	ClosedSlots string `json:"closed_slots,omitzero"`

	Key         *string `json:"key,omitzero"`
	KeyBase64   []byte  `json:"key_base64,omitzero"`
	Value       *string `json:"value,omitzero"`
	ValueBase64 []byte  `json:"value_base64,omitzero"`
	Pool        *string `json:"pool,omitzero"`
	PoolBase64  []byte  `json:"pool_base64,omitzero"`

	Amount   int64  `json:"amount,omitzero"`
	Capacity *int64 `json:"capacity,omitzero"`
	// MakesPool is set for a claim whose pool has no line.
	MakesPool bool `json:"makes_pool,omitzero"`
	// Used is the sum of the claims of a claim's pool, if that may be over its capacity.
	Used    int64 `json:"used,omitzero"`
	Guarded bool  `json:"guarded,omitzero"`
	Reserve int   `json:"reserve,omitzero"`
	// Left is the microseconds that a duration had to go, and Expires is a date in microseconds since 1970. Some dates have no form in RFC 3339.
	Left    *int64 `json:"left_us,omitzero"`
	Expires *int64 `json:"expires_us,omitzero"`
}

// Export writes the keys that have a prefix as JSON Lines, as a restore would make them, and returns how many there are. A pool comes
// with all its claims, if it or any of those has the prefix. Saved replies are left out. Progress is as for Load.
func (b *Backup) Export(ctx context.Context, w io.Writer, prefix string, progress func(left int)) (keys int, err error) {
	if job := b.Jobs.Find(func(j kv.Job) bool { return j.Overlaps(prefix) }); job != nil {
		return 0, errHalfDone(*job)
	}
	out := bufio.NewWriter(w) // It keeps the first error, for Flush.
	lines := json.NewEncoder(out)
	lines.SetEscapeHTML(false)
	first := Line{Type: "export", Format: exportFormat, Cluster: b.Cluster, At: b.Started.UTC()}
	first.Prefix, first.PrefixBase64 = textOr([]byte(prefix))
	if len(b.Closed) > 0 {
		first.Format, first.ClosedSlots = formatWithClosedSlots, fmt.Sprint(b.Closed)
	}
	err = lines.Encode(first)
	left := b.Total().Keys
	for file := 0; file < len(b.Files) && err == nil; file++ {
		var writing error
		reading := b.visitPrefix(ctx, file, []byte(prefix), func(e table.Entry, l Line) {
			if closed := cmp.Or(b.Jobs.Of(e.Key, false), b.Jobs.Of(poolOf(e), false)); closed != nil && writing == nil {
				writing = fmt.Errorf("it needs the whole pool %q, but %w", poolOf(e), errHalfDone(closed.Job))
			} else if writing == nil {
				keys, writing = keys+1, lines.Encode(l)
			}
		})
		left, err = left-b.Files[file].Keys, cmp.Or(reading, writing)
		progress(left)
	}
	if err != nil {
		return keys, err
	}
	return keys, cmp.Or(lines.Encode(Line{Type: "end", Keys: &keys}), out.Flush())
}

func errHalfDone(job kv.Job) error {
	return fmt.Errorf("the backup was taken during the %s of the prefix %q, so it may lack some of those keys; use an earlier one or a later one", job.Name(), job.Prefix)
}

// visitPrefix reads a file a second time if it has pools to export. A pool and its claims share a slot, and so a file.
func (b *Backup) visitPrefix(ctx context.Context, file int, prefix []byte, visit func(table.Entry, Line)) error {
	each := func(do func(e table.Entry, pool []byte)) error {
		return b.reread(ctx, file, func(e table.Entry) {
			if e, restored := b.settled(e); restored && e.Kind != table.Saved && !table.IsReserved(e.Key) && !kv.IsMadeByATake(e) {
				do(e, poolOf(e))
			}
		})
	}
	pools, wanted := map[string]family{}, false
	err := each(func(e table.Entry, pool []byte) {
		if has := bytes.HasPrefix(e.Key, prefix); pool != nil {
			f := pools[string(pool)].with(e, has || bytes.HasPrefix(pool, prefix))
			pools[string(pool)], wanted = f, wanted || f.wanted
		} else if has {
			visit(e, lineOf(e))
		}
	})
	if err != nil || !wanted {
		return err
	}
	return each(func(e table.Entry, pool []byte) {
		if f := pools[string(pool)]; pool != nil && f.wanted {
			l := lineOf(e)
			if l.MakesPool = !f.hasLine; !e.IsPool() && f.used > f.leastCapacity {
				l.Used = f.used
			}
			visit(e, l)
		}
	})
}

// A family is a pool and its claims.
type family struct {
	known, wanted, hasLine bool
	// leastCapacity is among the pool's own and those at its takes. An import may have any of them when it meets a claim.
	used, leastCapacity int64
}

func (f family) with(e table.Entry, wanted bool) family {
	claim := table.ReadClaim(e)
	capacity := claim.Capacity
	if e.IsPool() {
		capacity, _ = kv.CapacityOf(e)
	}
	if f.known {
		capacity = min(capacity, f.leastCapacity)
	}
	return family{true, f.wanted || wanted, f.hasLine || e.IsPool(), f.used + claim.Amount, capacity}
}

// poolOf returns a pool's own key or that of a claim's pool, and otherwise nil.
func poolOf(e table.Entry) []byte {
	if e.IsPool() {
		return e.Key
	}
	return table.ReadClaim(e).Pool
}

func lineOf(e table.Entry) (l Line) {
	l.Key, l.KeyBase64 = textOr(e.Key)
	switch claim := table.ReadClaim(e); {
	case e.IsPool():
		capacity, _ := kv.CapacityOf(e)
		l.Type, l.Capacity = "pool", &capacity
		return l
	case e.Form() == table.ClaimForm:
		l.Type, l.Amount, l.Capacity = "claim", claim.Amount, &claim.Capacity
		l.Pool, l.PoolBase64 = textOr(claim.Pool)
	default:
		shown, _ := e.Shown()
		l.Type, l.Guarded, l.Reserve = "string", e.Guarded, e.Reserve()
		l.Value, l.ValueBase64 = textOr(shown.Value)
	}
	if e.Expiry.IsDuration() {
		l.Left = new(max(e.Expiry.End(), 1))
	} else if e.Expiry != 0 {
		l.Expires = new(max(e.Expiry.End(), 1))
	}
	return l
}

func textOr(b []byte) (text *string, binary []byte) {
	if utf8.Valid(b) {
		return new(string(b)), nil
	}
	return nil, b
}
