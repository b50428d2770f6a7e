package fair

import (
	"runtime"
	"sync/atomic"
)

// A collection takes two fifths of the processors. A busy node can then keep up only with larger batches than short rounds allow,
// and its busiest connections would bear the whole shortage.
const collectorsRound = 12 * shortRound

// collecting is for the whole process, as the collector is.
var collecting atomic.Bool

// Collect is runtime.GC, with longer rounds in every Rota meanwhile.
func Collect() {
	collecting.Store(true)
	defer collecting.Store(false)
	runtime.GC()
}
