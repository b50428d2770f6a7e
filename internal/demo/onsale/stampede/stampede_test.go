package stampede

import (
	"context"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/brightgate/tutti/client"
)

// fakeStore runs a stampede's commands one at a time, and loses every first reply to a CAS.DO.
type fakeStore struct {
	flaw string

	mu    sync.Mutex
	seats map[string]any
	saved map[string]any
}

func (s *fakeStore) Do(_ context.Context, args ...string) (any, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case args[0] == "GET":
		return s.seats[args[1]], nil
	case s.flaw == "deadlocks":
		return nil, client.ErrNotApplied
	case s.saved[args[1]] != nil:
		return s.saved[args[1]], nil
	}
	s.saved[args[1]] = s.hold(args[2:])
	return nil, client.ErrUnknown
}

func (s *fakeStore) hold(words []string) []any {
	const wordsPerSeat = 8
	for at := 0; at < len(words); at += wordsPerSeat {
		if s.seats[words[at+1]] != nil && s.flaw != "ignores checks" || s.flaw == "refuses all" {
			return []any{int64(0), int64(2*at/wordsPerSeat + 1)}
		}
	}
	reply := []any{int64(1)}
	for at := 0; at < len(words); at += wordsPerSeat {
		if reply = append(reply, int64(7)); s.flaw != "writes another name" || at > 0 {
			s.seats[words[at+1]] = words[at+5]
		} else {
			s.seats[words[at+1]] = "nobody"
		}
	}
	return reply
}

func TestAStampedePassesOnlyASoundStore(t *testing.T) {
	for flaw, want := range map[string]string{
		"": "", "deadlocks": "no answer", "ignores checks": "both", "refuses all": "no seat that anybody won", "writes another name": "is held by nobody",
	} {
		synctest.Test(t, func(t *testing.T) {
			r, err := Run(t.Context(), &fakeStore{flaw: flaw, seats: map[string]any{}, saved: map[string]any{}}, Config{Fans: 20, Seats: 5, Basket: 3, Rounds: 2})
			if err == nil {
				err = r.Err()
			}
			if want == "" && (err != nil || r.Winners.Count != 2 || r.Resends != 40) || want != "" && (err == nil || !strings.Contains(err.Error(), want)) {
				t.Errorf("a store that %q gives %+v, %v", flaw, r, err)
			}
		})
	}
}
