package table

import (
	"errors"
	"testing"

	"github.com/brightgate/tutti/lab/knownbug"
)

// A release ends four holds in one slot, and writes a timed record in another. The coordinators of release 0.5 join
// the two votes with |. Over its limit of writes, a request is refused unless it winds down or settles.
func TestKnownF182AnOldCoordinatorDoesNotSeeThatAReleaseWindsDown(t *testing.T) {
	timed := func(key string) *Entry {
		return &Entry{Key: []byte(key), Value: []byte("x"), Version: 2, Expiry: Duration(1e6)}
	}
	var holds, record, sum Effects
	for _, key := range []string{"{a}1", "{a}2", "{a}3", "{a}4"} {
		holds.Add(timed(key), &Entry{Key: []byte(key)})
	}
	record.Add(&Entry{Key: []byte("{b}record")}, timed("{b}record"))
	sum.Join(holds.Sum())
	if sum.Join(record.Sum()); !sum.Sum().WindsDown() {
		t.Fatal("the release does not wind down through a coordinator of this release either")
	}
	var failure error
	if joined := holds.Sum() | record.Sum(); !joined.WindsDown() && joined&Settles == 0 {
		failure = errors.New("the release counts as an ordinary write")
	}
	knownbug.Expect(t, "F182", failure)
}
