// Package codectest checks the properties that every format built on codec must have.
package codectest

import (
	"reflect"

	"github.com/brightgate/tutti/internal/base/codec"
)

// T is the part of testing.T, or of a property test's T, that the checks use.
type T interface {
	Helper()
	Fatalf(format string, args ...any)
}

// RoundTrip checks that v decodes to itself, and that its encoding cannot be cut short unnoticed.
func RoundTrip[V any](t T, v V, encode func(V, []byte) []byte, decode func(*codec.Reader) V) {
	t.Helper()
	b := encode(v, nil)
	r := codec.NewReader(b)
	if got := decode(&r); r.Finish() != nil || !reflect.DeepEqual(got, v) {
		t.Fatalf("%+v came back as %+v, with error %v", v, got, r.Err())
	}
	for n := 0; n < len(b); n += 1 + len(b)/256 {
		r := codec.NewReader(b[:n])
		if decode(&r); r.Err() == nil {
			t.Fatalf("%+v decodes from %d of its %d bytes", v, n, len(b))
		}
	}
}

// Decode is the body of a fuzz target: whatever decodes must survive a round trip.
func Decode[V any](t T, b []byte, encode func(V, []byte) []byte, decode func(*codec.Reader) V) (v V, ok bool) {
	t.Helper()
	r := codec.NewReader(b)
	if v = decode(&r); r.Err() != nil {
		return v, false
	}
	RoundTrip(t, v, encode, decode)
	return v, true
}
