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

func TestAClientThatMayBePhpredisGetsTheErrorOfAnExecOnceAndThenAClose(t *testing.T) {
	_, g, _ := setUp(t)
	c := call(t, g)
	c.script(abortedStepwise)
	c.expect("closed")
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

func TestOnlyTuttisOwnRefusalsAndFailedScriptsAreRewordedAndOnlyForSilentClients(t *testing.T) {
	_, g, introduced := setUp(t)
	long := strings.Repeat("k", 2000)
	introduced.script("GET " + long + " => ERR a key may hold...")
	call(t, g).script(`
		GET ` + long + ` => REFUSED a key may hold...
		SET ` + long + ` 1 => REFUSED a key may hold...
		CAS.SET ` + long + ` 0 1 => ERR a key may hold...
		RENAME {a}1 {a}2 => ERR no such key
		GET a b => ERR wrong number...
		GETRANGE a b c => ERR value is not an integer...
		EVAL return(redis.error_reply('ERR\32mine')) 0 => ERR mine
		EVAL error('mine') 0 => REFUSED user_script:1: mine...`)
}

func TestOnlyAnMgetOrScanThatIsAloneAndMayBePhpredissEndsItsConnectionWhenItFails(t *testing.T) {
	_, g, introduced := setUp(t)
	long := strings.Repeat("k", 2000)
	for _, command := range []string{"MGET " + long, "SCAN 0 COUNT 0"} {
		call(t, g).script(command + " => closed")
		introduced.script(command + " => ERR...")
		pipelining := call(t, g)
		pipelining.send("SET a 1", command)
		pipelining.expect("OK", "...")
		pipelining.script("PING => PONG")
	}
	call(t, g).script("mget " + long + " => REFUSED...\nMGET => ERR wrong number...\nPING => PONG")
}

func TestAPipelinesLastRequestIsNotAloneThoughItsEndComesLater(t *testing.T) {
	_, g, _ := setUp(t)
	c := call(t, g)
	c.Write([]byte("*3\r\n$3\r\nSET\r\n$1\r\na\r\n$1\r\n1\r\n*2\r\n$4\r\nMGET\r\n$2000\r\n"))
	c.expect("OK")
	c.Write([]byte(strings.Repeat("k", 2000) + "\r\n"))
	c.expect("REFUSED...")
	c.script("PING => PONG\nSCAN 0 COUNT 0 => closed")
}
