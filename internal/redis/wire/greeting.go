package wire

import "strings"

// A protocol is what gateways and Go clients say to nodes. Each end speaks a range of them, and a connection uses the newest
// that both do. A release that changes a command raises NewestProtocol, and goes on speaking the one before.
const OldestProtocol, NewestProtocol = 1, 1

// IsMismatch reports whether an error, which may be nil, is a node's refusal of a greeting that no retry will cure.
func (e *Error) IsMismatch() bool {
	if e == nil || e.Code != ClusterDown {
		return false
	}
	kind, _, _ := strings.Cut(e.Text, ":")
	return kind == "wrong cluster" || kind == "wrong release" || kind == "no name"
}
