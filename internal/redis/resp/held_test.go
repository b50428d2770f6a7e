package resp

import (
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/base/fair"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/network/auth"
)

// Ann gives up on a write without hanging up, and reads its key on another connection.
func TestAClientsReadWaitsForItsWriteThatIsWaitingForATurn(t *testing.T) {
	for name, write := range map[string][]string{
		"a script":      {"EVAL return(redis.call('set',KEYS[1],'ann')) 1 a"},
		"a plain write": {"SET a ann"},
		"a transaction": {"MULTI", "SET a ann", "EXEC"},
	} {
		t.Run(name, func(t *testing.T) {
			f := start(t, Config{Authenticate: func(user, _ string) *auth.Grant { return auth.NewGrant(auth.Rights{User: user, Role: auth.Write}) }})
			writer, reader, bob := f.dial(), f.dial(), f.dial()
			writer.script("AUTH ann x => OK")
			reader.script("AUTH ann x => OK")
			bob.script("AUTH bob x => OK")

			turnstile, rival := f.turnstileOf(slot.Of("a")), f.Ledger.Open(fair.ClientID{User: "cy"}, nil)
			defer rival.Close()
			turnstile.turn.TryEnter(rival, turnCost)
			turnstile.closeGate()
			var input []byte
			for _, command := range write {
				input = append(input, encode(strings.Fields(command)...)...)
			}
			writer.Write(input)
			f.await("the write is held", func() bool { return f.heldWrites.count.Load() > 0 })
			time.Sleep(heldGrace)

			bob.script("GET a => nil")
			reader.script("GET {a}other => nil")
			reader.send("GET a")
			time.Sleep(50 * time.Millisecond)
			turnstile.openGate()
			turnstile.turn.Leave(rival, turnCost, turnCost)
			for range write {
				writer.reply()
			}
			bob.send("GET a")
			if first, last := reader.reply(), bob.reply(); first == "nil" && last != "nil" {
				t.Errorf("the key was read as absent, and then as %s", last)
			}
		})
	}
}
