package gateway

import (
	"strings"
	"testing"
	"time"
)

const abortedStepwise = `
	MULTI => OK
	SET a 1 => QUEUED
	SET a 2 => QUEUED
	NOSUCH => ERR...
	EXEC => EXECABORT...`

func TestTheErrorOfAnExecIsRepeatedForEachCommandOfAClientThatMayBePhpredis(t *testing.T) {
	_, g, _ := setUp(t)
	c := call(t, g)
	c.script(abortedStepwise)
	c.expect("EXECABORT...", "EXECABORT...", "closed")
}

func TestNoOtherClientLosesItsConnectionAfterAnExec(t *testing.T) {
	_, g, introduced := setUp(t)
	prompt, pipelining, interactive, succeeding := call(t, g), call(t, g), call(t, g), call(t, g)
	introduced.script(abortedStepwise)
	prompt.script(abortedStepwise + "\nPING => PONG")
	interactive.script("COMMAND DOCS => []" + abortedStepwise)
	pipelining.send("MULTI", "SET a 1", "NOSUCH", "EXEC")
	pipelining.expect("OK", "QUEUED", "ERR...", "EXECABORT...")
	succeeding.script("NOSUCH => ERR...\nMULTI => OK\nSET a 1 => QUEUED\nEXEC => [OK]")
	time.Sleep(2 * time.Second)
	for _, c := range []*testCaller{introduced, prompt, pipelining, interactive, succeeding} {
		c.script("PING => PONG")
	}
}

func TestOnlyTuttisOwnRefusalsOfReadsAreRewordedAndOnlyForSilentClients(t *testing.T) {
	_, g, introduced := setUp(t)
	long := strings.Repeat("k", 2000)
	introduced.script("GET " + long + " => ERR a key may hold...")
	call(t, g).script(`
		GET ` + long + ` => REFUSED a key may hold...
		SET ` + long + ` 1 => ERR a key may hold...
		GET a b => ERR wrong number...
		GETRANGE a b c => ERR value is not an integer...
		EVAL return(redis.error_reply('ERR\32mine')) 0 => ERR mine`)
}
