package resp

import (
	"testing"
)

// The flags that clients act on, and the positions of keys, are those that Redis gives.
func TestCommandsAreDescribedAsInRedis(t *testing.T) {
	start(t, Config{}).dial().script(`
		COMMAND INFO eval => [[eval -3 [movablekeys] 0 0 0 [] [] [] []]]
		COMMAND INFO evalsha_ro => [[evalsha_ro -3 [readonly movablekeys] 0 0 0 [] [] [] []]]
		COMMAND INFO msetex => [[msetex -4 [fast write movablekeys] 0 0 0 [] [] [] []]]
		COMMAND INFO scan => [[scan -2 [readonly] 0 0 0 [] [] [] []]]
		COMMAND INFO dbsize => [[dbsize 1 [fast readonly] 0 0 0 [] [] [] []]]`)
}

func TestAPasswordThatNothingChecksIsRefusedAsInRedis(t *testing.T) {
	start(t, Config{}).dial().script(`
		AUTH x => ERR AUTH <password> called without any password configured...
		AUTH default x => OK
		GET a => nil`)
}
