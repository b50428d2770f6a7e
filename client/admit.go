package client

// This file is a connection's use of its window. Its queue is the line.

// Up to fewWrites on a connection are let in though reads are refused, so that a crowd which only looks does not stop a sale.
const fewWrites = 16

// needsPass is false for a call that has been let in once already, by itself or with its request, and for one that waits its turn at the node.
func (c *Call) needsPass() bool { return c.lane().fresh() && c.kind != kindStep }

// refuses reports whether a call must not join the queue.
func (cn *conn) refuses(call *Call, now instant) bool {
	if !call.needsPass() {
		return false
	}
	over := cn.window.refuses(now, len(cn.queue), call.deadline-now, call.keepsPlace)
	refusedAt := &cn.path.readRefusedAt[cn.lane.group()]
	switch at := instant(refusedAt.Load()); {
	case call.write:
		// Reads and writes use the same processors. If each had only its own limit, writes would take them all.
		over = over || at != 0 && now-at < tick && cn.pending() >= fewWrites && !call.keepsPlace
	case over:
		refusedAt.Store(int64(now))
	case at != 0:
		refusedAt.Store(0)
	}
	return over
}

// isHeldBack reports whether the first call in the queue has found the window full.
func (cn *conn) isHeldBack() bool { return len(cn.queue) > 0 && cn.queue[0].queued <= cn.window.heldAt }
