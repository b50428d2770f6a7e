package resp

import "github.com/brightgate/tutti/internal/redis/wire"

// byName is an open-addressed table of the handlers. A map would need the name in lower case first, and hash all of it.
// It is never over a quarter full, so most searches end at their first place.
var byName [1 << placeBits]*handler

const placeBits = 10

// homeOf returns where the search for a name, which is not empty, begins. It is the same in any case.
func homeOf[S string | []byte](name S) uint32 {
	const anyCase, oddAndRandom = 0x20202020, 0x9e3779b1
	n := len(name)
	sample := uint32(name[0]) | uint32(name[n/2])<<8 | uint32(name[n-1])<<16 | uint32(n)<<24
	return (sample | anyCase) * oddAndRandom >> (32 - placeBits)
}

// register makes lookup find a handler.
func register(h *handler) {
	at := homeOf(h.Name)
	for byName[at] != nil {
		at = (at + 1) % uint32(len(byName))
	}
	byName[at] = h
}

// lookup returns the handler of a command, or nil.
func lookup(name []byte) *handler {
	if len(name) == 0 {
		return nil
	}
	for at := homeOf(name); ; at = (at + 1) % uint32(len(byName)) {
		if h := byName[at]; h == nil || wire.Is(name, h.Name) {
			return h
		}
	}
}
