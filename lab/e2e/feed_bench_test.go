package e2e

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/rueidis"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
)

// BenchmarkFeedCatchUp has groups read and acknowledge a million entries, three to a write, from 4,096 ensembles.
func BenchmarkFeedCatchUp(b *testing.B) {
	const writes, entries, writers = 333_000, 999_000, 500
	// This goes without devtest's watch on the views, which would take more time than the readers.
	ctx := b.Context()
	cluster, err := devcluster.Start(ctx, devcluster.Config{Binary: devtest.Binary(b), Dir: b.TempDir(), Ensembles: 4096})
	devtest.Must(b, err)
	defer cluster.Kill()
	_, err = cluster.Admin(ctx, "feed", "add", "seats", "--prefix", "hall:", "--max-memory", "400MB")
	devtest.Must(b, err)
	c, err := client.Dial(ctx, client.Options{Addrs: cluster.Address(), Timeout: time.Minute})
	devtest.Must(b, err)
	defer c.Close()
	together := func(count int, work func(i int)) {
		var all sync.WaitGroup
		for i := range count {
			all.Go(func() { work(i) })
		}
		all.Wait()
	}
	together(writers, func(first int) {
		for row := first; row < writes; row += writers {
			seat := func(n int) client.Item {
				return client.Item{Key: fmt.Sprintf("hall:{row%d}:%d", row, n), Value: []byte("sold:0123456789abcdef")}
			}
			if _, err := c.CompareAndSet(ctx, 0, seat(1), seat(2), seat(3)); err != nil {
				b.Error(err)
			}
		}
	})
	list, err := cluster.Admin(ctx, "feed", "list")
	devtest.Must(b, err)
	b.Log(list)
	stock, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: []string{devtest.Gateway(b, cluster).Addr}, ForceSingleClient: true})
	devtest.Must(b, err)
	defer stock.Close()
	group := c.Group("seats", "g")
	devtest.Must(b, group.Create(ctx, client.Newest))

	// Each reads until got says that the group has had all.
	readers := map[string]func(name string, batch int, got func(int) bool) error{
		"go": func(name string, batch int, got func(int) bool) error {
			for entries, err := range group.Entries(ctx, client.Consumer{Name: name, Batch: batch}) {
				if err != nil || got(len(entries)) {
					return err
				}
			}
			return nil
		},
		"rueidis": func(name string, batch int, got func(int) bool) error {
			for {
				read, err := stock.Do(ctx, stock.B().Xreadgroup().Group("g", name).Count(int64(batch)).Block(100).Streams().Key(seats).Id(">").Build()).AsXReadSlices()
				var ids []string
				for _, e := range read[seats] {
					ids = append(ids, e.ID)
				}
				if len(ids) > 0 {
					err = stock.Do(ctx, stock.B().Xack().Key(seats).Group("g").Id(ids...).Build()).Error()
				}
				if err = rueidisError(err); err != nil || got(len(ids)) {
					return err
				}
			}
		},
	}
	for _, run := range []struct {
		client           string
		consumers, batch int
	}{{"go", 1, 1000}, {"go", 1, 10_000}, {"rueidis", 1, 1000}, {"rueidis", 1, 10_000}, {"rueidis", 4, 5000}} {
		b.Run(fmt.Sprintf("%s/consumers=%d/batch=%d", run.client, run.consumers, run.batch), func(b *testing.B) {
			for b.Loop() {
				devtest.Must(b, group.Move(ctx, client.Oldest))
				var count atomic.Int64
				together(run.consumers, func(i int) {
					if err := readers[run.client](fmt.Sprint(i), run.batch, func(n int) bool { return count.Add(int64(n)) >= entries }); err != nil {
						b.Error(err)
					}
				})
				if count.Load() != entries {
					b.Fatalf("the group got %d entries", count.Load())
				}
			}
			b.ReportMetric(float64(b.N)*entries/b.Elapsed().Seconds(), "entries/s")
		})
	}
}

func rueidisError(err error) error {
	if rueidis.IsRedisNil(err) {
		return nil
	}
	return err
}
