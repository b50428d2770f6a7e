package resp

import (
	"bytes"
	"testing"
	"time"
)

// The client's kernel keeps the FIN until it has sent all the data before it.
func TestANodeSeesAHangUpThatIsStillInItsClientsSocket(t *testing.T) {
	f := start(t, Config{})
	c := f.dial().Conn
	f.node.stall(true)
	// DBSIZE waits for the write, and the connection is not read meanwhile.
	_, err := c.Write([]byte("SET a 1\r\nDBSIZE\r\n"))
	f.await("the write has been submitted", func() bool { return f.node.pending() == 1 })
	for err == nil {
		c.SetWriteDeadline(time.Now().Add(50 * time.Millisecond))
		_, err = c.Write(bytes.Repeat([]byte("PING\r\n"), 10_000))
	}
	f.node.with(func() {
		hungUp := f.node.waiting[0].Sender.HungUp
		if hungUp() {
			t.Error("a client that is still there is taken to have gone")
		}
		if c.Close(); !hungUp() {
			t.Error("the write could start, though its client has given up")
		}
	})
}
