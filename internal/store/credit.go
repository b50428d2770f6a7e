package store

import "github.com/brightgate/tutti/internal/protocol/room"

// Only the snapshot frees room, and it must write before it frees anything. So one thing must always hold:
//
//	The unused room is enough for the snapshot to go all the way round.
//
// The snapshot keeps that true, since what it writes comes off what it has yet to write. The caller keeps it true by
// saving no more than its Credit. When that is too little it says so, and the snapshot then goes on until there is enough, or no
// garbage is left. The levels and the pace only make such waits rare. Nothing depends on their being right.

// grain returns the size of the segments that are now being freed and filled.
func (s *space) grain() int64 { return max(s.log.Load().grain, int64(s.segmentBytes(0))) }

// pieceBytes bounds the snapshot of one commit, but for its last slice. All of that must be saved again before any of it is freed.
func (s *space) pieceBytes() int64 { return max(2*s.grain(), s.slack()/16) }

// roundPadding returns what a round in such pieces adds to the data.
func (s *space) roundPadding() int64 { return s.held.Load() / (2 * s.grain()) * blockBytes }

// roundNeeds returns the most by which the log can grow during a round. The snapshot frees its earlier slices piece by
// piece as it copies them. But any change may have added to what comes next, and is freed only later.
func (s *space) roundNeeds() int64 {
	// A slice can go too far by a whole value, and a large one may come at any time.
	const valueBytes, valueGrains = 1<<20 + mostSliceBytes, 5
	log, slice := s.log.Load(), max(s.slice.Load(), min(valueBytes, valueGrains*s.grain()))
	ahead := log.changes() + max(log.hump, s.pieceBytes()+s.slice.Load()+s.grain())
	return min(s.held.Load(), ahead) + slice + s.roundPadding()
}

const (
	// keptGrains is what the snapshot leaves alone, in case another program has taken the room for its round.
	keptGrains = 3
	// marginGrains is for deletes and confirms, and for the small saves that do not ask, such as those of elections.
	marginGrains = 2
)

// credit is half of the spare room, since the snapshot may have to copy whatever is saved.
func (s *space) credit() int64 {
	return (s.unused() - s.roundNeeds() - (keptGrains+marginGrains)*s.grain()) / 2
}

// mostForRepairs returns the size of the data up to which there will be credit for half a backlog, and then for one more step of
// a repair. Drafts are given up only on a cramped node, so it must be that before they find themselves without credit.
func (s *space) mostForRepairs() int64 {
	grain, slice := s.grain(), s.slice.Load()
	garbage, round := 2*(grain+s.roundPadding()), 3*grain+2*slice+s.roundPadding()
	return s.all.Load() - garbage - round - (keptGrains+marginGrains)*grain - backlogUnits*s.unit/2 - 2*slice
}

// removable returns the garbage, less what no round would remove: the segments at the log's ends, and a piece that is partly lapped.
func (s *space) removable() int64 {
	log, held := s.log.Load(), s.held.Load()
	return log.changes() + max(log.snapshot-held-min(log.hump, held), 0) - 2*log.grain
}

func (s *space) canFree() bool { return s.removable() > 2*s.roundPadding() && !s.stuck() }

// pressed reports whether the snapshot must hurry, because the caller is short of credit or soon will be.
func (s *space) pressed() bool {
	return s.credit() < max(s.wanted.Load(), min(backlogUnits*s.unit, s.slack()/8)) && s.canFree()
}

// Credit returns how much may be saved beyond the commits so far. Wanted is the size of the largest save
// that has been put off since the last call. Calls must not overlap.
func (s *Store) Credit(wanted int64) room.Credit {
	space := &s.space
	bytes, grain, final := space.credit(), space.grain(), !space.canFree()
	freeing := bytes + grain/2
	if final {
		// Only deletes can help now. They leave the last of the room to elections.
		freeing = max(freeing, min(grain/2, space.unused()-keptGrains*space.log.Load().grain/2))
	}
	if wanted = max(wanted, space.wanted.Load()); final || bytes >= wanted {
		wanted = 0
	}
	space.wanted.Store(wanted)
	return room.Credit{Bytes: max(bytes, 0), Freeing: max(freeing, 0), Final: final}
}
