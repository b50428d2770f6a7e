// Recipes puts one lock or rate limiter through its ordinary use. It is a module of its own, so that
// Tutti does not depend on these libraries.
//
//	recipes LIBRARY cluster|plain ADDRESS
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"log"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bsm/redislock"
	"github.com/go-redis/redis_rate/v10"
	"github.com/go-redsync/redsync/v4"
	"github.com/go-redsync/redsync/v4/redis/goredis/v9"
	"github.com/redis/go-redis/v9"
	"github.com/redis/rueidis"
	"github.com/redis/rueidis/rueidislock"
	"github.com/throttled/throttled/v2"
	throttledstore "github.com/throttled/throttled/v2/store/goredisstore.v9"
	"github.com/ulule/limiter/v3"
	limiterstore "github.com/ulule/limiter/v3/drivers/store/redis"
)

var ctx = context.Background()

const (
	short, long = 2 * time.Second, time.Minute
	allowance   = 10
)

func main() {
	library, addr, name := os.Args[1], os.Args[3], rand.Text()
	var client redis.UniversalClient = redis.NewClient(&redis.Options{Addr: addr})
	if os.Args[2] == "cluster" {
		client = redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{addr}})
	}
	switch library {
	case "redsync":
		checkLock(withRedsync(client, name))
	case "redislock":
		checkLock(withRedislock(client, name))
	case "rueidislock":
		checkLock(withRueidislock(addr, os.Args[2] == "plain", name))
	case "redis_rate":
		l := redis_rate.NewLimiter(client)
		allow := func() bool { return must(l.Allow(ctx, name, redis_rate.PerHour(allowance))).Allowed == 1 }
		checkLimiter(allow)
		expect(must(l.Allow(ctx, name, redis_rate.PerHour(allowance))).RetryAfter > time.Minute, "it says when to try again")
		expect(l.Reset(ctx, name) == nil, "it can be reset")
		expect(must(l.AllowAtMost(ctx, name, redis_rate.PerHour(allowance), 3*allowance)).Allowed == allowance, "it grants a part")
	case "limiter":
		l := limiter.New(must(limiterstore.NewStore(client)), limiter.Rate{Period: time.Hour, Limit: allowance})
		checkLimiter(func() bool { return !must(l.Get(ctx, name)).Reached })
		expect(must(l.Peek(ctx, name)).Remaining == 0, "nothing remains")
		expect(must(l.Reset(ctx, name)).Remaining == allowance, "it can be reset")
	case "throttled":
		quota := throttled.RateQuota{MaxRate: throttled.PerHour(1), MaxBurst: allowance - 1}
		l := must(throttled.NewGCRARateLimiterCtx(must(throttledstore.NewCtx(client, "")), quota))
		l.SetMaxCASAttemptsLimit(100)
		checkLimiter(func() bool {
			limited, _, err := l.RateLimitCtx(ctx, name, 1)
			return !must(limited, err)
		})
	default:
		log.Fatal("no such library")
	}
}

func must[T any](result T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return result
}

func expect(ok bool, what string) {
	if !ok {
		log.Fatal("expected: ", what)
	}
}

// held is a lock that has been taken. Extend makes it last for long.
type held struct{ extend, release func() bool }

// tryLock returns nil if the lock is taken.
type tryLock func(ttl time.Duration) *held

func withRedsync(client redis.UniversalClient, name string) tryLock {
	locks := redsync.New(goredis.NewPool(client))
	return func(ttl time.Duration) *held {
		// By default it waits for only a twentieth of the lock's time, which a busy machine may exceed.
		patient := redsync.WithTimeoutFactor(0.5)
		m := locks.NewMutex(name, redsync.WithExpiry(ttl), patient)
		err := m.TryLock()
		var taken *redsync.ErrTaken
		if errors.As(err, &taken) {
			return nil
		}
		must(0, err)
		extended := locks.NewMutex(name, redsync.WithExpiry(long), redsync.WithValue(m.Value()))
		return &held{func() bool { return must(extended.Extend()) }, func() bool { ok, _ := m.Unlock(); return ok }}
	}
}

func withRedislock(client redis.UniversalClient, name string) tryLock {
	return func(ttl time.Duration) *held {
		l, err := redislock.New(client).Obtain(ctx, name, ttl, nil)
		if errors.Is(err, redislock.ErrNotObtained) {
			return nil
		}
		must(0, err)
		extend := func() bool { return l.Refresh(ctx, long, nil) == nil && must(l.TTL(ctx)) > short }
		return &held{extend, func() bool { return l.Release(ctx) == nil }}
	}
}

// withRueidislock needs DisableCache, since Tutti sends no invalidations. The lock extends itself.
func withRueidislock(addr string, plain bool, name string) tryLock {
	locker := must(rueidislock.NewLocker(rueidislock.LockerOption{
		ClientOption: rueidis.ClientOption{InitAddress: []string{addr}, DisableCache: true, ForceSingleClient: plain},
		KeyValidity:  short, TryNextAfter: time.Second,
	}))
	return func(time.Duration) *held {
		holding, release, err := locker.TryWithContext(ctx, name)
		if errors.Is(err, rueidislock.ErrNotLocked) {
			return nil
		}
		must(0, err)
		return &held{release: func() bool {
			defer release()
			return holding.Err() == nil
		}}
	}
}

func checkLock(try tryLock) {
	await := func(ttl time.Duration) *held {
		for {
			if l := try(ttl); l != nil {
				return l
			}
			time.Sleep(5 * time.Millisecond)
		}
	}
	first := try(short)
	expect(first != nil && try(long) == nil, "one takes the lock, and another cannot")
	extendsItself := first.extend == nil
	expect(extendsItself || first.extend(), "it can be extended")
	time.Sleep(short + short/4)
	expect(try(long) == nil, "it outlasts its first time")
	expect(first.release(), "it can be released")

	if !extendsItself {
		forgotten, next := await(short), await(long)
		expect(!forgotten.release() && try(long) == nil && next.release(), "a lock that has ended cannot release the next")
	}

	var holders atomic.Int32
	var racers sync.WaitGroup
	for range 4 {
		racers.Go(func() {
			for range 10 {
				l := await(long)
				expect(holders.Add(1) == 1, "one holder at a time")
				time.Sleep(time.Millisecond)
				holders.Add(-1)
				expect(l.release(), "each holder can release")
			}
		})
	}
	racers.Wait()
}

func checkLimiter(allow func() bool) {
	var allowed atomic.Int32
	var racers sync.WaitGroup
	for range 3 * allowance {
		racers.Go(func() {
			if allow() {
				allowed.Add(1)
			}
		})
	}
	racers.Wait()
	expect(allowed.Load() == allowance, "exactly the allowance gets through")
}
