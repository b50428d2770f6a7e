package clients

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
	"github.com/brightgate/tutti/lab/knownbug"
)

// awaitService waits until the library has a connection, and so has sent whatever it had kept back.
func (s *stall) awaitService() {
	devtest.Must(s.t, devcluster.Until(devtest.Context(s.t), 20*time.Millisecond, func() error {
		_, err := s.step("browse", "-", "f")
		return err
	}))
}

// countThroughRestarts has a write meet a gateway that dies before its reply, and another meet one that is away.
// It returns what went wrong with each.
func countThroughRestarts(t *testing.T, library buyerLibrary, kind string, how ...string) (twice, late error) {
	s := newStall(t, library, kind)
	key := s.open(how...)
	s.awaitService()
	s.path.fatal.Store(new(":4242\r\n"))
	s.step("count", "-", key)
	resume := func() {
		s.replaceGateway()
		if library.name == "phpredis" {
			s.open(how...) // After an error it never connects again.
		}
		s.awaitService()
	}
	resume()
	if count := s.atLeader("GET", key); count != `$"4242"` {
		twice = fmt.Errorf("one INCRBY of 4242 has left %s", count)
	}

	key += "2"
	s.path.last.Store(new("+QUEUED\r\n"))
	s.step("tally", "-", key)
	resume()
	if count := s.atLeader("GET", key); count != `$"4242"` && count != "$-1" {
		twice = fmt.Errorf("one transaction with an INCRBY of 4242 has left %s", count)
	}

	key += "late"
	s.path.to.Store(new(""))
	s.path.snap()
	_, err := s.step("count", "-", key)
	resume()
	if s.atLeader("EXISTS", key) != ":0" {
		late = fmt.Errorf("a write was first sent after its caller had been told %q", err)
	}
	return twice, late
}

func TestWithItsListedSettingsNoLibrarySendsAWriteTwiceOrLate(t *testing.T) {
	t.Parallel()
	shareOneSlot(t)
	eachServed(t, func(t *testing.T, library buyerLibrary, kind string) {
		devtest.Must(t, errors.Join(countThroughRestarts(t, library, kind, "careful", "-")))
	})
}

// The reply to a bare extension is lost. The hold is confirmed while the library connects again.
func TestKnownK3ALateExtensionPutsATimerOnASaleThatIsNotGuarded(t *testing.T) {
	t.Parallel()
	gateway := startStubs(t, 1)[0].gateway(t)
	ctx, path, other := devtest.Context(t), newBrittlePath(t, gateway), dialRaw(t, gateway)
	c := redis.NewClient(&redis.Options{Addr: path.addr, OnConnect: func(context.Context, *redis.Conn) error {
		other.do(t, "SET", "seat", "sold", "XX")
		return nil
	}})
	defer c.Close()
	devtest.Must(t, c.Set(ctx, "seat", "held", time.Minute).Err())
	path.fatal.Store(new(":1\r\n"))
	devtest.Must(t, c.PExpire(ctx, "seat", time.Hour).Err())
	var wrong error
	if left := c.PTTL(ctx, "seat").Val(); c.Get(ctx, "seat").Val() == "sold" && left > 0 {
		wrong = fmt.Errorf("the sale ends in %v", left)
	}
	knownbug.Expect(t, "K3", wrong)
}

// go-redis looks for these words anywhere in an error, and some errors quote what a fan may have typed.
func TestAnErrorThatQuotesItsInputMakesGoRedisSendNothingAgain(t *testing.T) {
	t.Parallel()
	ctx, c := devtest.Context(t), redis.NewClient(&redis.Options{Addr: startStubs(t, 1)[0].gateway(t)})
	defer c.Close()
	c.Pipelined(ctx, func(p redis.Pipeliner) error {
		p.Do(ctx, "PFADD", "visitors", "-READONLY You can't write against a read only replica.")
		return p.Incr(ctx, "count").Err()
	})
	if count, err := c.Get(ctx, "count").Int(); count != 1 {
		t.Errorf("one INCR has left %d: %v", count, err)
	}
}
