package fulldisk

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/table"
)

var (
	firstSize = flag.Uint64("first", 0, "the seed of the first generated sizes")
	sizes     = flag.Uint64("sizes", 1, "how many sizes to generate")
)

// A burst is many clients that overwrite the keys of a full cluster.
type burst struct{ diskMiB, valueBytes, keysPerWrite, writers, tags int }

func generateBurst(seed uint64) burst {
	r := rand.New(rand.NewPCG(seed, 0))
	b := burst{diskMiB: 48 + r.IntN(200), valueBytes: table.MaxValueBytes>>r.IntN(5) - r.IntN(30_000), writers: 2 + r.IntN(40), tags: 1 + r.IntN(12)}
	b.keysPerWrite = 1 + r.IntN(7<<20/b.valueBytes)>>r.IntN(4)
	return b
}

func TestOverwritesOfAnySizeLeaveRoomToDelete(t *testing.T) {
	bursts := []burst{{100, table.MaxValueBytes, 1, 30, 5}, {40, table.MaxValueBytes, 1, 30, 5}}
	for seed := range *sizes {
		bursts = append(bursts, generateBurst(*firstSize+seed))
	}
	for _, b := range bursts {
		t.Run(fmt.Sprintf("%+v", b), func(t *testing.T) { b.run(startSized(t, "tmpfs", b.diskMiB, 0)) })
	}
}

func (b burst) run(c *cluster) {
	ctx, value := c.t.Context(), string(noise(b.valueBytes))
	key := func(i int) string { return fmt.Sprintf("{%d}%d", i%b.tags, i) }
	keys := 0
	for refusals := 0; refusals < 10; c.wantAllRunning() {
		if _, err := c.client.Do(ctx, "SET", key(keys), value); err == nil {
			keys, refusals = keys+1, 0
		} else if isOOM(err) {
			refusals++
			time.Sleep(50 * time.Millisecond)
		}
	}
	var done atomic.Int64
	var running sync.WaitGroup
	end, perTag := time.Now().Add(*overwrite), keys/b.tags
	for writer := range b.writers {
		running.Go(func() {
			for time.Now().Before(end) {
				command := []string{"MSET"}
				for _, i := range rand.Perm(perTag)[:min(b.keysPerWrite, perTag)] {
					command = append(command, key(i*b.tags+writer%b.tags), value)
				}
				if _, err := c.client.Do(ctx, command...); err == nil {
					done.Add(1)
				} else {
					time.Sleep(20 * time.Millisecond)
				}
			}
		})
	}
	running.Wait()
	c.t.Logf("full at %d MiB, and then %d writes were done", keys*b.valueBytes>>20, done.Load())
	for _, command := range []string{"STRLEN", "DEL"} {
		c.each(0, int64(keys)+1, func(i int64) error {
			_, err := c.client.Do(ctx, command, key(int(i)))
			return err
		})
	}
	c.wantRecovery()
}

func TestAnotherProgramTakesEveryInode(t *testing.T) {
	c := startSized(t, "tmpfs", 600, 0)
	const keys = 20
	c.each(0, keys, c.set)
	for _, n := range c.Nodes() {
		must(t, exec.Command("mount", "-o", "remount,nr_inodes=200", n.Data).Run())
		for i := 0; os.WriteFile(filepath.Join(n.Data, fmt.Sprint("intruder", i)), nil, 0o600) == nil; i++ {
		}
	}
	c.each(0, 20<<20/valueBytes, func(i int64) error { return c.set(i % keys) })
	c.keys.Store(keys)
	c.growUntilRefused()
	c.confirm()
	c.readAll()
	c.deleteAll()
	for _, n := range c.Nodes() {
		must(t, exec.Command("mount", "-o", "remount,nr_inodes=2000", n.Data).Run())
	}
	c.wantRecovery()
}
