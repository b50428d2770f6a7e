package sim

import (
	"time"

	"github.com/brightgate/tutti/internal/protocol/kv"
)

// clientLink is the state of the network between a node and the clients that shop. Those must get
// right answers or none. The watches of endure.go have links of their own, and must be served.
type clientLink string

const (
	soundLink    clientLink = ""
	requestsLost clientLink = "clients' requests are lost"
	repliesLost  clientLink = "replies to clients are lost"
	slowLink     clientLink = "clients' links are slow"
	resetLink    clientLink = "clients' connections are reset"
)

var clientLinkFaults = []clientLink{requestsLost, repliesLost, slowLink, resetLink}

// spoilClientLinks gives any number of nodes a bad link, since no quorum depends on them.
func (w *world) spoilClientLinks() {
	odds := pick(w.rand, 0, 0.3, 1)
	for _, n := range w.nodes {
		if w.chance(odds) {
			n.clientLink = pick(w.rand, clientLinkFaults...)
			w.note(n, string(n.clientLink))
		}
	}
}

// carry draws what the link does to one request or reply: whether it is lost, or how late it is.
// lostIf is the state in which all that goes in that direction is lost.
func (w *world) carry(link, lostIf clientLink) (delay time.Duration, lost bool) {
	switch link {
	case lostIf:
		return 0, true
	case resetLink:
		return 0, w.chance(0.4)
	case slowLink:
		return w.upTo(w.leases(pick(w.rand, 0.2, 1, 4))), false
	}
	return 0, false
}

// reply takes a node's answer to its client. A client with a deadline finds out by its own clock
// that it will get none. Any other is counted as waiting until the node has answered, since its
// own timeout is promised nothing.
func (w *world) reply(r *request, outcome kv.Outcome, hasDeadline bool) {
	delay, lost := w.carry(r.link, repliesLost)
	switch {
	case lost && hasDeadline:
	case lost:
		w.finish(r, kv.Unknown)
	case delay == 0:
		w.finish(r, outcome)
	default:
		w.after(delay, func() { w.finish(r, outcome) })
	}
}
