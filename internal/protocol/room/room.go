// Package room names how much room a node has left, in memory or on disk.
package room

// Level says which writes a node has room for. Each level refuses all that those before it do.
type Level uint8

const (
	// Plenty refuses nothing.
	Plenty Level = iota
	// Full refuses growth. A full node still follows leaders that have enough other followers
	// with room, so that the peers of a cluster that fills evenly all stay in step.
	Full
	// Overfull stops following that growth. The node keeps the room that it needs to delete.
	Overfull
	// Exhausted refuses all but deletes and confirms, because the disk cannot keep up with
	// overwrites. The keys that exist bound the number of both.
	Exhausted
	// None refuses every write.
	None
)
