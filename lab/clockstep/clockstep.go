// Package clockstep makes the times that a process reads across a suspend, or a step of the system's clock.
package clockstep

import (
	"reflect"
	"testing"
	"time"
)

// By returns a time whose time of day differs by d from that of now, and whose monotonic reading is the same.
// Package time has no way to make one, so this sets a private field, and checks the result.
func By(t testing.TB, now time.Time, d time.Duration) time.Time {
	t.Helper()
	stepped := now.Add(d)
	*(*time.Duration)(reflect.ValueOf(&stepped).Elem().FieldByName("ext").Addr().UnsafePointer()) -= d
	if stepped.Sub(now) != 0 || stepped.Round(0).Sub(now) != d {
		t.Fatalf("%v is not %v after a step of %v", stepped, now, d)
	}
	return stepped
}
