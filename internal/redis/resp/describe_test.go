package resp

import (
	"strings"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/meta"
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

func TestShardsCallADeadNodeWhatRedisDoes(t *testing.T) {
	f := start(t, Config{})
	f.node.with(func() {
		state, _ := new(meta.State).Merge(meta.Delta{Records: []meta.Record{
			&meta.Cluster{Ensembles: fakeEnsembles},
			&meta.Node{ID: self, ClientAddr: "10.0.0.1:7379"},
			&meta.Node{ID: other, ClientAddr: "10.0.0.2:7379", Down: true},
		}})
		f.node.routes = &meta.Routes{State: state, Leaders: f.node.routes.Leaders}
	})
	f.node.giveAway(1)
	c := f.dial()
	if c.send("CLUSTER SHARDS"); !strings.Contains(c.reply(), "health fail]") {
		t.Error("no node's health is fail")
	}
}
