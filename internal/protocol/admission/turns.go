package admission

// Turn is a place among one connection's commands of one slot. Its holder has some that follow each other, which it
// sends in runs. It must not move while it is in a Turns.
type Turn[Holder any] struct {
	Slot   int
	Holder Holder
	// behind is the next turn of its slot. Only the last of a slot is in a chain.
	behind, chain *Turn[Holder]
}

// Turns has the turns of one connection. It goes by slots, since that costs least, and a run needs only one commit.
// Its calls must not overlap.
//
// Nearly every command adds a turn and takes it out again, which costs several times as much in a map. A client that
// chooses its slots to collide lengthens only its own chains, to 128 at most.
type Turns[Holder any] struct {
	// The number of chains is a power of two, and no less than slots.
	chains []*Turn[Holder]
	slots  int
	// few is the chains of a connection that pipelines little, or is idle.
	few [16]*Turn[Holder]
}

// Last returns the last turn of a slot, or nil. Only that one may take on further commands.
func (o *Turns[Holder]) Last(slot int) *Turn[Holder] { return *o.find(slot) }

// Join makes a turn the last of its slot, and reports whether it is also the first, and so has come.
func (o *Turns[Holder]) Join(t *Turn[Holder]) (come bool) {
	link := o.find(t.Slot)
	if last := *link; last != nil {
		*link, last.behind = t, t
		t.chain, last.chain = last.chain, nil
		return false
	}
	*link = t
	if o.slots++; o.slots > len(o.chains) {
		o.grow()
	}
	return true
}

// Leave ends a turn that has come, and returns the one that comes now, or nil.
func (o *Turns[Holder]) Leave(t *Turn[Holder]) (next *Turn[Holder]) {
	const keptChains = 256
	if next, t.behind = t.behind, nil; next != nil {
		return next
	}
	*o.find(t.Slot), t.chain = t.chain, nil
	if o.slots--; o.slots == 0 && len(o.chains) > keptChains {
		o.chains = nil
	}
	return nil
}

// Pass gives the place of a turn that has come to a new one of its slot.
func (o *Turns[Holder]) Pass(t, to *Turn[Holder]) {
	if t.behind == nil {
		*o.find(t.Slot) = to
	}
	to.behind, to.chain, t.behind, t.chain = t.behind, t.chain, nil, nil
}

// find returns the link that points at the slot's last turn, or else the nil at the end of its chain.
func (o *Turns[Holder]) find(slot int) **Turn[Holder] {
	if o.chains == nil {
		o.chains = o.few[:]
	}
	link := &o.chains[slot&(len(o.chains)-1)]
	for *link != nil && (*link).Slot != slot {
		link = &(*link).chain
	}
	return link
}

func (o *Turns[Holder]) grow() {
	old := o.chains
	o.chains = make([]*Turn[Holder], 4*len(old))
	for _, t := range old {
		for t != nil {
			next := t.chain
			*o.find(t.Slot), t.chain = t, nil
			t = next
		}
	}
	clear(old)
}
