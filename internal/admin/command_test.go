package admin

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

func TestEveryClusterGetsASecretOfItsOwn(t *testing.T) {
	seen := map[meta.Secret]bool{{}: true}
	for range 2 {
		cluster, err := InitRequest{Lease: time.Second}.Settings(1)
		if err != nil || seen[cluster.Secret] {
			t.Fatalf("the secret is empty or repeated; error: %v", err)
		}
		seen[cluster.Secret] = true
		if printed := fmt.Sprint(cluster); !strings.Contains(printed, "(secret)") {
			t.Errorf("printing the settings shows the secret: %s", printed)
		}
	}
}

func TestAcceptingALossCanBeRepeatedAfterTheEnsembleIsBack(t *testing.T) {
	const seen = 100
	command := Command{Verb: AcceptLoss, Ensembles: []quorum.EnsembleID{0}, Generation: seen}
	for generation, wantRefusal := range map[uint32]bool{seen: true, seen + 1: false} {
		whole, _ := stage(func(s scene) { s.ensemble.View.Generation = generation })
		records, err := command.forRoot(func() (uint32, error) { return seen + 2, nil })(whole)
		if len(records) > 0 || (err != nil) != wantRefusal {
			t.Errorf("in generation %d: %d records, and the error %v", generation, len(records), err)
		}
	}
}

func TestALateRequestDeclaresNoLaterHolderOfTheNameLost(t *testing.T) {
	a := assess(stage(func(s scene) { s.silence(5) }))
	for meant, want := range map[quorum.NodeID]int{5: 1, 9: 0} {
		if owners, err := a.judgeLoss(lostRequest{Nodes: []string{"n5"}, IDs: []string{meant.String()}, Sure: true}); len(owners) != want {
			t.Errorf("a request about %v marks %d nodes: %v", meant, len(owners), err)
		}
	}
}
