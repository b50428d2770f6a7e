package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
	"github.com/brightgate/tutti/lab/history"
	"github.com/brightgate/tutti/lab/workload"
)

const (
	stageEnsembles = 16
	stageLease     = 500 * time.Millisecond
	watchedSeat    = "{row7}:a"
)

// stage is a cluster under a recorded load, which is audited when the test ends.
type stage struct {
	*devcluster.Cluster
	t    *testing.T
	load *workload.Load
}

func newStage(t *testing.T, nodes int) *stage {
	t.Parallel()
	c := devtest.Start(t, devcluster.Config{Nodes: nodes, Ensembles: stageEnsembles, Lease: stageLease})
	load, err := workload.Start(devtest.Context(t), workload.Config{Name: c.Name(), Addrs: c.Addrs, Ensembles: stageEnsembles})
	devtest.Must(t, err)
	t.Cleanup(load.Close)
	t.Cleanup(load.Stop)
	s := &stage{c, t, load}
	s.sell(watchedSeat)
	time.Sleep(time.Second)
	return s
}

// sell returns once a new value of a key is acknowledged.
func (s *stage) sell(key string) {
	s.t.Helper()
	_, err := s.load.Insist(devtest.Context(s.t), func() workload.Command { return workload.Put(key, s.load.Unique("sold")) })
	devtest.Must(s.t, err)
}

func (s *stage) locate(key string) devcluster.Placement {
	s.t.Helper()
	p, err := s.Locate(devtest.Context(s.t), key)
	devtest.Must(s.t, err)
	return p
}

// audit requires every ensemble to serve as the cluster stands, and the history to be right.
func (s *stage) audit() {
	s.t.Helper()
	time.Sleep(time.Second)
	devtest.Must(s.t, s.load.Audit(devtest.Context(s.t)).Err())
}

func (s *stage) restart() {
	s.t.Helper()
	devtest.Must(s.t, devcluster.StartAll(devtest.Context(s.t), s.Nodes()...))
	devtest.Must(s.t, s.WaitHealthy(devtest.Context(s.t)))
}

func TestKillTheLeader(t *testing.T) {
	s := newStage(t, 5)
	s.locate(watchedSeat).Leader.Kill()
	s.sell(watchedSeat)
	s.audit()
}

func TestFreezeTheLeaderWithRequestsWaiting(t *testing.T) {
	s := newStage(t, 5)
	var leader *devcluster.Node
	var conn *workload.Conn
	devtest.Must(t, devcluster.Until(devtest.Context(t), 50*time.Millisecond, func() (err error) {
		leader = s.locate(watchedSeat).Leader
		if conn, err = s.load.Connect(leader.Addr); err != nil {
			return err
		}
		if op := conn.Do(workload.Read(watchedSeat)); !op.Answered() {
			conn.Close()
			return fmt.Errorf("%s does not lead: %v", leader, op)
		}
		return nil
	}))
	defer conn.Close()

	leader.Freeze()
	woken := time.After(8 * time.Second)
	// The frozen leader still believes in its lease, and in a value that is now overwritten.
	s.sell(watchedSeat)
	var waiting []workload.Sent
	for range 100 {
		waiting = append(waiting, conn.Send(workload.Read(watchedSeat)))
	}
	<-woken
	leader.Thaw()
	devtest.Must(t, conn.SetDeadline(time.Now().Add(devtest.Patience)))
	for _, sent := range waiting {
		if op := conn.Receive(sent); op.Outcome == history.Abandoned {
			t.Fatalf("a waiting read got no reply: %v", op)
		}
	}
	devtest.Must(t, s.WaitHealthy(devtest.Context(t)))
	s.audit()
}

func TestKillTwoOfFive(t *testing.T) {
	s := newStage(t, 5)
	devcluster.Kill(s.locate(watchedSeat).Peers()[:2]...)
	s.sell(watchedSeat)
	devtest.Must(t, s.WaitServing(devtest.Context(t)))
	time.Sleep(time.Second)
	s.restart()
	// The two that were away must now carry what they missed.
	devcluster.Kill(s.locate(watchedSeat).Peers()[:2]...)
	s.audit()
}

func TestKillAllAndRestart(t *testing.T) {
	s := newStage(t, 5)
	for range 2 {
		devcluster.Kill(s.Nodes()...)
		s.restart()
		s.sell(watchedSeat)
	}
	s.audit()
}

func TestFailoverWhileTheRootIsDown(t *testing.T) {
	s := newStage(t, 10)
	views, err := s.Views(devtest.Context(t))
	devtest.Must(t, err)
	key, rootMajority := independentOfRoot(t, views)
	for _, name := range rootMajority {
		s.Node(name).Kill()
	}
	s.sell(key)
	// Until the root stopped, it may have recorded a handover, as follows soon after init.
	views, err = s.Views(devtest.Context(t))
	devtest.Must(t, err)
	leader := s.Node(views.OfKey(key).Leader)
	leader.Kill()
	s.sell(key)
	if now, err := s.Views(devtest.Context(t)); err != nil || now.OfKey(key).Leader != leader.Name {
		t.Errorf("the root cannot have been down: the metadata has %+v, %v", now.OfKey(key), err)
	}
	s.restart()
	s.audit()
}

// independentOfRoot finds three peers of the root, and a key whose ensemble can lose both them
// and its leader.
func independentOfRoot(t *testing.T, views devcluster.Views) (key string, rootMajority []string) {
	for i := range 20 * stageEnsembles {
		key = fmt.Sprint("seat", i)
		view := views.OfKey(key)
		inside := func(name string) bool { return slices.Contains(view.Members(), name) }
		peers := slices.DeleteFunc(views.Root().Members(), func(name string) bool { return name == view.Leader })
		outside := slices.DeleteFunc(slices.Clone(peers), inside)
		if len(outside) >= 2 {
			return key, append(outside, slices.DeleteFunc(peers, func(name string) bool { return !inside(name) })...)[:3]
		}
	}
	t.Fatalf("every ensemble shares four peers with the root: %+v", views)
	return "", nil
}

func TestRefusalsWithoutAMajority(t *testing.T) {
	s := newStage(t, 5)
	// The leader is spared, as the node most tempted to answer.
	p := s.locate(watchedSeat)
	devcluster.Kill(p.Followers[:3]...)
	outage := history.Outage{From: s.load.Now(), Lease: stageLease}
	time.Sleep(2 * stageLease)
	conn, err := s.load.Connect(p.Leader.Addr)
	devtest.Must(t, err)
	defer conn.Close()
	devtest.Must(t, conn.SetDeadline(time.Now().Add(devtest.Patience)))
	devtest.Must(t, devcluster.Until(devtest.Context(t), 50*time.Millisecond, func() error {
		for _, c := range []workload.Command{workload.Read(watchedSeat), workload.Put(watchedSeat, s.load.Unique("never"))} {
			op := conn.Do(c)
			if !strings.HasPrefix(op.Error, "CLUSTERDOWN too few of the slot's peers") {
				return fmt.Errorf("want a refusal for want of a majority: %v", op)
			}
		}
		return nil
	}))
	if op := s.load.Do(workload.Put(watchedSeat, s.load.Unique("never"))); op.Outcome != history.NotApplied {
		t.Errorf("through the Go client: %v", op)
	}
	if out, err := s.Admin(devtest.Context(t), "status"); err == nil {
		t.Errorf("status succeeds:\n%s", out)
	}
	outage.To = s.load.Now()
	s.restart()
	s.audit()
	devtest.Must(t, history.CheckRefusal(s.load.Ops(), outage).Err())
}
