package sim

import (
	"bytes"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/ensemble"
)

// The bit flips where no frame's checksum covers it, as it would in the memory of either machine.
func TestAWriteThatIsDamagedOnItsWayIsNotApplied(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		a, b, c := cast[0], cast[1], cast[2]
		away := s.drop(all(messages, to(c)))
		onItsWay := s.hold(all(messages, kind(ensemble.Write), to(b)))
		w := s.start(a, set, 0)
		s.await("the write is on its way", func() bool { return len(onItsWay.held) > 0 })
		payload := onItsWay.held[0].payload
		payload[bytes.LastIndex(payload, w.value)] ^= 1
		s.mend(onItsWay)
		s.await("B has helped to commit it", w.done)

		a.crash()
		s.mend(away)
		got, _ := s.successor(a).peer(0).Keys.Get(keyName(0))
		s.require(bytes.Equal(got.Value, w.value), "the next leader has %q, and %q was acknowledged", got.Value, w.value)
	})
}
