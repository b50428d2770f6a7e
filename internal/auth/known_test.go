package auth

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightgate/tutti/internal/knownbug"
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
