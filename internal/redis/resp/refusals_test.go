package resp

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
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
	c, pipeline := f.dial(), slices.Repeat([]string{"SET b 1"}, 50)
	for _, want := range []string{"NOTAPPLIED", "MOVED", "NOTAPPLIED", "MOVED"} {
		c.send(pipeline...)
		kinds := map[string]bool{}
		var last string
		for range pipeline {
			last = c.reply()
			kinds[last] = true
		}
		if len(kinds) != 1 || !strings.Contains(last, want) {
			t.Errorf("want one kind of %s, but got %v", want, kinds)
		}
	}
}

// However they are timed, two commands that come close together may be of one pipeline.
func TestAReferralChangesItsPeerOnlyAfterAGap(t *testing.T) {
	for _, wait := range []time.Duration{0, time.Second} {
		var r referrals
		var lastChoice int
		var lastAt time.Time
		choices, referred, began := 0, 0, time.Now()
		for arrived := began; arrived.Sub(began) < 20*time.Second; arrived = arrived.Add(time.Millisecond) {
			choice, refers := r.next(arrived, arrived.Add(wait))
			if !refers {
				continue
			}
			if choice != lastChoice {
				if choices++; arrived.Sub(lastAt) < 500*time.Millisecond {
					t.Fatalf("commands that are %v apart are sent different ways", arrived.Sub(lastAt))
				}
			}
			lastChoice, lastAt = choice, arrived
			referred++
		}
		if choices < 4 || choices > 7 || referred < 6000 {
			t.Errorf("in 20 s, %d of 20,000 commands are referred to %d peers in turn; want one about every 3 s", referred, choices)
		}
	}
}

func TestCommandsThatArrivedTogetherAreReferredAlikeHoweverLongTheyWait(t *testing.T) {
	var r referrals
	arrived, choices := time.Now(), map[int]bool{}
	r.next(arrived.Add(-time.Second), arrived.Add(-time.Second))
	for i := range 12 {
		if choice, refers := r.next(arrived, arrived.Add(time.Duration(i)*time.Second)); refers {
			choices[choice] = true
		}
	}
	if len(choices) != 1 {
		t.Errorf("they are sent %d ways", len(choices))
	}
}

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
