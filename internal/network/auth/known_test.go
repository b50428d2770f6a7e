package auth

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightgate/tutti/lab/knownbug"
)

// A renewal is under way. One node still has the older certificate, and its clock has fallen back by a month.
// It has restarted with only renewed nodes in reach, so it cannot learn the fleet's time.
func TestKnownS18AWrongClockWithinItsCertificateRefusesARenewedNode(t *testing.T) {
	dir := t.TempDir()
	var older, renewed Node
	synctest.Test(t, func(t *testing.T) {
		older = generated(t, dir, year)
		time.Sleep(year / 2)
		renewed = generated(t, dir, year)
		if err := older.accepts(renewed); err != nil {
			t.Fatalf("it is refused by a right clock too: %v", err)
		}
	})
	// Each bubble's clock starts at the same time.
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(year/2 - year/12)
		knownbug.Expect(t, "S18", older.accepts(renewed))
	})
}

// The same, but this node has been renewed first, and its clock is ahead by nine months.
func TestKnownS18AClockThatIsAheadRefusesANodeThatIsNotYetRenewed(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		older := generated(t, dir, year)
		time.Sleep(year / 2)
		renewed := generated(t, dir, year)
		if err := renewed.accepts(older); err != nil {
			t.Fatalf("it is refused by a right clock too: %v", err)
		}
		time.Sleep(year * 3 / 4)
		knownbug.Expect(t, "S18", renewed.accepts(older))
	})
}

// Every clock is right, and nobody has renewed anything. The node has just started, and has yet to learn the fleet's time.
func TestKnownS18ANodeWhoseCertificateHasEndedAcceptsAnotherThatHasEnded(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		replaced := generated(t, dir, year)
		time.Sleep(year / 2)
		ended := generated(t, dir, year)
		time.Sleep(2 * year)
		var wrong error
		if ended.accepts(replaced) == nil {
			wrong = errors.New("a certificate is accepted a year and a half after its end")
		}
		knownbug.Expect(t, "S18", wrong)
	})
}
