package wire

import (
	"github.com/brightgate/tutti/internal/protocol/mux"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// MemberLimits bound a request of a client that has logged in. A node closes the connection that carries a larger one.
var MemberLimits = Limits{Args: mux.MaxArgs, Bytes: table.MaxWriteBytes + 1<<20}

// MaxTransaction bounds the cost of what one connection has queued. An argument costs over 128 bytes more than its length.
const MaxTransaction = 16 << 20
