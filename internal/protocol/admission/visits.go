package admission

import (
	"sync"

	"github.com/brightgate/tutti/internal/base/mono"
)

// visits remembers enough of a slot's commands to tell any connection when another last had one.
type visits struct {
	mu sync.Mutex
	// last is the time of the latest, which was by a connection. other is that of the latest by any other.
	by          uint32
	last, other mono.Time
}

func (v *visits) note(connection uint32, now mono.Time) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if connection != v.by {
		v.by, v.other = connection, v.last
	}
	v.last = max(v.last, now)
}

func (v *visits) byAnother(connection uint32, since mono.Time) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.other > since || connection != v.by && v.last > since
}
