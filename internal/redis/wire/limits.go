package wire

import "github.com/brightgate/tutti/internal/protocol/kv"

// MemberLimits bound a request of a client that has logged in. A node closes the connection that carries a larger one.
var MemberLimits = Limits{Args: 1 << 15, Bytes: kv.MaxWriteBytes + 1<<20}

// WrappedLimits leave room within MemberLimits for what a gateway or the Go client puts before a command. Those must
// send no larger one, since other callers' commands share the connection.
var WrappedLimits = Limits{Args: MemberLimits.Args - 16, Bytes: MemberLimits.Bytes - 1<<10}
