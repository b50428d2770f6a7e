//go:build !race

package beacon

import "sync/atomic"

// The thread reads and writes what it shares through these. They are single instructions, and keep their order on any processor.

//go:nosplit
func load(word *uint32) uint32 { return atomic.LoadUint32(word) }

//go:nosplit
func store(word *uint32, value uint32) { atomic.StoreUint32(word, value) }
