package main

import (
	"context"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/brightgate/tutti/client"
)

// Mirror is a live copy of the keys that start with a prefix. The seat map, the receipts and the
// consumer of the outbox each keep one, so none polls or scans the cluster.
type Mirror struct {
	Prefix string
	// Keep, if set, chooses the values that are worth copying.
	Keep func(value []byte) bool

	mu        sync.Mutex
	ensembles map[int]map[string]client.Change
	asOf      time.Time
}

// Follow keeps the copy current, and shows it to work at intervals, until ctx ends. The copy has
// every write that was acknowledged before asOf. Slow work does not hold up the watch.
func (m *Mirror) Follow(ctx context.Context, tutti *client.Client, interval time.Duration,
	work func(keys map[string]client.Change, asOf time.Time)) error {
	m.ensembles = map[int]map[string]client.Change{}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return m.watch(ctx, tutti) })
	for sleep(ctx, interval) {
		work(m.copy())
	}
	return group.Wait()
}

func (m *Mirror) watch(ctx context.Context, tutti *client.Client) error {
	for event, err := range tutti.Watch(ctx, m.Prefix) {
		if err != nil {
			return err
		}
		m.apply(event)
	}
	return nil
}

func (m *Mirror) apply(event client.Event) {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch event.Kind {
	case client.Progress:
		m.asOf = event.AsOf
	case client.Snapshot: // which comes again after any gap, and replaces all that was known
		m.ensembles[event.Ensemble] = map[string]client.Change{}
	}
	for _, item := range event.Items {
		unwanted := m.Keep != nil && !m.Keep(item.Value)
		if item.Deleted || unwanted {
			delete(m.ensembles[event.Ensemble], item.Key)
		} else {
			m.ensembles[event.Ensemble][item.Key] = item
		}
	}
}

func (m *Mirror) copy() (map[string]client.Change, time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	all := map[string]client.Change{}
	for _, keys := range m.ensembles {
		maps.Copy(all, keys)
	}
	return all, m.asOf
}

// sleep reports false if ctx ended first.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
