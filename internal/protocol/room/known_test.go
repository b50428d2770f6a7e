package room

import (
	"errors"
	"testing"
	"time"

	"github.com/brightgate/tutti/lab/knownbug"
)

// Until an upgrade is finalized, a Need has no Owners.
func TestKnownS26WithoutOwnersAGreedyClientCountsAsNewAfterEachRestart(t *testing.T) {
	holdAfter := func(starts int) error {
		b := Budget{Room: 8 << 20}
		take := func(shares *Shares, client uint32) bool {
			need := Need{Client: client, Caller: client, Bytes: 100, Copies: 1, Lasts: time.Hour}
			if !shares.Take(0, &b, Replies, need) {
				return false
			}
			b.Used[Replies] += need.Bytes
			return true
		}
		var shares *Shares
		for range starts {
			for shares = new(Shares); take(shares, 1); {
			}
		}
		for range 100 {
			if !take(shares, 2) {
				return errors.New("another client cannot save 100 small replies")
			}
		}
		return nil
	}
	if err := holdAfter(1); err != nil {
		t.Fatalf("even without a restart, %v", err)
	}
	knownbug.Expect(t, "S26", holdAfter(6))
}
