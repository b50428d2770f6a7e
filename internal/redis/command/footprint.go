package command

import (
	"strings"

	"github.com/brightgate/tutti/internal/protocol/admission"
	"github.com/brightgate/tutti/internal/protocol/basket"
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
			ofKey, ofSlot = admission.Writes, admission.WritesSlot
		}
		for key := range c.Keys() {
			if c.Spec.IsScript() {
				uses.Add(ofSlot, key)
				return
			}
			if uses.Add(ofKey, key); strings.HasPrefix(c.Spec.Name, "pool.") {
				uses.Add(admission.ReadsPool, key)
			}
		}
	}
}

// AddTo notes the watched keys.
func (w *Watch) AddTo(uses *admission.Footprint) {
	for _, key := range w.keys {
		uses.Add(admission.Reads, key)
	}
}

// AddTo notes all that the transaction watches, reads and writes.
func (t *Transaction) AddTo(uses *admission.Footprint) {
	for _, w := range t.Watches {
		w.AddTo(uses)
	}
	for i := range t.Calls {
		t.Calls[i].AddTo(uses)
	}
}
