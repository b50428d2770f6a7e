package resp

import (
	"io"
	"net"
	"testing"
	"time"
)

// Its next request would otherwise meet a closed socket, whose reset throws away the replies that had not left yet.
func TestAClientThatIsBehindInReadingGetsItsRepliesThroughAShutdown(t *testing.T) {
	t.Parallel()
	const valueBytes = 300_000
	f := start(t, Config{})
	c := f.dial()
	c.Conn.(*net.TCPConn).SetReadBuffer(64 << 10)
	c.ask("SETRANGE plan 299999 x", "300000")
	c.send("GET plan")
	if _, err := c.r.Peek(1); err != nil {
		t.Fatal(err)
	}
	go f.Shutdown(t.Context())
	time.Sleep(4 * linger)
	io.WriteString(c, "PING\r\n")
	if got, err := io.ReadFull(c.r, make([]byte, valueBytes)); err != nil {
		t.Errorf("after %d bytes of the reply: %v", got, err)
	}
}
