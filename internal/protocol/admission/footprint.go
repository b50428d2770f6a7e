package admission

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/basket"
)

// Access is what a command does with a key, or with the key's whole slot.
type Access uint8

const (
	Reads Access = iota
	// Glances is an approximate read of a pool, which need not show requests across slots.
	Glances
	// ReadsSlot is for what depends on keys that it does not name: a script, a scan, or the sums of a pool.
	ReadsSlot
	// Sets is a write that cannot end a claim.
	Sets
	// Writes is any other write of a key. Any key of its slot may be a pool, and end with its last claim.
	Writes
	// Takes is a basket's take from a pool. Its reply does not say what is left, so no take shows another to be absent.
	Takes
	// WritesSlot is for a script, which may write any key of its slot.
	WritesSlot
)

// Footprint is all that a command may read and write.
type Footprint []Use

// Use is one access. Keys whose hashes collide only wait for each other.
type Use struct {
	key    uint64
	slot   uint16
	access Access
}

// Add notes an access to a key. A write takes the place of a read that has come shortly before, as a seat's check does.
func (f *Footprint) Add(a Access, key []byte) {
	const shortly = 16
	u := Use{xxh3.Hash(key), uint16(slot.Of(key)), a}
	if a == Sets || a == Writes {
		latest := (*f)[max(len(*f)-shortly, 0):]
		if at := slices.Index(latest, Use{u.key, u.slot, Reads}); at >= 0 {
			latest[at] = u
			return
		}
	}
	*f = append(*f, u)
}

// AddSlots notes a read of the slots from first to last.
func (f *Footprint) AddSlots(first, last int) {
	for s := first; s <= last; s++ {
		*f = append(*f, Use{slot: uint16(s), access: ReadsSlot})
	}
}

// everySlot stands for all slots at once.
const everySlot = slot.Count

// AddEverything notes a write of all keys.
func (f *Footprint) AddEverything() {
	f.AddSlots(0, slot.Count-1)
	*f = append(*f, Use{slot: everySlot, access: Sets})
}

// AddBasket notes all that a request does.
func (f *Footprint) AddBasket(r *basket.Request) {
	if r.Keep > 0 {
		f.Add(Sets, r.Key)
	}
	for i := range r.Clauses {
		switch c := &r.Clauses[i]; {
		case !c.Verb.Writes():
			f.Add(Reads, c.Key)
		case c.Verb == basket.Take:
			f.Add(Takes, c.Pool)
			f.Add(Sets, c.Key)
		case c.Verb == basket.Set || c.Verb == basket.Persist || c.Verb == basket.Increment:
			f.Add(Sets, c.Key)
		case c.Verb == basket.Resize:
			// It takes from a pool that it does not name, or gives back to it.
			f.Add(Sets, c.Key)
			f.Add(WritesSlot, c.Key)
		default:
			f.Add(Writes, c.Key)
		}
	}
}

// Slots returns each of them once.
func (f Footprint) Slots() []int {
	slots := make([]int, len(f))
	for i, u := range f {
		slots[i] = int(u.slot)
	}
	slices.Sort(slots)
	return slices.Compact(slots)
}

// Bytes is about the most memory that the command holds in a Fence.
func (f Footprint) Bytes() int {
	const perUse = 512
	return len(f) * perUse
}

// Slot returns the use's.
func (u Use) Slot() int { return int(u.slot) }

func (u Use) writes() bool { return u.access >= Sets }

// class is a set of the writes of a key, or of a slot.
type class uint8

const (
	noClass class = iota
	writesOfKey
	takesOfKey
	// checksOfKey is the writes that only read the key. A change of it can make them fail.
	checksOfKey
	releasesInSlot
	scriptsInSlot
	promptInSlot
	slowInSlot
)

// allInSlot has every launched write of a slot.
var allInSlot = []class{promptInSlot, slowInSlot}

func (c class) isOfKey() bool { return c <= checksOfKey }

// conflicts says to which classes an access belongs, if its command writes, and which it must follow. It is in that of its key from the start,
// and in those of its slot once it has been launched as Prompt.
var conflicts = [...]struct {
	ofKey           class
	ofSlot, follows []class
}{
	Reads:      {checksOfKey, nil, changesOfKey},
	Glances:    {noClass, nil, []class{writesOfKey, takesOfKey, promptInSlot}},
	ReadsSlot:  {noClass, nil, []class{promptInSlot}},
	Sets:       {writesOfKey, []class{promptInSlot}, usesOfKey},
	Writes:     {writesOfKey, []class{releasesInSlot, promptInSlot}, usesOfKey},
	Takes:      {takesOfKey, []class{promptInSlot}, []class{checksOfKey, writesOfKey, releasesInSlot, scriptsInSlot}},
	WritesSlot: {noClass, []class{scriptsInSlot, promptInSlot}, []class{promptInSlot}},
}

var (
	changesOfKey = []class{writesOfKey, takesOfKey, releasesInSlot, scriptsInSlot}
	usesOfKey    = append([]class{checksOfKey}, changesOfKey...)
)

// name returns a number for a class of the use's key or slot.
func (u Use) name(c class) uint64 {
	name := uint64(u.slot)<<3 | uint64(c)
	if c.isOfKey() {
		name |= u.key << 19
	}
	return name
}
