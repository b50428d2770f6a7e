package command

import (
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// Listing is the form of the reply to a command whose arguments are all keys, and which only lists what they hold.
// Such a command needs no transaction, since a kv.Lookup can answer it. The zero Listing is that of any other command.
type Listing uint8

const (
	oneValue Listing = iota + 1
	values
	// ValuesAndVersions is the form of CAS.GET.
	ValuesAndVersions
)

var listings = map[string]Listing{"get": oneValue, "mget": values, "cas.get": ValuesAndVersions}

// Listing returns the form of the command's reply.
func (s *Spec) Listing() Listing { return listings[s.Name] }

// Write writes the reply for keys that have been looked up.
func (form Listing) Write(out *wire.Output, keys []table.Sought) {
	form.Begin(out, len(keys))
	for i := range keys {
		form.Add(out, keys[i].Value, keys[i].Version)
	}
}

func (form Listing) read(tx *kv.Txn, args Args, out *wire.Output) *wire.Error {
	form.Begin(out, len(args)-1)
	for _, key := range args[1:] {
		var e table.Entry
		if form == ValuesAndVersions {
			e, _ = tx.Get(key)
		} else {
			e, _ = tx.GetValue(key)
		}
		form.Add(out, e.Value, e.Version)
	}
	return nil
}

// Begin starts a reply, and Add must follow for each key.
func (form Listing) Begin(out *wire.Output, keys int) {
	if form != oneValue {
		out.Array(keys)
	}
}

// Add writes what one key holds. The version of an absent key is zero.
func (form Listing) Add(out *wire.Output, value []byte, version table.Seq) {
	switch {
	case form == ValuesAndVersions:
		out.Versioned(value, int64(version))
	case version == 0:
		out.Null()
	default:
		out.Value(value)
	}
}
