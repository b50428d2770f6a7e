package main

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
)

func TestMain(m *testing.M) { devtest.Main(m) }

func start(t *testing.T) *client.Client {
	t.Parallel()
	cluster := devtest.Start(t, devcluster.Config{Nodes: 1, Ensembles: 4, Lease: 2 * time.Second})
	tutti, err := client.Dial(devtest.Context(t), client.Options{Addrs: cluster.Address(), Timeout: time.Minute})
	devtest.Must(t, err)
	t.Cleanup(func() { tutti.Close() })
	return tutti
}

func TestAFanIsToldTheTruthWheneverSheStopsWaiting(t *testing.T) {
	tutti, ctx := start(t), devtest.Context(t)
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
	tutti, ctx := start(t), devtest.Context(t)
	for i := range 20 {
		basket := NewBasket(tutti, fmt.Sprint("fan", i), []string{fmt.Sprint("a", i), fmt.Sprint("b", i)}, "", 0)
		devtest.Must(t, basket.Hold(ctx))
		other := make(chan error, 1)
		go func() { other <- basket.Confirm(ctx) }()
		devtest.Must(t, errors.Join(basket.Confirm(ctx), <-other))
	}
}

func TestAFailedReadDoesNotDenyASale(t *testing.T) {
	tutti, ctx := start(t), devtest.Context(t)
	basket := NewBasket(tutti, "ann", []string{"a"}, "", 0)
	devtest.Must(t, errors.Join(basket.Hold(ctx), basket.Confirm(ctx)))
	tutti.Close()
	if err := basket.Confirm(ctx); !errors.Is(err, client.ErrUnknown) || errors.Is(err, client.ErrNotApplied) {
		t.Errorf("the repeat of a confirm that had sold the seats gave %v", err)
	}
}

func TestOnlyALiveHoldCanBeExtendedConfirmedOrReleased(t *testing.T) {
	tutti, ctx := start(t), devtest.Context(t)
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
