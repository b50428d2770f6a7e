package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
)

// contention is a load of callers who each have a connection, and send one pipeline after another.
type contention struct {
	name           string
	callers, depth int
	write          func(caller int) []any
	read           []any
	// counts is set if the read gives the number of writes that have applied.
	counts bool
}

var contentions = []contention{
	{"own keys", 200, 1, func(caller int) []any { return []any{"INCR", fmt.Sprint("own", caller)} }, []any{"GET", "own0"}, false},
	{"one counter", 500, 1, func(int) []any { return []any{"INCR", "count"} }, []any{"GET", "count"}, true},
	{"one counter, pipelined", 64, 16, func(int) []any { return []any{"INCR", "piped"} }, []any{"GET", "piped"}, true},
	{"one seat", 500, 1, func(caller int) []any { return []any{"CAS.SET", "seat", 0, caller, "PX", 20} }, []any{"CAS.GET", "seat"}, false},
	{"one pool", 200, 1, func(int) []any {
		order := fmt.Sprint(rand.Int64())
		return []any{"CAS.DO", "req:" + order, "IFVER", order, 0, "SET", order, "held", "TAKE", "{floor}", "{floor}" + order, 1, "OF", 1 << 30}
	}, []any{"POOL.GET", "{floor}"}, false},
	{"scripts in one slot", 200, 1, func(caller int) []any {
		return []any{"EVAL", "return redis.call('INCR', KEYS[1])", 1, fmt.Sprint("{limits}", caller)}
	}, []any{"GET", "{limits}other"}, false},
	{"MSETs of two slots", 100, 1, func(caller int) []any { return []any{"MSET", "a", caller, "b", caller} }, []any{"GET", "a"}, false},
	{"MSETs over 1,000 keys", 8, 400, func(caller int) []any {
		return []any{"MSET", fmt.Sprint("even", rand.N(500)), caller, fmt.Sprint("odd", rand.N(500)), caller}
	}, []any{"GET", "even0"}, false},
}

// outcomes counts commands, and has how long each pipeline took.
type outcomes struct {
	mu             sync.Mutex
	served, failed int
	times          []time.Duration
}

func (o *outcomes) send(c *redis.Client, depth int, command func() []any) {
	ctx, began, p := context.Background(), time.Now(), c.Pipeline()
	for range depth {
		p.Do(ctx, command()...)
	}
	replies, _ := p.Exec(ctx)
	o.mu.Lock()
	defer o.mu.Unlock()
	o.times = append(o.times, time.Since(began))
	for _, reply := range replies {
		if err := reply.Err(); err == nil || err == redis.Nil {
			o.served++
		} else {
			o.failed++
		}
	}
}

func (o *outcomes) over(d time.Duration) string {
	slices.Sort(o.times)
	ms := func(percent int) float64 { return o.times[(len(o.times)-1)*percent/100].Seconds() * 1000 }
	return fmt.Sprintf("%6.0f/s, %4d failed, p50 %6.1f p99 %6.1f ms", float64(o.served)/d.Seconds(), o.failed, ms(50), ms(99))
}

// BenchmarkFence prints what becomes of writes that contend at one gateway, and of four readers beside them. Run it with -benchtime 1x.
func BenchmarkFence(b *testing.B) {
	gateway := devtest.Gateway(b, devtest.Start(b, devcluster.Config{Ensembles: 64})).Addr
	for _, load := range contentions {
		c := redis.NewClient(&redis.Options{Addr: gateway, PoolSize: load.callers + 4, MaxRetries: -1, ReadTimeout: time.Minute})
		var writes, reads outcomes
		var running sync.WaitGroup
		began := time.Now()
		for caller := range load.callers + 4 {
			running.Go(func() {
				for time.Since(began) < 3*time.Second {
					if caller < load.callers {
						writes.send(c, load.depth, func() []any { return load.write(caller) })
					} else {
						reads.send(c, 1, func() []any { return load.read })
						time.Sleep(5 * time.Millisecond)
					}
				}
			})
		}
		running.Wait()
		fmt.Printf("%-23s writes %s; reads %s\n", load.name, writes.over(time.Since(began)), reads.over(time.Since(began)))
		if count, err := c.Do(b.Context(), load.read...).Int(); load.counts && (count < writes.served || count > writes.served+writes.failed) {
			b.Errorf("the count is %d, %v, after %d writes", count, err, writes.served)
		}
		c.Close()
	}
}
