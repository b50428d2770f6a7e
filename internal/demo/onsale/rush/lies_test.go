package rush

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/client/seating"
)

// liar has one seat, and falsely refuses one request.
type liar struct {
	seat client.Item
	lie  string
}

func (l *liar) answer(to string) error {
	if l.lie != to {
		return nil
	}
	l.lie = ""
	return client.ErrRefused
}

func (l *liar) MGet(context.Context, ...string) ([]client.Item, error) {
	return []client.Item{l.seat}, nil
}

func (l *liar) CompareAndSet(_ context.Context, _ time.Duration, items ...client.Item) (client.Version, error) {
	if err := l.answer("a hold"); err != nil {
		return 0, err
	}
	l.seat = client.Item{Value: items[0].Value, Version: 1}
	return 1, l.answer("a hold that applied")
}

func (l *liar) CompareAndDelete(context.Context, ...client.Item) error {
	l.seat = client.Item{}
	return l.answer("a release that applied")
}

func TestAFalseRefusalIsFound(t *testing.T) {
	for lie, want := range map[string]string{"nothing": "", "a hold": "free seats", "a hold that applied": "has seats", "a release that applied": "release"} {
		store := &liar{lie: lie}
		r := &rush{Config: Config{Buy: ByCAS, Rows: 1, RowSeats: 1, Release: 1}, store: store,
			block: seating.Block{Name: "{b}", Rows: 1, RowSeats: 1}, seats: []string{"seat"}, began: time.Now().Add(-time.Second)}
		visits := []visit{{order: "ann", party: 1}}
		r.visit(t.Context(), &visits[0])
		got := strings.Join(r.report(visits, []client.Item{store.seat}).Wrong, "; ")
		if !strings.Contains(got, want) || (got == "") != (want == "") {
			t.Errorf("a false refusal of %s: got %q, want %q", lie, got, want)
		}
	}
}
