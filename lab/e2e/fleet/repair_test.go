package fleet

import (
	"context"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/demo/devcluster"
)

// large is a fleet of five nodes with one ensemble, which holds many keys besides the recorded ones.
type large struct {
	*fleet
	client *client.Client
	keys   int
}

const largeValueBytes = 100

func launchLarge(t testing.TB) *large {
	l := &large{fleet: launch(t, 5, 1), keys: 100_000}
	if *long {
		l.keys = 4_000_000
	}
	var err error
	l.client, err = client.Dial(l.ctx(), client.Options{Addrs: l.Address()})
	l.must(err)
	t.Cleanup(func() { l.client.Close() })
	return l
}

func largeKey(n int) string { return "{large}" + strconv.Itoa(n) }

func largeValue(word string) string { return word + strings.Repeat(".", largeValueBytes-len(word)) }

func (l *large) storedBytes() int { return l.keys * (len(largeKey(l.keys)) + largeValueBytes) }

// fill gives every key a value.
func (l *large) fill(word string) {
	const batch = 500
	value := largeValue(word)
	for first := 0; first < l.keys; first += batch {
		args := []string{"MSET"}
		for n := first; n < first+batch; n++ {
			args = append(args, largeKey(n), value)
		}
		l.until(func() error {
			_, err := l.client.Do(l.ctx(), args...)
			return err
		})
	}
}

// writeFlatOut sets keys in the first quarter as fast as the ensemble takes them, until the
// function that it returns is called. That returns how many were set in a second.
func (l *large) writeFlatOut() (stop func() float64) {
	const writers, batch = 16, 50
	ctx, cancel := context.WithCancel(l.t.Context())
	var running sync.WaitGroup
	var written atomic.Int64
	began, value := time.Now(), largeValue("busy")
	for range writers {
		running.Go(func() {
			for ctx.Err() == nil {
				args := []string{"MSET"}
				for range batch {
					args = append(args, largeKey(rand.IntN(l.keys/4)), value)
				}
				if _, err := l.client.Do(ctx, args...); err == nil {
					written.Add(batch)
				}
			}
		})
	}
	return func() float64 {
		cancel()
		running.Wait()
		return float64(written.Load()) / time.Since(began).Seconds()
	}
}

var repairBytesMetric = regexp.MustCompile(`(?m)^tutti_repair_bytes_total (\S+)$`)

// copied returns how many bytes repairs have brought to a node since it started.
func (l *large) copied(n *node) (bytes float64) {
	l.until(func() error {
		_, body, err := n.Get(l.ctx(), "/metrics")
		match := repairBytesMetric.FindSubmatch(body)
		if match == nil {
			return fmt.Errorf("%s does not say what it has copied: %v", n, err)
		}
		bytes, err = strconv.ParseFloat(string(match[1]), 64)
		return err
	})
	return bytes
}

// awaitRepair is WaitHealthy with time for the largest repair.
func (l *large) awaitRepair() {
	ctx, cancel := context.WithTimeout(l.t.Context(), 4*time.Minute)
	defer cancel()
	l.must(l.WaitHealthy(ctx))
}

// expectFrom stops two other nodes, so that every write needs the given one, and checks the keys.
func (l *large) expectFrom(needed *node, word string) {
	devcluster.Kill(except(l.Live(), needed)[:len(l.Live())-3]...)
	l.write("last", "word")
	for range 100 {
		key := largeKey(l.keys/4 + rand.IntN(l.keys/2))
		l.until(func() error {
			value, err := l.client.Do(l.ctx(), "GET", key)
			if err == nil && fmt.Sprintf("%s", value) != largeValue(word) {
				l.t.Fatalf("%s is %q", key, value)
			}
			return err
		})
	}
	l.must(l.Audit(l.ctx()).Err())
}

func TestALargeEnsembleIsRepairedWhileItTakesWritesFlatOut(t *testing.T) {
	l := launchLarge(t)
	l.fill("old")
	behind := except(l.Nodes(), l.leaderOf("seat"))[0]
	behind.Kill()
	l.fill("new")

	stop := l.writeFlatOut()
	defer stop()
	l.startAll(behind)
	began := time.Now()
	l.awaitRepair()
	took, ratio := time.Since(began), l.copied(behind)/float64(l.storedBytes())
	t.Logf("the repair took %v and copied %.2f times what is stored, during %.0f writes a second", took.Round(time.Millisecond), ratio, stop())
	if ratio > 1.5 {
		t.Error("it copied too much")
	}
	l.expectFrom(behind, "new")
}

func TestALargeRepairOutlastsAPowerCutAndItsLeader(t *testing.T) {
	l := launchLarge(t)
	l.fill("old")
	behind := except(l.Nodes(), l.leaderOf("seat"))[0]
	behind.Kill()
	l.fill("new")
	awaitAThird := func() {
		l.must(devcluster.Until(l.ctx(), 5*time.Millisecond, func() error {
			if copied := l.copied(behind); copied < float64(l.storedBytes()/3) {
				return fmt.Errorf("%s has copied only %.0f bytes", behind, copied)
			}
			return nil
		}))
	}

	l.startAll(behind)
	awaitAThird()
	l.must(l.switchOf(behind).CutPower(1)(l.ctx()))
	behind.Kill()
	l.startAll(behind)
	leader := l.leaderOf("seat")
	leader.Kill()
	l.write("during", "the repair")
	l.startAll(leader)
	l.awaitRepair()
	t.Logf("after the power cut it copied %.2f times what is stored", l.copied(behind)/float64(l.storedBytes()))
	l.expectFrom(behind, "new")
}

// BenchmarkFailoverBesideALaggard measures how long a large ensemble takes no write after its
// leader is killed, when the peer that stands first lacks all of its keys. Run it with -long.
func BenchmarkFailoverBesideALaggard(b *testing.B) {
	l := launchLarge(b)
	for round := 0; b.Loop(); round++ {
		b.StopTimer()
		l.tutti("rebalance", "--wait")
		preferred := l.leaderOf("seat")
		preferred.Kill()
		l.fill(fmt.Sprint("round", round))
		stop := l.writeFlatOut()
		l.startAll(preferred)
		l.until(func() error {
			if l.copied(preferred) == 0 {
				return fmt.Errorf("the repair of %s has not begun", preferred)
			}
			return nil
		})
		time.Sleep(4 * lease) // By now it is fit to lead.
		leader := l.leaderOf("seat")
		b.StartTimer()
		began := time.Now()
		leader.Kill()
		l.until(func() error {
			_, err := l.client.Do(l.ctx(), "SET", "{large}probe", "x")
			return err
		})
		b.StopTimer()
		b.Logf("failover took %v", time.Since(began).Round(time.Millisecond))
		stop()
		l.startAll(leader)
		l.awaitRepair()
		b.StartTimer()
	}
}
