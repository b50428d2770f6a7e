package admit

import (
	"net/netip"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/network/auth"
)

// source is whose a connection is. Callers at one address are told apart once they have shown different passwords.
type source struct {
	address netip.Addr
	role    auth.Role
}

// place is one holder's claim on places.
type place[T comparable] struct {
	holder T
	since  time.Time
	number uint64 // puts the places of different sources in order
}

// places is the connections of one kind. The zero value has none.
type places[T comparable] struct {
	bySource map[source][]place[T] // oldest first, and never empty
	count    int
	given    uint64
}

func (p *places[T]) held(s source) int { return len(p.bySource[s]) }

func (p *places[T]) add(s source, holder T) {
	if p.bySource == nil {
		p.bySource = map[source][]place[T]{}
	}
	p.given++
	p.count++
	p.bySource[s] = append(p.bySource[s], place[T]{holder, time.Now(), p.given})
}

// remove reports whether the holder had a place.
func (p *places[T]) remove(s source, holder T) bool {
	own := p.bySource[s]
	switch i := slices.IndexFunc(own, func(at place[T]) bool { return at.holder == holder }); {
	case i < 0:
		return false
	case len(own) == 1:
		delete(p.bySource, s)
	default:
		p.bySource[s] = slices.Delete(own, i, i+1)
	}
	p.count--
	return true
}

// modestAdmin is more connections than a backup or a restore has to one node.
const modestAdmin = 40

// firstToGo returns the oldest place of the source that holds the most, so a machine that floods a port pushes out
// only its own connections. It returns the zero place if there is none.
//
// A modest admin comes after all others, or a crowd with one connection at each address would close those of a backup.
// But admins at many addresses are spared only up to half of the places in all, or they would close everybody else's.
func (p *places[T]) firstToGo() (first place[T]) {
	modest := func(s source, held int) bool { return s.role == auth.Admin && held <= modestAdmin }
	spared := 0
	for s, own := range p.bySource {
		if modest(s, len(own)) {
			spared += len(own)
		}
	}
	most := -p.count
	for s, own := range p.bySource {
		claim := len(own)
		if modest(s, claim) && spared <= max(modestAdmin, p.count/2) {
			claim -= p.count
		}
		if claim > most || claim == most && own[0].number < first.number {
			first, most = own[0], claim
		}
	}
	return first
}
