package chaos

import (
	"context"
	"errors"
	"sync"

	"github.com/brightgate/tutti/lab/fault"
)

// lagKinds has a Kind for each way in which a machine can limp.
func lagKinds() (kinds []*Kind) {
	for _, lag := range fault.Lags {
		strike := func(b *blow) error { return b.limp(lag) }
		kinds = append(kinds, &Kind{Name: lag.Name, About: lag.About, family: "pressure", strike: strike})
	}
	return kinds
}

func (b *blow) limp(lag fault.Lag) (err error) {
	if lag.Sends != (fault.Link{}) {
		err = b.links(lag.Link(len(b.members())-1), func(from, _ *node) bool { return b.hit(from) })
	}
	if lag.SyncDelay != 0 {
		slow := func(_ *node, s *fault.State, on bool) { s.SyncDelay = when(on, lag.SyncDelay) }
		err = errors.Join(err, b.toggle(b.victims, slow))
	}
	ctx, stop := context.WithCancel(b.ctx)
	var pausing sync.WaitGroup
	for _, n := range b.victims {
		pausing.Go(func() { lag.Stutter(ctx, n.Freeze, n.Thaw) })
	}
	b.onHeal(func() error {
		stop()
		pausing.Wait()
		return nil
	})
	return err
}
