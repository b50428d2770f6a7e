package resp

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/redis/command"
)

func repeated(name, key string, n int) []byte {
	return encode(append([]string{name}, slices.Repeat([]string{key}, n)...)...)
}

func TestAnIdleTransactionGivesItsMemoryBack(t *testing.T) {
	f := start(t, Config{Patience: 600 * time.Millisecond})
	queued, small := f.dial(), f.dial()
	small.script("MULTI => OK\nSET b 1 => QUEUED")
	// Each request is small, so that only the transaction borrows.
	queued.script("MULTI => OK\n" + strings.Repeat("SET a 1 => QUEUED\n", 100))
	f.await("nothing is borrowed", func() bool { return f.Stats().BufferBytes == 0 })

	queued.script("SET a 2 => QUEUED\nEXEC => EXECABORT ...\nGET a => nil")
	small.script("EXEC => [OK]")
}

func TestAFailedTransactionHoldsNothing(t *testing.T) {
	f := start(t, Config{Patience: time.Hour})
	queue := strings.Repeat("SET a 1 => QUEUED\n", 100)
	f.dial().script("MULTI => OK\n" + queue + "NOPE => ERR ...\n" + queue)
	if held := f.Stats().BufferBytes; held != 0 {
		t.Errorf("%d bytes are borrowed", held)
	}
}

func TestAClientCannotKeepAReplyBySippingAtIt(t *testing.T) {
	f := start(t, Config{Patience: 300 * time.Millisecond})
	c := f.dial()
	c.Write(encode("SET", "a", strings.Repeat("v", 10_000)))
	c.expect("OK")
	c.Write(repeated("MGET", "a", 3000))
	sip, received := make([]byte, 256<<10), 0
	for {
		n, err := c.Read(sip)
		received += n
		if err != nil {
			break
		}
		if received >= 3000*10_000 {
			t.Fatal("the whole reply was kept for a client that took far too long")
		}
		time.Sleep(20 * time.Millisecond)
	}
}

func TestRepliesAreBounded(t *testing.T) {
	f := start(t, Config{BufferBytes: 8 << 20, Patience: time.Hour})
	c, value := f.dial(), strings.Repeat("v", table.MaxValueBytes)
	c.Write(encode("SET", "a", value))
	c.expect("OK")
	for values, refusal := range map[int]string{33: "ERR the reply would exceed ...", 20: "TRYAGAIN ..."} {
		read := repeated("MGET", "a", values)
		c.Write(read)
		c.expect(refusal)
		// A write whose reply is refused has not happened.
		c.Write(slices.Concat(encode("MULTI"), read, encode("DEL", "a"), encode("EXEC"), encode("EXISTS", "a")))
		c.expect("OK", "QUEUED", "QUEUED", refusal, "1")
	}
	// The second waits behind a write, and so borrows by another path.
	c.Write(slices.Concat(repeated("MGET", "a", 2), encode("SET", "{a}2", "x"), repeated("MGET", "a", 2)))
	both := "[" + value + " " + value + "]"
	c.expect(both, "OK", both)
}

func TestOneAtomicStepNamesOnlySoManyKeys(t *testing.T) {
	c := start(t, Config{}).dial()
	go c.Write(slices.Concat(
		repeated("EXISTS", "a", command.MaxKeys), repeated("EXISTS", "a", command.MaxKeys+1), repeated("MSET", "a", 2*command.MaxKeys),
		encode(append([]string{"COMMAND", "INFO"}, slices.Repeat([]string{"get"}, 1000)...)...),
		encode("CONFIG", "GET", strings.Repeat("*", 1000))))
	c.expect("0", "ERR a command may name at most 4096 keys", "OK",
		"ERR ask about at most ...", "ERR ask about at most ...")
	go c.Write(slices.Concat(encode("MULTI"), repeated("EXISTS", "a", command.MaxKeys-1), encode("PING"), encode("PING"), encode("EXEC")))
	c.expect("OK", "QUEUED", "QUEUED", "ERR the transaction is too large", "EXECABORT ...")
}
