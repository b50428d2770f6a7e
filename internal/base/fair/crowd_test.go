package fair

import "testing"

func TestAHoardPaysAmongThousandsOfSmallHolders(t *testing.T) {
	const limit, small, hoard = 256 << 20, 16 << 10, 64 << 20
	for range 20 {
		l := NewLedger()
		p := l.NewPool(limit, 0)
		borrow := func(size int) *Account {
			a := l.Open(ClientID{}, func(<-chan struct{}) {})
			if !p.Cover(a, new(Loan), size) {
				t.Fatalf("%d bytes were refused beside a hoard", size)
			}
			return a
		}
		hoarder := borrow(hoard)
		for p.Lent() < limit {
			borrow(small)
		}
		if borrow(2 * small); !hoarder.Recalled() {
			t.Fatal("somebody else has paid")
		}
	}
}
