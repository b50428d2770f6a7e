package command

import (
	"slices"
	"strings"

	"github.com/brightgate/tutti/internal/protocol/admission"
	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// AddTo notes all that a well-formed call may read and write.
func (c *Call) AddTo(uses *admission.Footprint) {
	switch c.Spec.Keys.more {
	case inRequest:
		if r, err := basket.Parse(c.Args); err == nil {
			uses.AddBasket(r)
		}
	case inCommand:
		if name, inner, err := parseOnce(c.Args); err == nil {
			uses.Add(admission.Sets, name.Key)
			inner.AddTo(uses)
		}
	default:
		ofKey, ofSlot := admission.Reads, admission.ReadsSlot
		if c.Spec.Writes {
			ofKey = admission.Writes
		}
		if c.Spec.Writes && c.Spec.IsScript() {
			ofKey, ofSlot = admission.Sets, admission.WritesSlot
		} else if c.writesWithoutDeleting() {
			ofKey = admission.Sets
		}
		usesSlot := c.Spec.IsScript() || strings.HasPrefix(c.Spec.Name, "pool.")
		for key := range c.Keys() {
			if uses.Add(ofKey, key); usesSlot {
				uses.Add(ofSlot, key)
				usesSlot = false
			}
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
	for i := range t.Calls {
		t.Calls[i].AddTo(uses)
	}
}
