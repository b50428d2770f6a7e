package resp

import "sync"

// replyWriters sends the replies of connections whose requests have finished. One commit can finish those of hundreds, and
// a goroutine for each would have to be made, grow its stack and be scheduled. So a few take them in turn.
type replyWriters struct {
	mu          sync.Mutex
	first, last *task
	// spare is set while a writer has yet to look at the line. A task may block, so that holds whenever any is in line.
	spare bool
}

type task struct {
	do   func()
	next *task
}

// start is like "go e.do()". The task must not be in line already.
func (c *replyWriters) start(e *task) {
	c.mu.Lock()
	if c.first == nil {
		c.first = e
	} else {
		c.last.next = e
	}
	c.last = e
	c.unlock()
}

// unlock also starts a spare writer, if one is needed.
func (c *replyWriters) unlock() {
	needed := c.first != nil && !c.spare
	if c.spare = c.spare || needed; c.first == nil {
		c.last = nil
	}
	c.mu.Unlock()
	if needed {
		go c.run()
	}
}

func (c *replyWriters) run() {
	c.mu.Lock()
	for c.spare = false; c.first != nil; c.mu.Lock() {
		e := c.first
		c.first, e.next = e.next, nil
		c.unlock()
		e.do()
	}
	c.mu.Unlock()
}
