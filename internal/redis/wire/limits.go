package wire

import (
	"github.com/brightgate/tutti/internal/protocol/table"
)

// MemberLimits bound a request of a client that has logged in. A node closes the connection that carries a larger one.
var MemberLimits = Limits{Args: 1 << 15, Bytes: table.MaxWriteBytes + 1<<20}

// WrappedLimits leave room within MemberLimits for what a gateway or the Go client puts before a command. Those must
// send no larger one, since other callers' commands share the connection.
var WrappedLimits = Limits{Args: MemberLimits.Args - 16, Bytes: MemberLimits.Bytes - 1<<10}

// MaxTransaction bounds the cost of what one connection has queued. An argument costs over 128 bytes more than its length.
const MaxTransaction = 16 << 20

// ScanPlaces is how many cursors each ensemble has. A cursor is an ensemble's number times
// ScanPlaces, plus a place in that ensemble's table, which is the same on every peer.
const ScanPlaces = 1 << table.MaxDepth
