// Package mux is what gateways and Go clients say to a node once they have logged in. Each request is a frame with an id,
// and its reply carries the same id. Replies come in any order, so a request may wait at the node without holding up another.
//
// Requests are independent of each other, except within a chain ([Link]). [Pending] is the sender's record of what it is owed.
package mux

import "github.com/brightgate/tutti/internal/protocol/table"

// A protocol is what gateways and Go clients say to nodes. Each end speaks a range of them, and a connection uses the newest
// that both do. A release that changes a frame or a command raises NewestProtocol, and goes on speaking the one before.
const OldestProtocol, NewestProtocol = 1, 2

// GapProtocol is the first whose replies may have a Gap.
const GapProtocol = 2

// Parts returns for how many a write of some size counts against a Gap.
func Parts(bytes int) int { return 1 + bytes>>10 }

// MaxRequest bounds the body of a request, and MaxReply that of a reply.
const MaxRequest, MaxReply = table.MaxWriteBytes + 1<<20 - 1<<10, 1 << 30

// MaxArgs bounds the arguments of a command.
const MaxArgs = 1 << 15

// ScanPlaces is how many cursors each ensemble has. A cursor is an ensemble's number times
// ScanPlaces, plus a place in that ensemble's table, which is the same on every peer.
const ScanPlaces = 1 << table.MaxDepth
