package table

// Holdings is what a node stores.
type Holdings struct {
	// Keys, and the Timers on them, are of the Ensembles that it serves. They add up to a cluster's only if those do.
	Keys, Timers, Ensembles int
	// Bytes is the memory that the keys of all its peers take, and Limit what they may, or zero.
	Bytes, Limit int64
}

// Timers returns how many keys have one.
func (t *Table) Timers() int { return int(t.durations + t.dates) }
