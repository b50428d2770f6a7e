package resp

import (
	"testing"

	"github.com/brightgate/tutti/internal/protocol/kv"
)

// Any caller can send one through a library's pool, and the connection then goes on to carry others' pipelines.
func TestATuttiCommandDoesNotMakeAStockClientSmart(t *testing.T) {
	f := start(t, Config{})
	f.node.with(func() { f.node.outcome = kv.Electing })
	for _, opening := range []string{"TUTTI.MAP => [...", "PING => PONG\nTUTTI.CLUSTER => [...", introduction + "\nTUTTI.CLUSTER => [...", "HELLO 2 => [...\nTUTTI.CLUSTER => [..."} {
		f.dial().script(opening + "\nTUTTI.CLOCK => [...\nINCR a => NOTAPPLIED...")
	}
	f.dial().script("TUTTI.CLUSTER => [...\nINCR a => NOTAPPLIED...")
	f.dial().introduced().script("TUTTI.BY clock 1 INCR a => NOTAPPLIED...")
	f.dial().script("TUTTI.BY clock 1 INCR a => TRYAGAIN...\nINCR a => NOTAPPLIED...")
	f.dial().smart().script("INCR a => TRYAGAIN...")
}

func TestNoRefusalOfASilentClientCanPassForAnAbsentKey(t *testing.T) {
	f := start(t, Config{})
	f.node.with(func() { f.node.outcome = kv.Electing })
	for _, command := range []string{"GET a", "EXISTS a", "GETDEL a", "SET a 1 NX GET"} {
		f.dial().script(command + " => CLUSTERDOWN_NOTAPPLIED ...")
		f.dial().script("HELLO 2 => [...\n" + command + " => NOTAPPLIED ...")
		f.dial().introduced().script(command + " => NOTAPPLIED ...")
	}
	f.dial().script("SET a get => NOTAPPLIED ...")
}

// Clients of release 0.2 compare the whole reply with the one that they first got, and take any other for another cluster's.
func TestABareQuestionForTheClusterIsAnsweredAsItFirstWas(t *testing.T) {
	f := start(t, Config{})
	id := f.node.Meta().Cluster.ID.String()
	f.dial().script("TUTTI.CLUSTER => [" + id + " " + id[:8] + " 0]\nTUTTI.CLUSTER anywhere:1 => [" + id + " " + id + " 0]")
}
