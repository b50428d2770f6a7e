package core

// Syncs makes one batch for the disk out of those of all the lanes. One goroutine drives it, while the Core and
// its lanes go on. For each batch it calls, in this order:
//
//  1. Snapshot, any number of times.
//  2. Cut, for every lane.
//  3. Stamp.
//  4. Done, once all that these gave it is durable, in that order and in one atomic step.
//  5. Synced, for each lane that had anything.
//
// The lanes need not be cut at one instant, since nothing ties the records of two ensembles together.
type Syncs struct {
	core    *Core
	records recorder
	stamp   uint64 // of the last batch; see Token
}

// Stamp ends a batch. The odometer is read after every cut, so no clock starts again from less than its mark was saved with.
// So is the version in use, which then covers all the records.
func (s *Syncs) Stamp(disk Disk) {
	c, at := s.core, s.core.instant()
	s.records.disk = disk
	s.records.odometer(at.Mileage, c.cfg.waypoint())
	s.records.inUse(c.cfg.Gate.InUse())
	s.stamp++
	s.records.stamp(s.stamp)
	c.cfg.Token.syncing.Store(s.stamp)
	c.cfg.Logbook.syncing.Store(s.stamp)
	c.ledger.syncBegan(at.Now)
}

// Progressed says that the disk has finished one of several syncs that the batch takes. Only a single one can stall.
func (s *Syncs) Progressed() { s.core.ledger.syncProgressed(s.core.cfg.Clock.Now()) }

// Done says that the batch is on disk.
func (s *Syncs) Done() {
	c := s.core
	// A disk without this batch is an old one as soon as the first answer has left.
	c.cfg.Token.synced.Store(s.stamp)
	c.cfg.Logbook.synced.Store(s.stamp)
	c.ledger.syncEnded(c.cfg.Clock.Now())
}
