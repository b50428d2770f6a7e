//go:build race

package unscheduled

// The race detector turns atomic operations into calls that need the scheduler, so its builds have plain ones.
// Those keep their order only on x86.

//go:nosplit
//go:norace
//go:noinline
func Load(word *uint32) uint32 { return *word }

//go:nosplit
//go:norace
//go:noinline
func Store(word *uint32, value uint32) { *word = value }
