package admin

import (
	"net/netip"
	"testing"
)

func TestReadersAtAnyAddressesKeepNoBackupWithTheAdminPasswordWaiting(t *testing.T) {
	p := pins{cuts: map[uint64]*keptCut{}}
	take := func(host byte, admin bool) bool {
		claim := cutClaim{uint64(len(p.cuts) + 1), netip.AddrFrom4([4]byte{10, 0, 0, host}), admin, 0, 0, 0}
		if !p.hasPlaceFor(claim) {
			return false
		}
		p.cuts[claim.ID] = &keptCut{cutClaim: claim}
		return true
	}
	for take(1, false) {
	}
	if !take(2, false) {
		t.Error("one address keeps out every other")
	}
	for host := range byte(200) {
		take(host, false)
	}
	if len(p.cuts) != mostCuts {
		t.Errorf("readers have %d cuts, and may have %d", len(p.cuts), mostCuts)
	}
	if !take(1, true) {
		t.Error("readers keep out an admin")
	}
}
