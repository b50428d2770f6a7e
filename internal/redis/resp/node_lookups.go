package resp

import (
	"cmp"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/redis/budget"
	"github.com/brightgate/tutti/internal/redis/monitor"
)

// This file is the short path of GET, MGET and CAS.GET on a node. All those of a lookahead are looked up together,
// before any of its requests runs. One that is in any way unusual is left to the ordinary path.

// lookupKeys is the most keys of a request on the short path. It keeps the reply within the allowance.
const lookupKeys = 32

// slotSet may also seem to hold slots that were never added.
type slotSet [16]uint64

func (s *slotSet) add(slot int)      { s[uint(slot)/64%uint(len(s))] |= 1 << (uint(slot) % 64) }
func (s *slotSet) has(slot int) bool { return s[uint(slot)/64%uint(len(s))]>>(uint(slot)%64)&1 != 0 }

// readsPlainly reports whether a read would pass check, and be run at once. Only commands that are not plain change that.
func (l *local) readsPlainly() bool {
	c := l.conn
	return c.greeted && c.role != auth.None && !c.caching && c.multi == nil && c.stream == nil
}

func (s *session) mayName(p *parsed) bool {
	return !s.identity.confined() || s.identity.permitKeys(&p.call) == nil
}

// prepare looks up the plain reads of a lookahead, and prefetches for its other requests.
func (l *local) prepare(a *lookahead) {
	c := l.conn
	backend := c.server.Backend
	cluster := backend.Meta().Cluster
	hasher := table.NewHasher(cluster.Secret)
	// Requests of one slot may have to take effect in order, so no lookup follows one that has yet to run.
	var awaited slotSet
	for _, req := range l.unsent {
		awaited.add(req.Slot)
	}
	plainSoFar := l.readsPlainly()
	for i := range a.requests {
		p := &a.requests[i]
		plainSoFar = plainSoFar && (p.plain() || c.frames != nil)
		if !p.hasKeys() {
			continue
		}
		id := quorum.EnsembleID(slot.Ensemble(p.slot, cluster.Ensembles))
		if plainSoFar && p.listing != 0 && !awaited.has(p.slot) && c.mayName(p) && a.addLookup(p, id) {
			continue
		}
		awaited.add(p.slot)
		if len(a.requests) > 1 {
			a.addHints(p, id, hasher)
		}
	}
	if len(a.lookups) > 0 {
		backend.LookUp(a.lookups, l.tx.Pass, l.arrived)
	}
	backend.Prefetch(a.hints)
}

// addLookup reports whether there was room.
func (a *lookahead) addLookup(p *parsed, id quorum.EnsembleID) bool {
	keys, first := p.call.Args[1:], len(a.sought)
	if len(keys) > min(lookupKeys, cap(a.sought)-first) {
		return false
	}
	a.sought, a.lookups = a.sought[:first+len(keys)], a.lookups[:len(a.lookups)+1]
	p.lookup = &a.lookups[len(a.lookups)-1]
	p.lookup.Ensemble, p.lookup.Keys = id, a.sought[first:]
	for i, key := range keys {
		p.lookup.Keys[i].Key = key
	}
	return true
}

func (a *lookahead) addHints(p *parsed, id quorum.EnsembleID, hasher table.Hasher) {
	first := len(a.hints)
	for key := range p.call.Keys() {
		a.hints = append(a.hints, hasher.Hint(id, key, p.call.Spec.Writes))
		if len(a.hints) == first+table.HintsPerRequest {
			break
		}
	}
	p.hints = a.hints[first:]
}

// answerLookup writes the reply to a request that has been looked up. If it reports false, the request must
// be run after all, and may see later writes. So later lookups of its slot are then not used either.
func (l *local) answerLookup(a *lookahead, p *parsed) bool {
	c, bytes := l.conn, 0
	for i := range p.lookup.Keys {
		bytes += len(p.lookup.Keys[i].Value)
	}
	if !p.lookup.Done || a.outdated.has(p.slot) || bytes+framingPerKey*len(p.lookup.Keys) > min(int(cmp.Or(p.frame.ReplyLimit, budget.FreeReadBytes)), budget.FreeReadBytes) {
		a.outdated.add(p.slot)
		return false
	}
	p.listing.Write(c.out, p.lookup.Keys)
	c.answered[monitor.Read]++
	return true
}

// framingPerKey is more than a listing adds to a value.
const framingPerKey = 48
