package auth

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestGuessingIsSlowedAndLoggedButLocksNobodyOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const guessers, duration = 20, time.Minute
		var log strings.Builder
		limiter := NewGuessLimiter(slog.New(slog.NewTextHandler(&log, nil)))
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		var guesses atomic.Int64
		var running sync.WaitGroup
		for i := range guessers {
			running.Go(func() {
				for ctx.Err() == nil {
					limiter.Attempt(ctx, fmt.Sprintf("[2001:db8::%x]:%d", i, 1000+i), func() Role {
						guesses.Add(1)
						return None
					})
				}
			})
		}
		time.Sleep(time.Second)
		logIn := func(remoteAddr string) time.Duration {
			began := time.Now()
			role, err := limiter.Attempt(ctx, remoteAddr, func() Role { return Write })
			if role != Write || err != nil {
				t.Errorf("the right password from %s gives %v, %v", remoteAddr, role, err)
			}
			return time.Since(began)
		}
		if waited := logIn("[2001:db8::1]:5"); waited > (guessers+1)*guessInterval {
			t.Errorf("a client at the guessers' address waited %v", waited)
		}
		delayed := 0
		for i := range 100 {
			if logIn(fmt.Sprintf("10.0.0.%d:5", i)) > 0 {
				delayed++
			}
		}
		if delayed > 10 {
			t.Errorf("%d of 100 clients at other addresses were delayed", delayed)
		}

		running.Wait()
		time.Sleep(3 * guessLogInterval)
		if most := int64(duration/guessInterval) + freeGuesses; guesses.Load() > most {
			t.Errorf("%d guesses were checked, want at most %d", guesses.Load(), most)
		}
		limiter.mu.Lock()
		defer limiter.mu.Unlock()
		var lines, logged int64
		for line := range strings.Lines(log.String()) {
			var count int64
			_, rest, _ := strings.Cut(line, "count=")
			fmt.Sscan(rest, &count)
			lines++
			logged += count
		}
		if logged != guesses.Load() || lines > int64(duration/guessLogInterval)+2 {
			t.Errorf("%d lines report %d of %d guesses", lines, logged, guesses.Load())
		}
	})
}
