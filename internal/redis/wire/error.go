package wire

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/brightgate/tutti/internal/protocol/mux"
)

// Code is the first word of an error reply, by which clients decide what to do next.
type Code uint8

// Timeout means that the outcome is unknown. After any other code, the command has had no
// effect and never will.
const (
	Err Code = iota
	Moved
	TryAgain
	ClusterDown
	OutOfMemory
	CrossSlot
	NoAuth
	NoPerm
	WrongPass
	NoProto
	ExecAbort
	Timeout
	// Goodbye is the last reply on a connection, and stands for every request not yet answered.
	Goodbye
	// TooBig is for gateways: the reply would exceed their limit. Its text is the reply's size.
	TooBig
	NoScript
	// NoWatch refuses WATCH.
	NoWatch
	// NotGateway is a node's answer to a Redis client.
	NotGateway
	// PrefixClosed refuses a key that an import or a delete has.
	PrefixClosed
	// Guarded, Cancelled and Lost are answers, which a request may have saved. A script may pass Guarded on.
	// Lost says that this copy of a request did nothing, and that nobody can tell what an earlier one did.
	Guarded
	Cancelled
	Lost
	// Custom is for an error that a script has worded. Its text includes its first word.
	Custom
	// Codes is the number of codes.
	Codes
)

var codeNames = [Codes]string{
	"ERR", "MOVED", "TRYAGAIN", "CLUSTERDOWN", "OOM", "CROSSSLOT", "NOAUTH", "NOPERM",
	"WRONGPASS", "NOPROTO", "EXECABORT", "TIMEOUT", "GOODBYE", "TOOBIG", "NOSCRIPT", "NOWATCH", "NOTGATEWAY", mux.PrefixClosed,
	mux.Guarded, mux.Cancelled, mux.Lost, "CUSTOM",
}

// NotApplied is the word in which TryAgain and ClusterDown are put to a stock client.
const NotApplied = "NOTAPPLIED"

// Refused is the word in which Err is put to a client that may be phpredis, if it could take that for an absent key.
const Refused = "REFUSED"

func (c Code) String() string { return codeNames[c] }

// Error is an error reply.
type Error struct {
	Code Code
	Text string
}

// Errorf returns an error reply.
func Errorf(code Code, format string, args ...any) *Error {
	return &Error{code, fmt.Sprintf(format, args...)}
}

// Refusal returns the error for a reason that a transaction has given. That may begin with Guarded, Cancelled or Lost.
func Refusal(reason string) *Error { return ParseError([]byte("-" + mux.ErrorLine(reason))) }

func (e *Error) String() string {
	if e.Code == Custom {
		return e.Text
	}
	return e.Code.String() + " " + e.Text
}

// ParseError reads a whole error reply. It returns nil for any other reply, and for an error that
// does not start with one of the codes.
func ParseError(reply []byte) *Error {
	line, isError := bytes.CutPrefix(reply, []byte("-"))
	if !isError {
		return nil
	}
	word, text, hasText := bytes.Cut(bytes.TrimSuffix(line, []byte("\r\n")), []byte(" "))
	code := slices.Index(codeNames[:Custom], string(word))
	if code < 0 || !hasText {
		return nil
	}
	return &Error{Code(code), string(text)}
}
