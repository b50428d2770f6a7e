package resp

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/base/fair"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/lab/knownbug"
)

func TestAClientsReadWaitsForItsWriteThatIsWaitingForATurn(t *testing.T) {
	if err := errors.Join(giveUpAndRead(t, "SET a ann"), giveUpAndRead(t, "MULTI", "SET a ann", "EXEC")); err != nil {
		t.Error(err)
	}
}

func TestKnownW13AClientsReadPassesItsScriptThatIsWaitingForATurn(t *testing.T) {
	knownbug.Expect(t, "W13", giveUpAndRead(t, "EVAL return(redis.call('set',KEYS[1],'ann')) 1 a"))
}

// giveUpAndRead has Ann give up on a write without hanging up, and read its key on another connection.
func giveUpAndRead(t *testing.T, write ...string) error {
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
	nows := f.node.nows.Load()
	writer.Write(input)
	f.await("the write is held", func() bool {
		return f.heldWrites.count.Load() > 0 || strings.HasPrefix(write[0], "EVAL") && f.node.nows.Load() > nows
	})
	time.Sleep(heldGrace)

	bob.script("GET a => nil")
	reader.script("GET {a}other => nil")
	reader.send("GET a")
	reader.SetReadDeadline(time.Now().Add(300 * time.Millisecond))
	reader.r.Peek(1)
	reader.SetReadDeadline(time.Now().Add(patienceOfTest))
	turnstile.openGate()
	turnstile.turn.Leave(rival, turnCost, turnCost)
	for range write {
		writer.reply()
	}
	bob.send("GET a")
	if first, last := reader.reply(), bob.reply(); first == "nil" && last != "nil" {
		return fmt.Errorf("after %q, the key was read as absent, and then as %s", write, last)
	}
	return nil
}
