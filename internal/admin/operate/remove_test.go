package operate_test

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/admin/operate"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/lab/devtest"
)

func TestARemovalOfSeveralNodesFailsIfAnyIsCalledOff(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 5, Peers: 1})
	c.load()
	connect := func() *admin.Client {
		client, err := admin.NewClient(c.Addrs()[:3], auth.Client{})
		must(t, err)
		t.Cleanup(client.Close)
		return client
	}
	said := &slowTerminal{allowed: make(chan struct{})}
	remover, other, removed := operate.Operator{Client: connect(), Out: said}, connect(), make(chan error, 1)
	status, err := other.Status(devtest.Context(t), false)
	must(t, err)
	goes, stays := "n3", "n4"
	if status.RootLeader == stays {
		goes, stays = stays, goes
	}
	// It has the only copy of its keys, so its removal cannot finish.
	c.Node(stays).Freeze()
	go func() { removed <- remover.Remove(devtest.Context(t), []string{goes, stays}) }()
	// Until its first output, the command may repeat an order that the root has not confirmed.
	c.eventually(func() error {
		if plan, err := other.Plan(devtest.Context(t)); err != nil || plan.Load(stays).State == "active" || !said.reached.Load() {
			return errors.Join(errors.New("it is not leaving yet"), err)
		}
		return nil
	})
	_, err = other.Do(devtest.Context(t), admin.Command{Verb: admin.Undrain, Node: stays})
	must(t, err)
	close(said.allowed)
	if err := <-removed; err == nil || !strings.Contains(err.Error(), stays+" is active again") || strings.Contains(said.String(), "is removed") {
		t.Errorf("the command ends with %v, and says:\n%s", err, said)
	}
}

// slowTerminal holds a command up at its first output.
type slowTerminal struct {
	strings.Builder
	reached atomic.Bool
	allowed chan struct{}
}

func (s *slowTerminal) Write(b []byte) (int, error) {
	s.reached.Store(true)
	<-s.allowed
	return s.Builder.Write(b)
}
