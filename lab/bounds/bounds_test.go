//go:build bounds

// Package bounds holds real processes, at the default lease, to two promises that are given in seconds.
// Nothing else may load the machine meanwhile, so these tests run only when they are asked for:
//
//	go test -tags bounds -count=1 -v ./lab/bounds
package bounds

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"sync"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
	"github.com/brightgate/tutti/lab/fault"
	"github.com/brightgate/tutti/lab/workload"
)

func TestMain(m *testing.M) { devtest.Main(m) }

const ensembles, seat = 16, "{row7}:a"

// stage is a cluster under a recorded load, which is audited when the test ends.
type stage struct {
	*devcluster.Cluster
	t        *testing.T
	load     *workload.Load
	switches sync.Map
	// victim is the node that leads the seat's ensemble at first.
	victim *devcluster.Node
}

func newStage(t *testing.T) *stage {
	s := &stage{t: t}
	s.Cluster = devtest.Start(t, devcluster.Config{
		Ensembles: ensembles,
		Attach:    func(n *devcluster.Node, cmd *exec.Cmd) error { return s.switchOf(n).Attach(cmd) },
	})
	var err error
	s.load, err = workload.Start(devtest.Context(t), workload.Config{Name: s.Name(), Addrs: s.Addrs, Ensembles: ensembles})
	devtest.Must(t, err)
	t.Cleanup(s.load.Close)
	t.Cleanup(s.load.Stop)
	time.Sleep(3 * time.Second) // The nodes learn what is usual.
	place, err := s.Locate(devtest.Context(t), seat)
	devtest.Must(t, err)
	s.victim = place.Leader
	return s
}

func (s *stage) switchOf(n *devcluster.Node) *fault.Switch {
	found, _ := s.switches.LoadOrStore(n.Name, new(fault.Switch))
	return found.(*fault.Switch)
}

func (s *stage) change(n *devcluster.Node, edit func(*fault.State)) {
	devtest.Must(s.t, s.switchOf(n).Change(edit)(devtest.Context(s.t)))
}

// within requires a condition to come true in time, counting from now, and the history to be right.
func (s *stage) within(bound time.Duration, what string, condition func(context.Context) error) {
	began := time.Now()
	ctx := devtest.Context(s.t)
	devtest.Must(s.t, devcluster.Until(ctx, 20*time.Millisecond, func() error { return condition(ctx) }))
	took := time.Since(began).Round(time.Millisecond)
	if s.t.Logf("%s after %v", what, took); took > bound {
		s.t.Errorf("%v are promised\n%s", bound, s.victim.LogTail(20))
	}
	devtest.Must(s.t, s.load.Audit(devtest.Context(s.t)).Err())
}

func TestAStuckLeaderGivesWayWithin2s(t *testing.T) {
	s := newStage(t)
	s.change(s.victim, func(faults *fault.State) {
		for _, to := range s.Nodes() {
			faults.To[to.Name] = fault.Filter{Data: true} // Its heartbeats still pass.
		}
	})
	s.within(2*time.Second, "another node took a write", func(context.Context) error {
		for _, n := range s.Nodes() {
			if n == s.victim {
				continue
			}
			conn, err := s.load.Connect(n.Addr)
			if err != nil {
				return err
			}
			op := conn.Do(workload.Put(seat, s.load.Unique("sold")))
			conn.Close()
			if op.Answered() {
				return nil
			}
		}
		return errors.New("no other node takes the write")
	})
}

func TestLeadershipsLeaveASlowNodeWithin3s(t *testing.T) {
	s := newStage(t)
	for _, to := range s.Nodes() {
		s.change(to, func(faults *fault.State) { faults.From[s.victim.Name] = fault.Link{Delay: 100 * time.Millisecond} })
	}
	s.within(3*time.Second, "the slow node led nothing", func(ctx context.Context) error {
		_, metrics, err := s.victim.Get(ctx, "/metrics")
		if err == nil && !bytes.Contains(metrics, []byte("\ntutti_ensembles_leading 0\n")) {
			err = fmt.Errorf("%s still leads", s.victim)
		}
		return err
	})
}
