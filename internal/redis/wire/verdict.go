package wire

// Verdict is what a reply says of its command, and so whether that may be sent again.
type Verdict uint8

const (
	// Answered is any result, and any error that the command itself gave. Only such a reply can be a saved one.
	Answered Verdict = iota
	// Barred means that this copy of the command had no effect, for a reason that sending it again will not soon cure.
	// It says nothing of an earlier copy.
	Barred
	// Passing means that it had no effect, and may succeed later or at another node.
	Passing
	// Cramped means that it had no effect, and may succeed with more room for its reply.
	Cramped
	// Unknown means that a write has applied or never will.
	Unknown
)

// verdicts is by the first word of an error. Nodes must never let a caller choose one of these, or a write could be applied twice.
var verdicts = map[string]Verdict{
	Moved.String(): Passing, TryAgain.String(): Passing, ClusterDown.String(): Passing, NotApplied: Passing, "LOADING": Passing,

	OutOfMemory.String(): Barred, CrossSlot.String(): Barred, NoAuth.String(): Barred, NoPerm.String(): Barred, WrongPass.String(): Barred,
	NoProto.String(): Barred, ExecAbort.String(): Barred, Goodbye.String(): Barred, NoScript.String(): Barred, NoWatch.String(): Barred,
	NotGateway.String(): Barred, PrefixClosed.String(): Barred,

	TooBig.String():  Cramped,
	Timeout.String(): Unknown,
}

// VerdictOf returns that of an error with the given first word.
func VerdictOf(word string) Verdict { return verdicts[word] }

// Verdict returns that of an error, or Answered if it is nil.
func (e *Error) Verdict() Verdict {
	if e == nil {
		return Answered
	}
	return VerdictOf(e.Code.String())
}

// MayResend reports whether the command had no effect, and may succeed if it is sent again as it is.
func (v Verdict) MayResend(write bool) bool { return v == Passing || v == Unknown && !write }
