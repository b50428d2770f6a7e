package client

import "time"

// Calls pile up during an outage. Sent all at once when it ends, they would keep every new call
// waiting until the pile was gone, and with half of the cluster's capacity to spare that takes as long
// as the outage did. So old calls have connections of their own, on which only a few are under way
// at a time. New calls are served as usual, and the backlog gets the capacity that is left.
const (
	// backlogAge is longer than a failover, whose few calls are best sent at once.
	backlogAge = 500 * time.Millisecond
	// backlogWindow is how many overdue calls are under way, shared among the nodes. No node's
	// share is below leastBacklogWindow.
	backlogWindow      = 1024
	leastBacklogWindow = 32
)

// joinsBacklog reports whether a call that is not under way has waited long enough to be overdue.
func (c *Call) joinsBacklog(now instant) bool {
	hasOwnLane := c.kind == kindPoll || c.relay.Bulky || c.relay.BriefScripts || c.relay.SlowScripts
	return now-c.began >= backlogAge && !hasOwnLane
}

// firstToSend returns where in the queue the calls begin that may be sent now. A backlog is served
// from its end, since the calls at its front are about to time out.
func (cn *conn) firstToSend() int {
	if cn.lane != laneBacklog {
		return 0
	}
	window := max(leastBacklogWindow, backlogWindow/int(cn.client.nodeCount.Load()))
	// Waiting for some room keeps the packets full.
	room := window - len(cn.sent)
	if room < window/4 {
		return len(cn.queue)
	}
	return max(0, len(cn.queue)-room)
}

// restAfterReview keeps the queues of a long outage from taking all the sweeper's time. A review looks
// at every call, and some call expires, or some route changes, in every tick. A mere failover makes
// no backlog, and so is not delayed by this.
func (cn *conn) restAfterReview() time.Duration {
	const eachCall, longest = 20 * time.Microsecond, 100 * time.Millisecond
	if cn.client.sweeper.backlog < backlogWindow {
		return 0
	}
	return min(time.Duration(len(cn.queue))*eachCall, longest)
}
