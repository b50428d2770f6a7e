package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
)

func TestMain(m *testing.M) { devtest.Main(m) }

func start(t *testing.T) client.Options {
	t.Parallel()
	cluster := devtest.Start(t, devcluster.Config{Nodes: 1, Ensembles: 4, Lease: 2 * time.Second})
	return client.Options{Addrs: cluster.Address(), Timeout: time.Minute}
}

func dial(t *testing.T, options client.Options) *client.Client {
	tutti, err := client.Dial(devtest.Context(t), options)
	devtest.Must(t, err)
	t.Cleanup(func() { tutti.Close() })
	return tutti
}

// spiedConn calls a function before it sends a certain command.
type spiedConn struct {
	net.Conn
	command string
	before  func()
}

func (c spiedConn) Write(request []byte) (int, error) {
	if bytes.Contains(request, []byte(c.command)) {
		c.before()
	}
	return c.Conn.Write(request)
}

func dialSpied(t *testing.T, options client.Options, command string, before func()) *client.Client {
	options.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, addr)
		return spiedConn{conn, command, before}, err
	}
	return dial(t, options)
}

func TestAFanIsToldTheTruthWheneverSheStopsWaiting(t *testing.T) {
	tutti, ctx := dial(t, start(t)), devtest.Context(t)
	held := map[string]bool{}
	for patience, wins := time.Duration(0), 0; wins < 20; patience += 10*time.Microsecond + patience/16 {
		seats := []string{fmt.Sprint("a", patience), fmt.Sprint("b", patience)}
		impatient, stop := context.WithCancel(ctx)
		time.AfterFunc(patience, stop)
		err := NewBasket(tutti, patience.String(), seats, "", 0).Hold(impatient)
		if held[seats[0]], held[seats[1]] = err == nil, err == nil; err == nil {
			wins++
		} else if !errors.Is(err, client.ErrNotApplied) {
			t.Fatalf("after %v she is told %v", patience, err)
		}
	}
	for seat, want := range held {
		item, err := tutti.Get(ctx, seat)
		if devtest.Must(t, err); (item.Version != 0) != want {
			t.Errorf("%s is %q, but she was told that she has it: %t", seat, item.Value, want)
		}
	}
}

func TestBothHalvesOfADoubleClickAreToldOfTheSale(t *testing.T) {
	options, ctx := start(t), devtest.Context(t)
	first := NewBasket(dial(t, options), "ann", []string{"a", "b"}, "", 0)
	devtest.Must(t, first.Hold(ctx))
	// The first click comes when the second has found the seats held, and is about to mark them.
	second, firstResult := first, make(chan error, 1)
	second.tutti = dialSpied(t, options, "tutti.prepare", sync.OnceFunc(func() { firstResult <- first.Confirm(ctx) }))
	devtest.Must(t, second.Confirm(ctx))
	if len(firstResult) == 0 {
		t.Fatal("the first click has not overtaken the second")
	}
	devtest.Must(t, <-firstResult)
}

func TestAFailedReadDoesNotDenyASale(t *testing.T) {
	options, ctx := start(t), devtest.Context(t)
	basket := NewBasket(dial(t, options), "ann", []string{"a"}, "", 0)
	devtest.Must(t, errors.Join(basket.Hold(ctx), basket.Confirm(ctx)))
	var hasRead atomic.Bool
	options.Timeout = 5 * time.Second
	basket.tutti = dialSpied(t, options, "CAS.GET", func() {
		hasRead.Store(true)
		<-t.Context().Done()
	})
	if err := basket.Confirm(ctx); !hasRead.Load() || !errors.Is(err, client.ErrUnknown) || errors.Is(err, client.ErrNotApplied) {
		t.Errorf("the repeat of a confirm that had sold the seats gave %v; it has tried to read: %t", err, hasRead.Load())
	}
}

func TestOnlyALiveHoldCanBeExtendedConfirmedOrReleased(t *testing.T) {
	tutti, ctx := dial(t, start(t)), devtest.Context(t)
	ann, bob := NewBasket(tutti, "ann", []string{"a"}, "", 0), NewBasket(tutti, "bob", []string{"a"}, "", 0)
	devtest.Must(t, errors.Join(ann.Hold(ctx), ann.Extend(ctx), ann.Release(ctx), bob.Hold(ctx)))
	refused := []error{ann.Extend(ctx), ann.Confirm(ctx), ann.Release(ctx)}
	devtest.Must(t, errors.Join(bob.Extend(ctx), bob.Confirm(ctx)))
	for i, err := range append(refused, bob.Extend(ctx), bob.Release(ctx)) {
		if !errors.Is(err, client.ErrRefused) {
			t.Errorf("step %d gave %v", i, err)
		}
	}
	if left, err := tutti.Do(ctx, "PTTL", "a"); left != int64(-1) {
		t.Errorf("the sold seat has %v ms left (%v)", left, err)
	}
}
