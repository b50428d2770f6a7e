package resp

import (
	"fmt"
	"testing"

	"github.com/brightgate/tutti/lab/knownbug"
)

// Ann's library opens its connections in silence, so it does not repeat what she has sent by hand.
func TestKnownW14AHandshakeThatIsImitatedByHandIsLostWithItsConnection(t *testing.T) {
	for _, declaration := range [][]string{{"CLIENT SETNAME keeps-watch", "CLIENT SETINFO LIB-NAME redis-py"}, {"HELLO 3 SETNAME keeps-watch"}} {
		f := start(t, Config{})
		lastReply := func(commands ...string) (reply string) {
			c := f.dial()
			for _, command := range commands {
				c.send(command)
				reply = c.reply()
			}
			return reply
		}
		watching := lastReply(append(declaration, "WATCH a")...) == "OK"
		f.dial().script("SET a bob => OK")
		if watching {
			lastReply("MULTI", "SET a ann", "EXEC")
		}
		var failure error
		if owner := lastReply("GET a"); owner == "ann" {
			failure = fmt.Errorf("after %s, Bob's seat was sold to Ann", declaration)
		}
		knownbug.Expect(t, "W14", failure)
	}
}
