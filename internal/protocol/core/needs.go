package core

import (
	"math"

	"github.com/brightgate/tutti/internal/protocol/room"
	"github.com/brightgate/tutti/internal/protocol/table"
)

type capacity struct{ full, cramped int64 }

var unlimited = capacity{math.MaxInt64 / 4, math.MaxInt64 / 4}

// usage is the room that keys take of the memory, or of the disk.
type usage struct {
	// held is what they take now, and needed what they will once they have gained all that a full cluster allows them.
	held, needed int64
	// drafts is how much of what is needed is for repairs.
	drafts int64
}

func (u *usage) replace(old, now usage) {
	u.held += now.held - old.held
	u.needed += now.needed - old.needed
	u.drafts += now.drafts - old.drafts
}

// with adds a draft, of which some bytes are not shared. Confirms go to the keys or to the draft, never to both.
// The room of the larger one's feeds is reserved already, and so is not needed again.
func (u usage) with(draft usage, unshared, feeds int64) usage {
	held := max(u.held+unshared, draft.held)
	needed := max(held-feeds, u.needed, draft.needed)
	return usage{held, needed, needed - u.needed}
}

// spare returns how much more repairs may take. They leave what is reserved for confirms alone, but
// for a little, so that reservations alone never stop them.
func (u usage) spare(c capacity, little int64) int64 {
	return min(c.cramped-u.held, max(c.cramped-u.needed, little-u.drafts))
}

type needs struct {
	memory, disk usage
	// records is what counts against the budget for saved replies and marks.
	records room.Use
	// feeds is the memory of their entries, which count as held but not as needed.
	feeds int64
}

// recordOverhead is the most that a key takes on disk beyond its name and value.
const recordOverhead = 32

func needsOf(keys *table.Table) (n needs) {
	n.measure(keys)
	return n
}

// measure is needsOf in place. It follows every write, and copying its result would wait for all that write's stores.
func (n *needs) measure(keys *table.Table) {
	memory, disk := int64(keys.Footprint()), int64(keys.Bytes()+keys.Len()*recordOverhead)
	reserved, records := int64(keys.Reserved()), keys.Records()
	// A table keeps spare room in proportion to what it holds.
	n.memory = usage{held: memory, needed: max(int64(keys.Needs())+reserved*3/2-records.Saved+records.Reserved-records.Feeds, 0)}
	n.disk, n.records = usage{held: disk, needed: disk + reserved - records.Feeds}, room.Use{records.Saved - records.Reserved, records.Reserved, records.Marked}
	n.feeds = records.Feeds
}

func (s *step) account(h *hosted) {
	n := &h.needs
	s.needs.replace(n, &needs{})
	if n.measure(&h.Keys); h.Draft != nil {
		// The two share whatever the repair has not changed. The rest is kept twice.
		draft, drafted := needsOf(h.Draft), int64(h.Drafted())
		unshared := min(drafted+int64(max(h.Keys.Copied(), h.Draft.Copied())), draft.memory.held)
		feeds := max(n.feeds, draft.feeds)
		*n = needs{n.memory.with(draft.memory, unshared, feeds), n.disk.with(draft.disk, drafted, feeds), n.records, n.feeds}
	}
	s.needs.replace(&needs{}, n)
	if owners := h.Keys.Owners(); owners != h.owners {
		h.owners.CountIn(nil)
		owners.CountIn(s.owners)
		h.owners = owners
	}
	if s.quotas != nil {
		h.keepTally(s.quotas)
	}
	s.measureRoom()
}

// leastMargin is for writes that were under way when the node became full.
const leastMargin = 16 << 20

func (n *needs) replace(old, now *needs) {
	n.memory.replace(old.memory, now.memory)
	n.disk.replace(old.disk, now.disk)
	n.feeds += now.feeds - old.feeds
	for p := range n.records {
		n.records[p] += now.records[p] - old.records[p]
	}
}

func (n *needs) budget(memory, disk capacity) room.Budget {
	return room.Budget{Used: n.records, Room: min(memory.full, disk.full)}
}

// headroom returns how much the keys may grow before the node is full.
func (n *needs) headroom(memory, disk capacity) int64 {
	return min(memory.full-n.memory.needed, disk.full-n.disk.needed)
}

// measureRoom brings the peers' figures up to date. Unlike the levels, they do not lag.
func (s *step) measureRoom() {
	s.Needed, s.Headroom = s.needs.memory.needed, s.needs.headroom(s.memory, s.disk.capacity)
	s.Budget = s.needs.budget(s.memory, s.disk.capacity)
	if s.Commons != nil {
		s.RepairRoom, s.OnlyDraftsOverfill = s.repairRoom(), s.onlyDraftsOverfill()
	}
}

func (s *step) repairRoom() int64 {
	// A byte that a repair copies may take two of memory.
	return min(s.needs.memory.spare(s.memory, s.margin)/2, s.needs.disk.spare(s.disk.capacity, s.margin/2))
}

// room returns the level of the disk, or that of the keys against the memory limit if it is worse. An overfull node
// stops following growth, which would keep its repairs from ending. So drafts make it that only once they are beyond their own room.
func (s *step) room() room.Level {
	if s.onlyDraftsOverfill() && s.repairRoom() >= 0 {
		return room.Full
	}
	return s.roomWithDrafts()
}

func (s *step) roomWithDrafts() room.Level {
	switch needed := s.needs.memory.needed; {
	case needed < s.memory.full:
		return s.disk.room
	case needed < s.memoryBrim():
		return max(s.disk.room, room.Full)
	}
	return max(s.disk.room, room.Overfull)
}

// memoryBrim returns how many bytes of keys make the memory overfull.
func (s *step) memoryBrim() int64 { return brimOf(s.memory.full) }

func brimOf(memoryLimit int64) int64 { return memoryLimit + max(memoryLimit/8, leastMargin) }

// Overfills reports whether keys that need so much memory would have even their confirms refused.
func Overfills(needed, memoryLimit int64) bool { return needed >= brimOf(memoryLimit) }

func (s *step) onlyDraftsOverfill() bool {
	memory := s.needs.memory
	return s.roomWithDrafts() == room.Overfull && memory.needed-memory.drafts < s.memoryBrim() &&
		(s.disk.room < room.Overfull || s.needs.disk.needed-s.needs.disk.drafts <= s.disk.brim)
}
