// Package knownbug marks a test as expected to fail. Such a test runs its real check, and names the bug
// that it shows, which the README's known issues describe. Its name begins with TestKnown, so that
//
//	go test -v -tags clients,long -run '^TestKnown' ./...
//
// reports them all. Trouble in setting the test up fails it as usual.
//
// A test whose name begins with TestLimit shows what happens beyond one of the assumptions in docs/guarantees.md.
package knownbug

import "testing"

// Expect takes the result of a check that a bug breaks every time. The test fails once the bug is gone.
func Expect(t testing.TB, bug string, failure error) {
	t.Helper()
	if failure == nil {
		t.Fatalf("%s no longer shows: make this an ordinary test, and take the bug out of the README", bug)
	}
	t.Logf("KNOWN BUG %s FAILED as expected: %v", bug, failure)
}

// Limit is Expect for a check that fails because the test has broken an assumption, or has asked for more than is promised.
func Limit(t testing.TB, failure error) {
	t.Helper()
	if failure == nil {
		t.Fatal("this limit no longer shows: make this an ordinary test, and widen the promise in docs/guarantees.md")
	}
	t.Logf("beyond the limit, as expected: %v", failure)
}
