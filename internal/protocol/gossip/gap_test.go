package gossip

import (
	"testing"

	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// instantDisk saves at once, and keeps what is sent.
type instantDisk struct{ sent []*Message }

func (d *instantDisk) Gossip(_ quorum.List, m *Message)                        { d.sent = append(d.sent, m) }
func (d *instantDisk) SaveMeta(_ []meta.Record, _ meta.Revision, saved func()) { saved() }
func (d *instantDisk) Learned([]meta.Record)                                   {}
func (d *instantDisk) SaveLost(quorum.List)                                    {}

// A node that missed a join once took in the next push all the same, and showed a view with a
// member that it could neither name nor reach.
func TestAViewIsNotLearnedBeforeItsMembers(t *testing.T) {
	joined := &meta.Node{Revision: 2, ID: 9, Name: "n9"}
	moved := &meta.Ensemble{Revision: 3, View: quorum.View{Version: 2, Old: quorum.List{1}, New: quorum.List{9}}}
	state, _ := new(meta.State).Merge(meta.Delta{To: 1, Records: []meta.Record{&meta.Cluster{ID: 1, Ensembles: 1}}})
	disk := new(instantDisk)
	g := New(Config{Effects: disk, Self: 1}, state, nil)

	g.Receive(2, &Message{Delta: meta.Delta{From: 2, To: 3, Records: []meta.Record{moved}}})
	if g.State().Ensemble(0) != nil {
		t.Error("it has the view, but not the node that the view names")
	}
	if len(disk.sent) != 1 || disk.sent[0].Delta.To != 1 {
		t.Fatalf("it did not ask for what it missed: %+v", disk.sent)
	}
	g.Receive(2, &Message{Delta: meta.Delta{From: 1, To: 3, Records: []meta.Record{joined, moved}}})
	if s := g.State(); s.Revision != 3 || s.Ensemble(0) != moved || s.Node(9) != joined {
		t.Errorf("it has not caught up: revision %d", s.Revision)
	}
}
