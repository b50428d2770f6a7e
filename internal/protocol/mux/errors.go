package mux

import "strings"

// These begin the errors that are a request's own answer, and that a program may want to tell apart.
const Guarded, Cancelled, Lost = "GUARDED", "CANCELLED", "LOST"

// PrefixClosed begins a node's refusal of a key that an import or a delete has.
const PrefixClosed = "PREFIXCLOSED"

// ErrorLine returns the error for a reason that a transaction has given, which may begin with one of those words.
func ErrorLine(reason string) string {
	if word, _, hasText := strings.Cut(reason, " "); hasText && (word == Guarded || word == Cancelled || word == Lost) {
		return reason
	}
	return "ERR " + reason
}

// IsMismatch reports whether an error is a node's refusal of a greeting that no retry will cure.
func IsMismatch(line string) bool {
	kind, _, _ := strings.Cut(line, ":")
	return kind == "CLUSTERDOWN wrong cluster" || kind == "CLUSTERDOWN wrong release" || kind == "CLUSTERDOWN no name"
}
