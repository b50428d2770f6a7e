package resp

import (
	"slices"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/kv"
	"github.com/brightgate/tutti/internal/meta"
	"github.com/brightgate/tutti/internal/quorum"
)

// A client sends each redirected command on by itself, so an earlier write could overwrite a later one.
func TestAPipelineIsReferredToOnePeer(t *testing.T) {
	f := start(t, Config{})
	f.node.with(func() {
		state, _ := new(meta.State).Merge(meta.Delta{Records: []meta.Record{
			&meta.Cluster{Ensembles: fakeEnsembles},
			&meta.Node{ID: self, ClientAddr: "10.0.0.1:7379"},
			&meta.Node{ID: other, ClientAddr: "10.0.0.2:7379"},
			&meta.Node{ID: 3, ClientAddr: "10.0.0.3:7379"},
			&meta.Ensemble{ID: 0, View: quorum.View{Old: quorum.List{self, other, 3}}},
		}})
		f.node.routes, f.node.outcome = &meta.Routes{State: state, Leaders: f.node.routes.Leaders}, kv.NoQuorum
	})
	c, kinds := f.dial(), map[string]bool{}
	pipeline := slices.Repeat([]string{"SET b 1"}, 50)
	c.send(pipeline...)
	for range pipeline {
		kinds[c.reply()] = true
	}
	if len(kinds) != 2 {
		t.Errorf("want one kind of refusal and one of redirect, but got %v", kinds)
	}
}

func TestAReferralChangesItsPeerOnlyBetweenPipelines(t *testing.T) {
	var r referrals
	began := time.Now()
	choice := func(arrived, now time.Duration) int {
		choice, _ := r.next(began.Add(arrived), began.Add(now))
		return choice
	}
	first := choice(0, time.Second)
	if choice(2*time.Second, 3*time.Second) != first || choice(2*time.Second, 5*time.Second) != first {
		t.Error("the choice changed soon after it was made, or for a request that had arrived with the last")
	}
	if choice(6*time.Second, 7*time.Second) == first {
		t.Error("the choice never changes, though that peer may be cut off too")
	}
}
