//go:build race

package beacon

// The race detector turns atomic operations into calls that need the scheduler, so its builds have plain ones.
// Those keep their order only on x86.

//go:nosplit
//go:norace
//go:noinline
func load(word *uint32) uint32 { return *word }

//go:nosplit
//go:norace
//go:noinline
func store(word *uint32, value uint32) { *word = value }
