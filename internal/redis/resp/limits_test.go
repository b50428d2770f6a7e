package resp

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/protocol/table"
)

func TestSizes(t *testing.T) {
	c := start(t, Config{}).dial()
	key, value := strings.Repeat("k", table.MaxKeyBytes), strings.Repeat("v", table.MaxValueBytes)
	go c.Write(slices.Concat(encode("SET", key+"k", "v"), encode("SET", key, value+"v"),
		encode("SET", key, value), encode("MGET", key, key), []byte("*2\r\n$3\r\nGET\r\n$99999999\r\n")))
	c.expect("ERR a key may hold at most ...", "ERR a value may hold at most ...", "OK", "["+value+" "+value+"]",
		"ERR Protocol error: request is too large", "closed")
}

func TestMalformedInputIsAnsweredInTurn(t *testing.T) {
	c := start(t, Config{}).dial()
	c.send("SET a 1", "*1", "+PING", "SET a 2")
	c.expect("OK", "ERR Protocol error: expected '$'", "closed")
}

func TestHTTPIsNotRun(t *testing.T) {
	f := start(t, Config{})
	c := f.dial()
	c.send("POST / HTTP/1.1", "", "SET a 1")
	c.expect("ERR unknown command ...", "closed")
	f.dial().script("GET a => nil")
}

func TestARequestThatWouldHoldTheMostIsRefused(t *testing.T) {
	const limit = 4 << 20
	f := start(t, Config{BufferBytes: limit, Patience: time.Hour})
	value := strings.Repeat("v", 900_000)
	request := encode("SET", "a", value)
	modest, greedy := f.dial(), f.dial()
	modest.Write(request[:800_000])
	f.awaitBorrowed(900_000)
	go greedy.Write(encode("MSET", "a", value, "{a}2", value, "{a}3", value))
	greedy.expect("TRYAGAIN ...")
	f.await("the refused request holds nothing", func() bool { return f.Stats().BufferBytes < 3<<19 })
	f.dial().script("SET b " + strings.Repeat("v", 8000) + " => OK")
	modest.Write(request[800_000:])
	modest.expect("OK")
}

func TestSlowClientsAreDropped(t *testing.T) {
	f := start(t, Config{Patience: 300 * time.Millisecond})
	idle, slow, deaf := f.dial(), f.dial(), f.dial()
	idle.Write(encode("SET", "a", strings.Repeat("v", 100_000)))
	idle.expect("OK")

	slow.Write(encode("SET", "a", strings.Repeat("v", 100_000))[:50_000])
	go deaf.Write(bytes.Repeat(encode("GET", "a"), 10_000))
	slow.expect("ERR the request took too long to arrive", "closed")
	f.await("both are dropped, and the idle one holds nothing", func() bool {
		s := f.Stats()
		return s.Dropped == 2 && s.Connections == 1 && s.BufferBytes == 0
	})
	idle.script("STRLEN a => 100000")
}

func TestStrangersAreDropped(t *testing.T) {
	f := start(t, Config{Patience: 50 * time.Millisecond, Authenticate: granting(func(_, _ string) auth.Role { return auth.None })})
	f.connect().expect("NOAUTH ...", "closed")
}

func TestPendingWritesSlowAClientDown(t *testing.T) {
	const writes = 20_000
	f := start(t, Config{})
	c := f.dial()
	f.node.stall(true)
	go c.Write(bytes.Repeat(encode("SET", "a", "1"), writes))
	f.await("many writes are pending", func() bool { return f.node.pending() > 2000 })
	time.Sleep(100 * time.Millisecond)
	if n := f.node.pending(); n > maxBacklog/submittedBytes {
		t.Errorf("%d writes are pending", n)
	}
	f.node.stall(false)
	c.expect(slices.Repeat([]string{"OK"}, writes)...)
}

func TestTransactionsAreBounded(t *testing.T) {
	c := start(t, Config{}).dial()
	write := encode("SET", "a", strings.Repeat("v", table.MaxValueBytes))
	go c.Write(slices.Concat(encode("MULTI"), bytes.Repeat(write, 16), encode("EXEC")))
	c.expect(slices.Concat([]string{"OK"}, slices.Repeat([]string{"QUEUED"}, 15), []string{"ERR the transaction is too large", "EXECABORT ..."})...)
}

func TestConnectionLimit(t *testing.T) {
	f := start(t, Config{MaxConnections: 1})
	f.dial().script("PING => PONG")
	f.connect().expect("ERR max number of clients reached", "closed")
}
