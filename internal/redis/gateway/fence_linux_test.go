package gateway

import (
	"bytes"
	"testing"
	"time"
)

// sendUntilStuck pipelines a command until the gateway, which is waiting for an earlier one, takes no more.
func (c *testCaller) sendUntilStuck(command string) {
	many := bytes.Repeat([]byte(command+"\r\n"), 1<<12)
	for {
		c.Conn.SetWriteDeadline(time.Now().Add(50 * time.Millisecond))
		if _, err := c.Conn.Write(many); err != nil {
			return
		}
	}
}

func TestAHangUpCountsThoughItIsStuckBehindAPipeline(t *testing.T) {
	g, writer, letThrough := writeSlowly(t)
	next := call(t, g)
	writer.sendUntilStuck("SET k later")
	writer.Conn.Close()
	next.send("GET k")
	letThrough()
	next.expect("late")
	next.script("GET k => late")
}
