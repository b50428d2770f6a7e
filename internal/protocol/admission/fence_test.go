package admission

import (
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
)

func TestOnlyAWriteThatIsStuckIsPassedBeforeItsPatienceIsUp(t *testing.T) {
	for _, stuck := range []bool{false, true} {
		var writes, reads Footprint
		writes.Add(Writes, []byte("k"))
		reads.Add(Reads, []byte("k"))
		f, now := new(Fence), mono.Time(time.Hour)
		write := f.Enter(Arrival{Uses: writes, Connection: 1, Since: now, Now: now, Stuck: func() bool { return stuck }})
		read := f.Enter(Arrival{Uses: reads, Connection: 2, Since: now, Now: now})
		f.Insist(read, now.Add(Patience/100))
		if passes, launches := read.Stage() == Clear, write.Launch(); passes != stuck || launches == stuck {
			t.Errorf("stuck=%t: the read passes=%t, and the write launches=%t", stuck, passes, launches)
		}
	}
}
