package health

import (
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// hotFleet has node 4 send 20 MB a second.
type hotFleet struct{ soundFleet }

func (hotFleet) BytesFrom(id quorum.NodeID) int { return map[bool]int{true: 875_000}[id == 4] }

// The judge's link lets a burst through, and then serves its neighbours in turn. Their rounds are not in step with its own, so some pings echo nothing.
func TestOnlyAClearlyBetterLinkAccusesALeaderThatSendsMuch(t *testing.T) {
	const burst = 256 << 10
	for _, c := range []struct {
		bytesPerSecond int
		distance       time.Duration
		accused        bool
	}{{20e6, ms, false}, {25e6, ms, false}, {60e6, ms, true}, {1e9, 35 * ms, true}} {
		j, now, ever := NewJudge(350*ms, hotFleet{}), mono.Time(time.Hour), false
		for round := range 200 {
			queued, behind := -burst, map[quorum.NodeID]time.Duration{4: 80 * ms * time.Duration(min(round, 1))}
			j.Trial(now, func(to quorum.NodeID, bytes int) {
				queued += bytes
				behind[to] = time.Duration(max(queued, 0)) * time.Second / time.Duration(c.bytesPerSecond)
				behind[to] = max(behind[to], 4*c.distance) // TCP starts slowly.
			})
			for id := quorum.NodeID(1); id <= 4; id++ {
				at := now.Add(c.distance + behind[id])
				j.ReceiveNote(at, id, Note{Stamp: Stamp{Sent: at, Echo: at.Add(-c.distance)}})
				j.ReceivePing(at, id, Stamp{Sent: at, Echo: now})
				j.ReceivePing(at, id, Stamp{Sent: at})
			}
			now = now.Add(175 * ms)
			j.EndRound(now, 0, 0)
			ever = ever || j.Opinions().Note(4).Accuses
		}
		if ever != c.accused {
			t.Errorf("%+v: accused is %t", c, ever)
		}
	}
}
