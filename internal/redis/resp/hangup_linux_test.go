package resp

import (
	"bytes"
	"testing"
	"time"
)

// The client's kernel keeps the FIN until it has sent all the data before it.
func TestAGatewaySeesAHangUpThatIsStillInItsClientsSocket(t *testing.T) {
	gateway := new(holdingGateway)
	f := start(t, Config{Gateway: gateway})
	c := f.dial().Conn
	// DBSIZE waits for the write, and the connection is not read meanwhile.
	_, err := c.Write([]byte("SET a 1\r\nDBSIZE\r\n"))
	hungUp := gateway.awaitSender(f).HungUp
	defer gateway.release()
	for err == nil {
		c.SetWriteDeadline(time.Now().Add(50 * time.Millisecond))
		_, err = c.Write(bytes.Repeat([]byte("PING\r\n"), 10_000))
	}
	if hungUp() {
		t.Error("a client that is still there is taken to have gone")
	}
	if c.Close(); !hungUp() {
		t.Error("the write could start, though its client has given up")
	}
}
