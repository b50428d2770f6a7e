package backup

import (
	"sync"
	"time"
)

// quickBatch is well within the time after which a sender takes a leader for frozen, and sends its batch again.
const quickBatch = time.Second

// window keeps the bytes that are on their way to about what the link carries in quickBatch. It starts
// at one batch, doubles with each round of quick batches, and halves with each round of slow ones.
type window struct {
	changed    *sync.Cond
	size, used int
}

func newWindow() *window { return &window{changed: sync.NewCond(new(sync.Mutex)), size: batchBytes} }

// enter waits until any of the window is free, so a batch of any size gets through.
func (w *window) enter(bytes int) {
	w.changed.L.Lock()
	defer w.changed.L.Unlock()
	for w.used >= w.size {
		w.changed.Wait()
	}
	w.used += bytes
}

func (w *window) leave(bytes int, sent time.Time) {
	w.changed.L.Lock()
	defer w.changed.L.Unlock()
	switch {
	case time.Since(sent) > quickBatch:
		w.size = max(w.size-bytes/2, batchBytes)
	case w.used >= w.size/2: // A window that is hardly used says nothing about the link.
		w.size += bytes
	}
	w.used -= bytes
	w.changed.Broadcast()
}
