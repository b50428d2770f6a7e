package transport

import (
	"strings"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

func (n *node) enter(era quorum.Era) {
	root := &meta.Ensemble{Revision: meta.FirstRevision(era) + 1, ID: quorum.Root}
	root.View.Version = era.FirstVersion()
	s, _ := n.meta.Load().Merge(meta.Delta{To: root.Revision, Records: []meta.Record{root}})
	n.meta.Store(s)
}

func TestANewMachineAtAnOldAddressStopsOnlyThoseThatALaterEraLeftOut(t *testing.T) {
	for name, c := range map[string]struct {
		dialler, machine quorum.Era
		known, stops     bool
	}{
		"left out":                 {dialler: 0, machine: 1, stops: true},
		"left out the second time": {dialler: 1, machine: 2, stops: true},
		"left out a day later":     {dialler: 1_800_000_000, machine: 1_800_086_400, stops: true},
		"a newcomer of today":      {dialler: 1_800_086_400, machine: 1_800_086_400},
		"a survivor that lags":     {dialler: 0, machine: 1, known: true},
		"a newcomer":               {dialler: 1, machine: 1},
		"of a later era":           {dialler: 2, machine: 1},
	} {
		a, b := newNode(t, 1), newNode(t, 3)
		a.enter(c.dialler)
		b.enter(c.machine)
		a.learn(2, b, meta.Active)
		if c.known {
			b.learn(a.id, a, meta.Active)
		}
		serve(b)
		eventually(t, "the verdict", func() bool {
			a.say(2, "hello")
			return a.log.count(wrongNode.Error()) > 0
		})
		if stops := len(a.refusals) > 0; stops != c.stops {
			t.Errorf("%s: told to stop: %v", name, stops)
		} else if stops && !strings.Contains((<-a.refusals).Error(), "founded again") {
			t.Errorf("%s: it is not told why", name)
		}
	}
}

// The root that was given up may have removed a node from which the cluster has since been recovered.
func TestAfterARecoveryOnlyANodeOfTheNewEraCanSayThatOneIsRemoved(t *testing.T) {
	for state, stops := range map[meta.NodeState]bool{meta.Active: true, meta.Lost: false} {
		survivor, other := newNode(t, 1), newNode(t, 2)
		survivor.enter(1)
		survivor.learn(other.id, other, state)
		other.learn(survivor.id, survivor, meta.Removed)
		serve(other)
		eventually(t, "the verdict", func() bool {
			survivor.say(other.id, "hello")
			return survivor.log.count(removed.Error()) > 0
		})
		if told := len(survivor.refusals) > 0; told != stops {
			t.Errorf("on the word of a node that is %v, told to stop: %v", state, told)
		}
	}
}
