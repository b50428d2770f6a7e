package gateway

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/base/fair"
	"github.com/brightgate/tutti/internal/redis/resp"
)

func TestSubscribersThatAreBehindTogetherPayForOneCopy(t *testing.T) {
	const subscribers, changes, memory = 100, 10_000, 16 << 20
	ledger := fair.NewLedger()
	m := &mirror{all: newMirrors(ledger), stop: func() {}, total: 1, ensembles: map[int]*mirrored{}, subscribers: map[*subscription]struct{}{}}
	var all []*subscription
	lent := 0
	for range subscribers {
		loan := 0
		s := &subscription{mirror: m, charged: ledger.Open(fair.ClientID{}, nil), work: make(chan struct{}, 1), stages: []stage{following}}
		s.borrow = func(bytes int) bool {
			if lent+bytes-loan > memory {
				return false
			}
			lent, loan = lent+bytes-loan, bytes
			return true
		}
		all, m.subscribers[s] = append(all, s), struct{}{}
	}
	key := func(i int) string { return fmt.Sprintf("seat:%0100d", i) }
	for i := range changes {
		m.apply(client.Event{Kind: client.Changes, Version: client.Version(i + 1), Items: []client.Change{{Key: key(i), Deleted: true}}})
	}
	for i, s := range all[1:] {
		got := 0
		s.Run(t.Context(), func(messages []resp.Message) bool {
			for _, message := range messages {
				if !bytes.Contains(message.Head, []byte(key(got))) {
					t.Fatalf("message %d is %s", got, message.Head)
				}
				got++
			}
			return got < changes
		})
		if got != changes {
			t.Fatalf("subscriber %d was cut off after %d changes", i, got)
		}
	}
	m.apply(client.Event{Kind: client.Progress})
	if least := changes * len(key(0)); lent < least {
		t.Errorf("the last one keeps over %d bytes alive, and pays for %d", least, lent)
	}
}
