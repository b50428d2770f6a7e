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

func TestAFanIsToldTheTruthWheneverSheStopsWaiting(t *testing.T) {
	t.Parallel()
	cluster, ctx := devtest.Start(t, devcluster.Config{Nodes: 1, Ensembles: 4, Lease: 2 * time.Second}), devtest.Context(t)
	tutti, err := client.Dial(ctx, client.Options{Addrs: cluster.Address(), Timeout: time.Minute})
	devtest.Must(t, err)
	defer tutti.Close()
	held := map[string]bool{}
	for patience, wins := time.Duration(0), 0; wins < 20; patience += 10*time.Microsecond + patience/16 {
		seats := []string{fmt.Sprint("a", patience), fmt.Sprint("b", patience)}
		impatient, stop := context.WithCancel(ctx)
		time.AfterFunc(patience, stop)
		err := hold(impatient, tutti, "ann", seats...)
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
