package fair

import "testing"

func TestARotaStarvesNobody(t *testing.T) {
	const crowd, usual = 1000, 10_000
	for name, c := range map[string]struct {
		id         ClientID
		size, most int
	}{
		"another client":            {bob, 6 * usual, 2},
		"small work of the crowd's": {ann, usual / 100, crowd / 20},
		"large work of the crowd's": {ann, 6 * usual, 7 * crowd},
	} {
		l := NewLedger()
		r, busy := l.NewRota(), l.Open(ann, nil)
		r.free = 0
		for turn := range 3 * crowd {
			// The crowd comes evenly, and then each that has had its turn comes again.
			if turn >= crowd {
				r.passOn()
			}
			r.join(busy.client, usual)
		}
		admitted := r.join(l.Open(c.id, nil).client, c.size)
		for range c.most {
			r.passOn()
			r.join(busy.client, usual)
		}
		select {
		case <-admitted:
		default:
			t.Errorf("%s is still waiting after %d turns", name, c.most)
		}
	}
}
