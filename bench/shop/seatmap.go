package main

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"sync"
	"time"

	"github.com/redis/rueidis"
)

// A seatMap follows a sale's seats through the gateway.
type seatMap struct {
	mu        sync.Mutex
	ensembles map[int]map[string]string
	// asOf is the time in the last progress message, and ages has how old that was as each came.
	asOf time.Time
	ages []time.Duration
}

// follow subscribes again whenever it is cut off, until ctx ends.
func (m *seatMap) follow(ctx context.Context, c rueidis.Client, prefix string) {
	for ok := true; ok; ok = sleep(ctx, 100*time.Millisecond) {
		_ = c.Dedicated(func(d rueidis.DedicatedClient) error {
			return d.Receive(ctx, d.B().Subscribe().Channel("watch:"+prefix).Build(), func(message rueidis.PubSubMessage) { m.take(message.Message) })
		})
	}
}

func (m *seatMap) take(text string) {
	var message struct {
		Type     string
		Ensemble int
		AsOf     int64 `json:"as_of"`
		Items    []struct {
			Key, Value string
			Deleted    bool
		}
	}
	if json.Unmarshal([]byte(text), &message) != nil {
		return // The final comparison will show whatever this has lost.
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	switch {
	case message.Type == "snapshot":
		m.ensembles[message.Ensemble] = map[string]string{}
	case message.AsOf != 0:
		m.asOf = time.UnixMilli(message.AsOf)
		m.ages = append(m.ages, time.Since(m.asOf))
	}
	for _, item := range message.Items {
		if item.Deleted {
			delete(m.ensembles[message.Ensemble], item.Key)
		} else {
			m.ensembles[message.Ensemble][item.Key] = item.Value
		}
	}
}

// current waits until the map has every write so far, and returns its seats.
func (m *seatMap) current(ctx context.Context) (map[string]string, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for asked := time.Now(); sleep(ctx, 50*time.Millisecond); {
		m.mu.Lock()
		if m.asOf.After(asked) {
			defer m.mu.Unlock()
			seats := map[string]string{}
			for _, some := range m.ensembles {
				maps.Copy(seats, some)
			}
			return seats, nil
		}
		m.mu.Unlock()
	}
	return nil, errors.New("the seat map has not caught up")
}

// takeAges returns those since the last call.
func (m *seatMap) takeAges() (ages []time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	ages, m.ages = m.ages, nil
	return ages
}
