package resp

import (
	"testing"
)

// The flags that clients act on, and the positions of keys, are those that Redis gives.
func TestCommandsAreDescribedAsInRedis(t *testing.T) {
	start(t, Config{}).dial().script(`
		COMMAND INFO eval => [[eval -3 [movablekeys] 0 0 0 [] [] [[flags [RW access update] begin_search [type index spec [index 2]] find_keys [type keynum spec [keynumidx 0 firstkey 1 keystep 1]]]] []]]
		COMMAND INFO evalsha_ro => [[evalsha_ro -3 [readonly movablekeys] 0 0 0 [] [] [[flags [RO access] begin_search [type index spec [index 2]] find_keys [type keynum spec [keynumidx 0 firstkey 1 keystep 1]]]] []]]
		COMMAND INFO msetex => [[msetex -4 [write fast movablekeys] 0 0 0 [] [] [[flags [RW access update] begin_search [type index spec [index 1]] find_keys [type keynum spec [keynumidx 0 firstkey 1 keystep 2]]]] []]]
		COMMAND INFO scan => [[scan -2 [readonly] 0 0 0 [] [nondeterministic_output request_policy:special] [] []]]
		COMMAND INFO xpending => [[xpending -3 [readonly fast] 1 1 1 [] [nondeterministic_output] [[flags [RO access] begin_search [type index spec [index 1]] find_keys [type range spec [lastkey 0 keystep 1 limit 0]]]] []]]
		COMMAND INFO dbsize => [[dbsize 1 [readonly fast] 0 0 0 [] [request_policy:all_shards response_policy:agg_sum] [] []]]`)
}

func TestAPasswordThatNothingChecksIsRefusedAsInRedis(t *testing.T) {
	start(t, Config{}).dial().script(`
		AUTH x => ERR AUTH <password> called without any password configured...
		AUTH default x => OK
		GET a => nil`)
}
