package table

// Apply sets or deletes one key. It copies what it keeps.
func (t *Table) Apply(change Entry) {
	hash := t.hasher.hashOnce(&change)
	if change.isLarge() {
		t.putLarge(&change, hash)
		return
	}
	var room [RecordOverhead + largeBytes]byte
	t.put(change.AppendRecord(room[:0]), hash, false)
}

// put is Apply for a record that is not large. Only ApplyWrite sets reuse.
func (t *Table) put(r record, hash uint64, reuse bool) {
	p, i, found := t.locate(tagOf(hash), r.key())
	var difference Digest
	if r.version() != 0 {
		difference = r.digest(&t.hasher, hash)
	}
	if found {
		difference -= p.digestAt(p.slots[i], &t.hasher, hash)
	}
	t.putAt(p, i, found, r, tagOf(hash), difference, reuse)
}

// locate begins a change. It returns the page of a key, and where its slot is or belongs.
func (t *Table) locate(at tag, key []byte) (p *page, i int, found bool) {
	if t.keys == 0 {
		t.directory.only[0], t.soonest = page{index: newIndex(0, 0), soonest: NoExpiry}, NoExpiry
	}
	if p = t.directory.pageOf(at); p.shared {
		p.unshare()
	}
	i, found = p.find(at, key)
	return p, i, found
}

// putAt is put, given what locate has returned and how much the digest changes.
func (t *Table) putAt(p *page, i int, found bool, r record, at tag, difference Digest, reuse bool) {
	old, s, borrowed := gap, gap, p.borrowed
	if found {
		old = t.vacate(p, i)
	}
	if r.version() != 0 {
		h, expiry := r.head(), r.timer()
		s = t.slotFor(p, at, expiry).movedTo(p.store(r[:h.size()], old, reuse))
		// The tally is an interface, so a record that it is shown could not be on the caller's stack.
		stored := p.record(s)
		t.count(+1, at, stored.key(), stored[h.valueAt():h.end()], expiry, h.kind())
	}
	p.replace(i, old, s)
	t.settle(p, difference, borrowed, reuse)
}

func (t *Table) putLarge(e *Entry, hash uint64) {
	p, i, found := t.locate(tagOf(hash), e.Key)
	old, s, difference := gap, gap, Digest(0)
	if found {
		difference -= p.digestAt(p.slots[i], &t.hasher, hash)
		old = t.vacate(p, i)
	}
	if !e.Deletes() {
		digest := t.hasher.digest(e, hash)
		difference += digest
		t.count(+1, tagOf(hash), e.Key, e.Value, e.Expiry, e.Kind)
		s = t.slotFor(p, tagOf(hash), e.Expiry).movedTo(p.storeLarge(e, digest)) | largeFlag
	}
	p.replace(i, old, s)
	t.settle(p, difference, p.borrowed, false)
}

// vacate lets go of the entry of a slot, and returns that. The index cannot be searched until it has been replaced.
func (t *Table) vacate(p *page, i int) (old slot) {
	old, p.slots[i] = p.slots[i], gap // so that a compaction leaves the old record behind
	if old.isRecord() {
		r := p.record(old)
		h := r.head()
		t.count(-1, old.tag(), r.key(), r[h.valueAt():h.end()], r.timer(), h.kind())
		p.live -= int32(h.size())
	} else {
		e := &p.large[old.place()]
		t.count(-1, old.tag(), e.Key, e.Value, e.Expiry, e.Kind)
		*e, p.firstFree = largeEntry{digest: Digest(p.firstFree)}, old.place()+1
	}
	return old
}

// slotFor returns the slot of an entry that is being stored, without its place.
func (t *Table) slotFor(p *page, at tag, expiry Timer) slot {
	if expiry == 0 {
		return at.slot()
	}
	p.noteDue(at, expiry.Due())
	t.soonest = Earliest(t.soonest, p.soonest)
	return at.slot() | timedFlag
}

// settle ends a change of a page, which may have been borrowed before.
func (t *Table) settle(p *page, difference Digest, borrowed, reuse bool) {
	p.digest += difference
	t.digest += difference
	p.tidy(reuse)
	t.directory.recount(p)
	if borrowed && !p.borrowed {
		t.copied += p.footprint
	}
	if t.keys == 0 {
		t.directory = directory{}
	}
	t.directory.resize(&t.hasher, t.keys, t.bytes)
}

// count adds an entry to the table's sums, or takes it off.
func (t *Table) count(sign int, at tag, key, value []byte, expiry Timer, kind Kind) {
	keyBytes := len(key)
	if t.tally != nil {
		t.tally.Change(uint64(at), key, useOf(sign, key, value, expiry, kind))
	}
	t.keys += sign
	if expiry.IsDuration() {
		t.durations += sign
	} else if expiry != 0 {
		t.dates += sign
	}
	if keyBytes+len(value) > largeBytes {
		t.largeFootprint += sign * (allocated(keyBytes) + allocated(len(value)))
	}
	t.needs += sign * needsOf(keyBytes, len(value))
	t.bytes += sign * (keyBytes + len(value))
	if form := kind.formOf(value); form != RemnantForm && form != FeedForm {
		t.reserved += sign * (expiry.holdAllowance() + reserveIn(kind, value) + shortAllowance(len(value)))
	}
	if kind != Plain {
		t.records.count(sign, keyBytes, value, kind)
		t.undecided.count(sign, Entry{Value: value, Kind: kind})
	}
	if kind == Saved {
		t.countOwner(sign, keyBytes, value)
	}
}
