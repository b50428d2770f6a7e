package wire

import "fmt"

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
	// Codes is the number of codes.
	Codes
)

var codeNames = [Codes]string{
	"ERR", "MOVED", "TRYAGAIN", "CLUSTERDOWN", "OOM", "CROSSSLOT", "NOAUTH", "NOPERM",
	"WRONGPASS", "NOPROTO", "EXECABORT", "TIMEOUT", "GOODBYE",
}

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

func (e *Error) String() string { return e.Code.String() + " " + e.Text }
