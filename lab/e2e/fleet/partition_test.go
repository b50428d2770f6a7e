package fleet

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/lab/fault"
	"github.com/brightgate/tutti/lab/knownbug"
	"github.com/brightgate/tutti/lab/workload"
)

// sever is cutOff for the nodes' calls to each other too. The operator still reaches them all.
func (f *fleet) sever(side ...*node) {
	f.cutOff(side...)
	f.afflict(f.Nodes(), func(n *node, s *fault.State) {
		s.Uncallable = nil
		for _, other := range f.Nodes() {
			if slices.Contains(side, other) != slices.Contains(side, n) {
				at, err := address.Parse(other.Addr)
				f.must(err)
				s.Uncallable = append(s.Uncallable, at.Peer())
			}
		}
	})
}

// through runs an operator's command that is given the address of one node only.
func (f *fleet) through(n *node, line string) (string, error) {
	return f.Exec(f.ctx(), append(strings.Fields(line), "--addr", f.AddressOf(n))...)
}

// awaitCaution waits until a text says that there is no majority. It must never suggest recovering.
func (f *fleet) awaitCaution(read func() string) {
	f.t.Helper()
	f.until(func() error {
		text := read()
		if strings.Contains(text, "tutti recover") {
			f.t.Fatalf("the operator is told to give up nodes that are well:\n%s", text)
		}
		if !strings.Contains(text, "no majority") {
			return fmt.Errorf("no outage is explained: %s", text)
		}
		return nil
	})
}

// console returns what a node's console is drawn from.
func (f *fleet) console(n *node) string {
	_, body, err := n.Get(f.ctx(), "/v1/overview")
	f.must(err)
	return string(body)
}

func TestNoSideOfAPartitionIsToldToGiveUpTheOther(t *testing.T) {
	f := start(t, 5, 16)
	few, most := f.Nodes()[:2], f.Nodes()[2:]
	f.must(f.WaitHealthy(f.ctx()))
	f.sever(few...)
	f.awaitCaution(func() string { return f.console(few[0]) })
	for _, n := range []*node{few[0], most[0]} {
		f.until(func() error {
			out, err := f.through(n, "status")
			if strings.Contains(out, "tutti recover") {
				t.Fatalf("status through %s suggests giving up nodes that answer:\n%s", n, out)
			}
			return err
		})
	}
	_, err := f.through(few[0], "recover --lost n2,n3,n4 --yes")
	f.refused(err, "is running")
	_, err = f.through(most[0], "recover --lost n0 --yes")
	f.refused(err, "is running")
	_, err = f.through(few[0], "recover --accept-data-loss --yes")
	f.refused(err, "nothing")
	f.cure()
	f.play(func() { f.awaitMembers(f.Nodes()...) })
}

// To the operator, a pause is the same as a cut that leaves the operator on the smaller side.
func TestSilenceIsNoGroundForGivingUpData(t *testing.T) {
	f := start(t, 5, 16)
	alone, paused := f.Nodes()[0], f.Nodes()[1:]
	f.must(f.WaitHealthy(f.ctx()))
	for _, n := range paused {
		n.Freeze()
	}
	f.awaitCaution(func() string { return f.console(alone) })
	f.awaitCaution(func() string { out, _ := f.through(alone, "status"); return out })
	for _, names := range []string{"n1,n2,n3,n4", "n1"} {
		_, err := f.through(alone, "recover --lost "+names)
		f.refused(err, "nothing has changed", "switched off", "--yes")
	}
	_, err := f.through(alone, "recover --accept-data-loss --yes")
	f.refused(err, "nothing to give up")
	for _, n := range paused {
		n.Thaw()
	}
	f.play(func() { f.awaitMembers(f.Nodes()...) })
}

// The operator wrongly vouches that three machines are off. They wake up beyond a cut, and serve.
func TestDataIsNotGivenUpWhileLostNodesRunBeyondACut(t *testing.T) {
	f := start(t, 5, 16)
	few, most := f.Nodes()[:2], f.Nodes()[2:]
	f.Load.Stop()
	f.must(f.WaitHealthy(f.ctx()))
	f.sever(few...)
	for _, n := range most {
		n.Freeze()
	}
	out, err := f.through(few[0], "recover --lost n2,n3,n4 --yes")
	if f.must(err); !strings.Contains(out, "make sure that each of those machines is off") {
		t.Errorf("the next step is suggested without its condition:\n%s", out)
	}
	_, err = f.through(few[0], "recover --accept-data-loss")
	f.refused(err, "each of n2, n3, n4 is switched off", "--yes")
	for _, n := range most {
		n.Thaw()
	}
	f.must(f.WaitServing(f.ctx()))
	_, err = f.through(few[0], "recover --accept-data-loss --yes")
	f.refused(err, "nothing")

	// Once they really are gone, the same command works.
	devcluster.Kill(most...)
	f.awaitOutage(admin.DataLost, most...)
	f.tutti("recover", "--accept-data-loss", "--yes")
	f.reopen()
	for key, version := range f.sold {
		f.expect(key, key, version)
	}
}

// sellsOn reports whether one side of a cut sells a seat that it is asked for as free.
func (f *fleet) sellsOn(side []*node, seat string) (sold bool) {
	f.until(func() error {
		for _, n := range side {
			conn, err := f.Connect(n.Addr)
			if err != nil {
				return err
			}
			read := conn.Do(workload.Read(seat))
			free := read.Answered() && read.Keys[0].Saw.Version == 0
			if free {
				conn.Do(workload.Swap(side[0].Name, 0, workload.Seats(read)...))
			}
			if conn.Close(); read.Answered() && !free {
				sold = read.Keys[0].Saw.Value == side[0].Name
				return nil
			}
		}
		return fmt.Errorf("%v have not sold %s", side, seat)
	})
	return sold
}

// The operator vouches at both steps that three machines are off, though they are selling beyond a cut. Freezing
// them hides them from her too. Her side sees just what it would if they were destroyed.
func TestLimitAnOperatorWhoVouchesFalselyTwiceSplitsTheCluster(t *testing.T) {
	f := start(t, 5, 16)
	few, most := f.Nodes()[:2], f.Nodes()[2:]
	f.Load.Stop()
	f.must(f.WaitHealthy(f.ctx()))
	f.sever(few...)
	soldBeyond := f.sellsOn(most, "seat")
	for _, n := range most {
		n.Freeze()
	}
	for _, line := range []string{"recover --lost n2,n3,n4 --yes", "recover --accept-data-loss --yes"} {
		f.until(func() error {
			_, err := f.through(few[0], line)
			if err != nil && strings.Contains(err.Error(), "nothing to give up") && f.status().Address.Name.Generation != 0 {
				return nil // An earlier try has done it.
			}
			return err
		})
	}
	devcluster.Kill(most...)
	f.reopen()
	var failure error
	if soldBeyond && f.sellsOn(few, "seat") {
		failure = errors.New("each side has sold the seat")
	}
	knownbug.Limit(t, failure)
}
