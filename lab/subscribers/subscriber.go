package subscribers

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/base/wait"
)

// subscriber records one stream of events.
type subscriber struct {
	name, prefix string

	mu     sync.Mutex
	events []received
	// keys is what the events add up to, by ensemble.
	keys map[int]map[string]client.Change
	err  error
}

type received struct {
	client.Event
	at time.Time
}

func (l *Load) newSubscriber(name, prefix string) *subscriber {
	s := &subscriber{name: name, prefix: prefix, keys: make(map[int]map[string]client.Change)}
	l.subscribers = append(l.subscribers, s)
	return s
}

func (s *subscriber) watch(ctx context.Context, c *client.Client) {
	for event, err := range c.Watch(ctx, s.prefix) {
		if err == nil {
			s.record(event)
		} else if ctx.Err() == nil {
			s.err = err
		}
	}
}

// subscribe does what a library would: whenever its connection ends, it subscribes again and says nothing.
// It also leaves of its own accord now and then, since the next gateway's copy may be behind this one's.
func (s *subscriber) subscribe(ctx context.Context, gateways []string, first int) {
	for i := first; wait.For(ctx, time.Millisecond); i++ {
		visit, cancel := context.WithTimeout(ctx, 2*time.Second)
		// A gateway that has been killed is one of the faults.
		_ = Subscribe(visit, gateways[i%len(gateways)], s.prefix, s.record)
		cancel()
	}
}

func (s *subscriber) record(event client.Event) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.events = append(s.events, received{event, time.Now()})
	apply(s.keys, event)
}

// apply returns an error if the event cannot follow the earlier ones.
func apply(keys map[int]map[string]client.Change, event client.Event) (err error) {
	if event.Kind == client.Snapshot {
		keys[event.Ensemble] = make(map[string]client.Change)
	}
	known := keys[event.Ensemble]
	if event.Kind == client.Changes && known == nil {
		return fmt.Errorf("got changes before a snapshot")
	}
	for _, item := range event.Items {
		_, present := known[item.Key]
		switch {
		case event.Kind == client.Changes && item.Version != event.Version:
			err = fmt.Errorf("got %s with version %d in write %d", item.Key, item.Version, event.Version)
		case item.Deleted && !present:
			err = fmt.Errorf("was told again that %s is gone", item.Key)
		}
		known[item.Key] = item
		if item.Deleted {
			delete(known, item.Key)
		}
	}
	return err
}

func (s *subscriber) state() map[string]client.Change {
	s.mu.Lock()
	defer s.mu.Unlock()
	all := make(map[string]client.Change)
	for _, keys := range s.keys {
		maps.Copy(all, keys)
	}
	return all
}
