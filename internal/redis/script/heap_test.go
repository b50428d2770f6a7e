//go:build !race

package script

import (
	"runtime"
	"testing"
)

// The server makes others wait for what Allocated tells, so that must be neither far too little nor more than
// a script can have. The race detector empties Go's pools at random, and so makes some commands allocate much more.
func TestHostileScriptsAllocateAboutWhatIsCounted(t *testing.T) {
	// Go rounds sizes up, and a draft's record of its keys is bounded by their number instead.
	const slack = MaxMemory / 2
	sources := []string{"while true do redis.pcall('incrbyfloat', KEYS[2], '1e-5100') end"}
	for _, c := range readCases(t, "hostile.txt") {
		sources = append(sources, c[0])
	}
	for _, source := range sources {
		var s store
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		s.eval(source)
		runtime.ReadMemStats(&after)
		allocated, counted := int(after.TotalAlloc-before.TotalAlloc), s.last.Allocated()
		if allocated > counted+slack || counted > MaxMemory {
			t.Errorf("%s\nallocated %d bytes, and %d were counted", source, allocated, counted)
		}
	}
}
