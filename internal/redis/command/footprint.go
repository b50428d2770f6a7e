package command

import (
	"slices"
	"strings"

	"github.com/brightgate/tutti/internal/protocol/admission"
	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// AddTo notes all that a well-formed call may read and write.
func (c *Call) AddTo(uses *admission.Footprint) { c.addTo(uses, nil) }

// addTo is given a key of the slot in which the call runs, or nil. A script can use that slot even if it names no key.
func (c *Call) addTo(uses *admission.Footprint, inSlot []byte) {
	switch c.Spec.Keys.more {
	case inRequest:
		if r, err := basket.Parse(c.Args); err == nil {
			uses.AddBasket(r)
		}
	case inCommand:
		if name, inner, err := parseOnce(c.Args); err == nil {
			uses.Add(admission.Sets, name.Key)
			inner.addTo(uses, name.Key)
		}
	default:
		if c.Spec.Name == "pool.get" && isApproximate(c.Args) {
			uses.Add(admission.Glances, c.Args[1])
			return
		}
		ofKey, ofSlot := admission.Reads, admission.ReadsSlot
		if c.Spec.Writes {
			ofKey = admission.Writes
		}
		if c.Spec.Writes && c.Spec.IsScript() {
			ofKey, ofSlot = admission.Sets, admission.WritesSlot
		} else if c.writesWithoutDeleting() {
			ofKey = admission.Sets
		}
		for key := range c.Keys() {
			uses.Add(ofKey, key)
			inSlot = key
		}
		if inSlot != nil && (c.Spec.IsScript() || strings.HasPrefix(c.Spec.Name, "pool.")) {
			uses.Add(ofSlot, inSlot)
		}
	}
}

// writesWithoutDeleting knows only the common writes. A lifetime that is over already deletes its key.
func (c *Call) writesWithoutDeleting() bool {
	switch c.Spec.Name {
	case "setnx", "setex", "psetex", "getset", "mset", "msetnx", "persist", "setrange", "append", "setbit", "bitfield",
		"incr", "decr", "incrby", "decrby", "incrbyfloat", "cas.set", "pool.set", "pool.take":
		return true
	case "set":
		return !slices.ContainsFunc(c.Args[3:], func(option []byte) bool { return wire.Is(option, "exat") || wire.Is(option, "pxat") })
	case "expire", "pexpire":
		lifetime, _ := wire.ParseInt(c.Args[2])
		return lifetime > 0
	}
	return false
}

// AddTo notes all that the transaction reads and writes.
func (t *Transaction) AddTo(uses *admission.Footprint) {
	var inSlot []byte
	for i := 0; i < len(t.Calls) && inSlot == nil; i++ {
		for inSlot = range t.Calls[i].Keys() {
			break
		}
	}
	for i := range t.Calls {
		t.Calls[i].addTo(uses, inSlot)
	}
}
