package server

import (
	"io"
	"sync"
	"time"
)

// maxQueuedLog is how many bytes of the log may wait for its reader.
const maxQueuedLog = 1 << 20

// LogQueue keeps whatever reads the log from holding up whoever writes it, which may be the holder of the
// node's lock. Each Write is one line. When too many are waiting, new ones are dropped and counted.
type LogQueue struct {
	out io.Writer
	// report is told how many lines were dropped, once the reader has caught up. It may write to the queue.
	report func(dropped int)

	mu      sync.Mutex
	lines   [][]byte
	bytes   int // including the line that is being written
	dropped int
	// emptied is nil while there is nothing to write, and is closed when that is so again.
	emptied chan struct{}
}

// NewLogQueue returns a queue in front of out.
func NewLogQueue(out io.Writer, report func(dropped int)) *LogQueue {
	return &LogQueue{out: out, report: report}
}

// Write never waits, and never fails.
func (q *LogQueue) Write(line []byte) (int, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.bytes >= maxQueuedLog {
		q.dropped++
		return len(line), nil
	}
	q.lines = append(q.lines, append([]byte(nil), line...))
	q.bytes += len(line)
	if q.emptied == nil {
		q.emptied = make(chan struct{})
		go q.drain()
	}
	return len(line), nil
}

func (q *LogQueue) drain() {
	q.mu.Lock()
	defer q.mu.Unlock()
	for len(q.lines) > 0 {
		line := q.lines[0]
		q.lines[0], q.lines = nil, q.lines[1:]
		q.mu.Unlock()
		// A line at a time, since a pipe that several processes share keeps only short writes whole. If the
		// reader has gone, there is nobody to tell.
		_, _ = q.out.Write(line)
		q.mu.Lock()
		q.bytes -= len(line)
		if dropped := q.dropped; dropped > 0 && q.bytes < maxQueuedLog/2 {
			q.dropped = 0
			q.mu.Unlock()
			q.report(dropped)
			q.mu.Lock()
		}
	}
	close(q.emptied)
	q.emptied = nil
}

// Flush returns when every line has been written, or after the given time.
func (q *LogQueue) Flush(patience time.Duration) {
	q.mu.Lock()
	emptied := q.emptied
	q.mu.Unlock()
	if emptied != nil {
		select {
		case <-emptied:
		case <-time.After(patience):
		}
	}
}
