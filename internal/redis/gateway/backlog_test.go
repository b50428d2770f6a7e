package gateway

import (
	"bytes"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/base/fair"
	"github.com/brightgate/tutti/internal/redis/resp"
	"github.com/brightgate/tutti/lab/knownbug"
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
		s.run(t.Context(), func(messages []resp.Message) bool {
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

func TestABurstInManyMirrorsCutsOffNoSubscriberThatReads(t *testing.T) {
	if err := burstInManyMirrors(t, 100_000); err != nil {
		t.Error(err)
	}
}

func TestKnownS42AVeryLargeValueInManyMirrorsCutsOffASubscriberThatReads(t *testing.T) {
	knownbug.Expect(t, "S42", burstInManyMirrors(t, 1<<20))
}

// burstInManyMirrors gives values of this size to a hundred mirrors, of which only the last has a subscriber that reads.
func burstInManyMirrors(t *testing.T, valueBytes int) (err error) {
	synctest.Test(t, func(t *testing.T) {
		const mirrors, changes, memory = 100, 20, 2 * mostBacklogs
		ledger, value := fair.NewLedger(), bytes.Repeat([]byte("v"), valueBytes)
		all, begin := newMirrors(ledger), make(chan struct{})
		burst := func(yield func(client.Event, error) bool) {
			<-begin
			defer func() { <-t.Context().Done() }()
			for i := range changes {
				if t.Context().Err() != nil || !yield(client.Event{Kind: client.Changes, Version: client.Version(i + 1), Items: []client.Change{{Key: "k", Value: value}}}, nil) {
					return
				}
			}
		}
		var lent atomic.Int64
		var prompt *subscription
		for range mirrors {
			m := &mirror{all: all, stop: func() {}, total: 1, ensembles: map[int]*mirrored{0: {items: map[string][]byte{}}}}
			prompt = &subscription{mirror: m, charged: ledger.Open(fair.ClientID{}, nil), work: make(chan struct{}, 1), stages: []stage{following}}
			loan := 0
			prompt.borrow = all.counting(func(bytes int) bool {
				more := int64(bytes - loan)
				loan = bytes
				return lent.Add(more) <= memory || more <= 0
			})
			m.subscribers = map[*subscription]struct{}{prompt: {}}
			go m.run(t.Context(), burst)
		}
		synctest.Wait()
		close(begin)
		synctest.Wait()
		got := 0
		prompt.run(t.Context(), func(messages []resp.Message) bool {
			got += len(messages)
			return got < changes
		})
		if got != changes || lent.Load() > memory {
			err = fmt.Errorf("it got %d changes of %d, and all the backlogs take %d bytes", got, changes, lent.Load())
		}
	})
	return err
}
