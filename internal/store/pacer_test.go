package store

import "testing"

// A commit that ends just before the logs change places must not leave the whole checkpoint unpaced.
func TestWorkRestsAgainOnceTheFullLogIsReplaced(t *testing.T) {
	s := space{unit: 1 << 20}
	p := pacer{space: &s}
	s.logUsed.Store(s.unit)
	if !p.behind() {
		t.Error("work rests while a full log waits for its checkpoint")
	}
	s.logUsed.Store(0)
	if p.behind() {
		t.Error("work does not rest although the log is empty")
	}
}
