package command

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// BenchmarkWrite is a leader's work for one write of a key that exists, up to where it is sent and saved.
func BenchmarkWrite(b *testing.B) {
	const keys = 1 << 20
	for _, line := range []string{"SET key sold", "CAS.SET key version sold"} {
		b.Run(string(fields(line)[0]), func(b *testing.B) {
			l, versions, names := newLeader(nil), make([]table.Seq, keys), make([][]byte, keys)
			for i := range names {
				names[i], versions[i] = fmt.Appendf(nil, "{row}%d", i), 1
				l.Keys.Apply(table.Entry{Key: names[i], Value: []byte("held"), Version: 1})
			}
			var tx kv.Txn
			var out wire.Output
			var write table.Write
			call := callOf(fields(line))
			for b.Loop() {
				i := rand.IntN(keys)
				if call.Args[1] = names[i]; len(call.Args) > 3 {
					call.Args[2] = strconv.AppendUint(call.Args[2][:0], uint64(versions[i]), 10)
				}
				l.Next++
				tx.Begin(l.Basis)
				if call.Exec(&tx, &out) != nil || len(tx.Changes()) != 1 {
					b.Fatalf("%q is refused", call.Args)
				}
				write.Make(l.Keys, tx.Changes())
				out.Rewind(wire.Mark{})
				versions[i] = l.Next
			}
		})
	}
}
