package node

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/redis/resp"
)

// timedNode notes its longest call from a client. Each call holds one lock from start to end.
type timedNode struct {
	*Node
	longest atomic.Int64
}

func (n *timedNode) note(began time.Time) {
	n.longest.Store(max(n.longest.Load(), int64(time.Since(began))))
}

func (n *timedNode) Read(slot int, tx *kv.Txn, op kv.Op) bool {
	defer n.note(time.Now())
	return n.Node.Read(slot, tx, op)
}

func (n *timedNode) Submit(requests []*kv.Request) {
	for len(requests) > 0 {
		began := time.Now()
		requests = n.submitSome(requests)
		n.note(began)
	}
}

func encodeRequest(args ...string) []byte {
	b := fmt.Appendf(nil, "*%d\r\n", len(args))
	for _, arg := range args {
		b = fmt.Appendf(b, "$%d\r\n%s\r\n", len(arg), arg)
	}
	return b
}

// manyKeys returns a command on distinct keys of about the given length, each followed by value, if any.
func manyKeys(name string, keys, keyBytes int, value ...string) []byte {
	args := []string{name}
	for i := range keys {
		args = append(args, fmt.Sprintf("{t}%0*d", keyBytes-3, i))
		args = append(args, value...)
	}
	return encodeRequest(args...)
}

// BenchmarkLockHold reports the longest time for which each of the largest requests holds a lock
// on a leader, as a median over the runs, and whether the request was refused.
func BenchmarkLockHold(b *testing.B) {
	f := startFleet(b, 1)
	f.do(0, func(*kv.Txn) {})
	time.Sleep(2 * time.Second) // The leadership settles where it is preferred.
	leader := &timedNode{Node: f.nodes[f.nodes[1].Routes().Leaders[0].Node]}
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		b.Fatal(err)
	}
	server := resp.NewServer(resp.Config{Backend: leader, Dev: true})
	go server.Serve(l)
	defer server.Shutdown(context.Background())

	short, megabyte := strings.Repeat("v", 128), strings.Repeat("v", 1<<20-100)
	transaction := func(queued ...[]byte) []byte {
		return slices.Concat(encodeRequest("MULTI"), slices.Concat(queued...), encodeRequest("EXEC"))
	}
	type trial struct {
		name             string
		prepare, request []byte
	}
	var trials []trial
	for _, keys := range []int{4096, 16_000} {
		fill, clean := manyKeys("MSET", keys, 16, short), manyKeys("DEL", keys, 16)
		trials = append(trials,
			trial{fmt.Sprint("MSET_", keys), clean, fill},
			trial{fmt.Sprint("DEL_", keys), fill, clean},
			trial{fmt.Sprint("MGET_", keys), fill, manyKeys("MGET", keys, 16)})
	}
	trials = append(trials,
		trial{"MSET_4096_long_keys", manyKeys("DEL", 4096, 1024), manyKeys("MSET", 4096, 1024, strings.Repeat("v", 1000))},
		trial{"EXISTS_4096_long_keys", nil, manyKeys("EXISTS", 4096, 1024)},
		trial{"MSET_8_MiB", nil, manyKeys("MSET", 8, 16, megabyte)},
		trial{"MGET_1500_MiB", encodeRequest("SET", "big", megabyte), encodeRequest(append([]string{"MGET"}, slices.Repeat([]string{"big"}, 1500)...)...)},
		trial{"EXEC_of_4096_INCRs", nil, transaction(bytes.Repeat(encodeRequest("INCR", "n"), 4096))},
		trial{"EXEC_of_60000_keys", nil, transaction(manyKeys("MSET", 16_000, 16, "v"), manyKeys("DEL", 30_000, 16), manyKeys("MGET", 14_000, 16))},
		trial{"pipeline_of_64_MSET_150", nil, bytes.Repeat(manyKeys("MSET", 150, 16, "v"), 64)},
		trial{"pipeline_of_30_SETRANGE_1_MiB", nil, bytes.Repeat(encodeRequest("SETRANGE", "big", "1000000", "x"), 30)},
		trial{"EXEC_of_4096_SETRANGE_1_MiB", nil, transaction(bytes.Repeat(encodeRequest("SETRANGE", "big", "1000000", "x"), 4096))},
		trial{"BITOP_of_16_MiB", encodeRequest("SET", "big", megabyte), encodeRequest(append([]string{"BITOP", "AND"}, slices.Repeat([]string{"big"}, 17)...)...)},
		trial{"EXEC_of_4096_INCRBYFLOATs", nil, transaction(bytes.Repeat(encodeRequest("INCRBYFLOAT", "f", "1e4000"), 4096))},
		trial{"SCAN", nil, encodeRequest("TUTTI.SCAN", "0", "COUNT", "1000000000")},
		trial{"SCAN_worst_pattern", manyKeys("MSET", 4096, 1024, "v"), encodeRequest("TUTTI.SCAN", "0", "COUNT", "1000000", "MATCH", "*"+strings.Repeat("0", 512)+"x")},
		trial{"DBSIZE", nil, encodeRequest("TUTTI.COUNT", "0")})

	for _, trial := range trials {
		b.Run(trial.name, func(b *testing.B) {
			c, err := net.Dial("tcp", l.Addr().String())
			if err != nil {
				b.Fatal(err)
			}
			defer c.Close()
			replies := bufio.NewReaderSize(c, 2<<20)
			c.Write(encodeRequest("TUTTI.HELLO", "1", "1", l.Addr().String()))
			run := func(request []byte) (refused float64) {
				go c.Write(slices.Concat(request, encodeRequest("PING")))
				for {
					line, err := replies.ReadSlice('\n')
					switch {
					case err != nil:
						b.Fatal(err)
					case line[0] == '-':
						refused = 1
					case string(line) == "+PONG\r\n":
						return refused
					}
				}
			}
			var holds, totals []time.Duration
			for b.Loop() {
				run(trial.prepare)
				time.Sleep(100 * time.Millisecond) // The followers catch up.
				leader.longest.Store(0)
				began := time.Now()
				b.ReportMetric(run(trial.request), "refused")
				totals = append(totals, time.Since(began))
				holds = append(holds, time.Duration(leader.longest.Load()))
			}
			slices.Sort(holds)
			slices.Sort(totals)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(holds[len(holds)/2].Seconds()*1000, "lock-ms")
			b.ReportMetric(totals[len(totals)/2].Seconds()*1000, "reply-ms")
		})
	}
}
