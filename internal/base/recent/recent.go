// Package recent shares a costly answer among all who ask for it at about the same time.
package recent

import (
	"sync"
	"time"
)

// Value is one such answer. The zero Value has none yet.
type Value[T any] struct {
	mu     sync.Mutex
	latest T
	until  time.Time
}

// Get returns the latest answer while that lasts, and otherwise calls find, which also says how long its answer lasts.
func (v *Value[T]) Get(find func() (lasts time.Duration, answer T)) T {
	v.mu.Lock()
	defer v.mu.Unlock()
	if !time.Now().Before(v.until) {
		lasts, latest := find()
		v.latest, v.until = latest, time.Now().Add(lasts)
	}
	return v.latest
}
