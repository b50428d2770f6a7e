package wire

import (
	"github.com/brightgate/tutti/internal/protocol/table"
)

// MemberLimits bound a request of a client that has logged in. A node closes the connection that carries a larger one.
var MemberLimits = Limits{Args: 1 << 15, Bytes: table.MaxWriteBytes + 1<<20}

// WrappedLimits leave room within MemberLimits for what a gateway or the Go client puts before a command. Those must
// send no larger one, since other callers' commands share the connection.
var WrappedLimits = Limits{Args: MemberLimits.Args - 16, Bytes: MemberLimits.Bytes - 1<<10}

// MaxTransaction bounds the cost of what one connection has watched and queued. An argument costs over 128 bytes more than its length.
const MaxTransaction = 16 << 20

// OnwardLimits take the place of MemberLimits on a connection that has opened as a node's does. A node forwards a whole transaction
// as one request, and these have room for any. A gateway cannot rely on them, since it also sends to nodes of release 0.3.0.
var OnwardLimits = Limits{Args: MaxTransaction / 128, Bytes: MaxTransaction + 1<<10}
