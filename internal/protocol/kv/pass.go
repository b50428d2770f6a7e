package kv

import (
	"github.com/brightgate/tutti/internal/protocol/room"
)

// Pass is what a client has shown, which decides whether it may use keys whose history has been broken by a
// restore or a loss. The zero Pass names no cluster, and is for a node's own requests.
type Pass struct {
	// Named is set if the client has given the cluster's name. Generation is then the latest that the name covers.
	Generation uint32
	Named      bool
	// Early lets an operator in while an ensemble is closed, to put back what is missing.
	Early bool
	// Waits lets a request wait for marks, with all that follows it on its Connection. Otherwise it ends as Undecided.
	Waits bool
	// OnlyReads is set if the client may not write.
	OnlyReads bool
	// Place, unless zero, is the same each time that a request comes again after it was Undecided.
	Place uint32
	// Connection and Client tell senders apart. Several may share a Client.
	Connection, Client uint32
	// Standing is that of the Client, which the leader fills in before it lets an op write.
	Standing room.Standing
	// Cramped is filled in likewise. It is set if the User may be refused growth.
	Cramped bool
	// Caller, unless zero, tells apart those for whom a gateway sends.
	Caller uint32
	// User is the name under which the client has logged in, if it has.
	User string
	// Prefixes is nil unless the User is confined to some. The keys that a request names have been checked against them already.
	Prefixes interface{ Cover(key []byte) bool }
}

// Covers reports whether the pass is good for keys whose history began in a generation.
func (p Pass) Covers(generation uint32) bool { return !p.Named || generation <= p.Generation }
