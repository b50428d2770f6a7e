// Package views checks that no node of a local cluster shows a view going backwards.
package views

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/history"
)

// A Log judges the views that nodes show. The zero value is ready for use.
type Log struct{ history.ViewLog }

// Show records one answer of a node.
func (l *Log) Show(node string, v devcluster.Views) {
	shown := make([]history.View, len(v.Ensembles))
	for i, e := range v.Ensembles {
		shown[i] = history.View{Ensemble: e.ID, Version: e.Version, Lists: fmt.Sprint(e.Lists, e.Next)}
	}
	l.Observe(node, shown)
}

// Watch polls every node, those added later too, until stop is called. That returns the
// verdict on all that they showed, and may be called again.
func Watch(c *devcluster.Cluster, pause time.Duration) (stop func() history.Verdict) {
	ctx, cancel := context.WithCancel(context.Background())
	var log Log
	var wg sync.WaitGroup
	repeat := func(f func()) {
		wg.Go(func() {
			for ctx.Err() == nil {
				f()
				select {
				case <-ctx.Done():
				case <-time.After(pause):
				}
			}
		})
	}
	watched := 0
	repeat(func() {
		for _, n := range c.Nodes()[watched:] {
			repeat(func() { n.ShowViews(ctx, log.Show) })
			watched++
		}
	})
	return func() history.Verdict {
		cancel()
		wg.Wait()
		return log.Verdict()
	}
}
