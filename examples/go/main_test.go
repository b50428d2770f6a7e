package main

import (
	"bytes"
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/client/seating"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
)

func TestMain(m *testing.M) { devtest.Main(m) }

func startCluster(t *testing.T) client.Options {
	t.Parallel()
	cluster := devtest.Start(t, devcluster.Config{Nodes: 1, Ensembles: 4, Lease: 2 * time.Second})
	return client.Options{Addrs: cluster.Address(), Timeout: time.Minute}
}

func openOffice(t *testing.T) BoxOffice { return dialOffice(t, startCluster(t)) }

func dialOffice(t *testing.T, options client.Options) BoxOffice {
	tutti, err := client.Dial(devtest.Context(t), options)
	devtest.Must(t, err)
	t.Cleanup(func() { tutti.Close() })
	return BoxOffice{tutti, seating.Block{Name: "{stalls}", Rows: 1, RowSeats: 2}}
}

// spiedConn calls a function before it sends each read of seats.
type spiedConn struct {
	net.Conn
	beforeRead func()
}

func (c spiedConn) Write(request []byte) (int, error) {
	if bytes.Contains(request, []byte("CAS.GET")) {
		c.beforeRead()
	}
	return c.Conn.Write(request)
}

func spiedOffice(t *testing.T, options client.Options, beforeRead func()) BoxOffice {
	options.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, addr)
		return spiedConn{conn, beforeRead}, err
	}
	return dialOffice(t, options)
}

func TestBothHalvesOfADoubleClickAreToldOfTheSale(t *testing.T) {
	options, ctx := startCluster(t), devtest.Context(t)
	first := dialOffice(t, options)
	hold, err := first.HoldBest(ctx, "ann", 2)
	devtest.Must(t, err)
	devtest.Must(t, first.Extend(ctx, hold, time.Hour))
	var reads atomic.Int32
	second := spiedOffice(t, options, func() {
		if reads.Add(1) == 2 && first.Confirm(ctx, hold) != nil {
			t.Error("the first click has failed")
		}
	})
	devtest.Must(t, second.Confirm(ctx, hold))
}

func TestAFailedReadDoesNotDenyASale(t *testing.T) {
	options, ctx := startCluster(t), devtest.Context(t)
	first := dialOffice(t, options)
	hold, err := first.HoldBest(ctx, "ann", 2)
	devtest.Must(t, err)
	devtest.Must(t, first.Confirm(ctx, hold))
	impatient, giveUp := context.WithCancel(ctx)
	defer giveUp()
	second := spiedOffice(t, options, func() {
		giveUp()
		<-t.Context().Done()
	})
	if err := second.Confirm(impatient, hold); !errors.Is(err, client.ErrUnknown) || errors.Is(err, client.ErrNotApplied) {
		t.Errorf("the repeat of a confirm that had sold the seats gave %v", err)
	}
}

// lab/clients tells these stories to the examples in Python and JavaScript too.
func TestAnExtendedHoldCanBeReleasedAndConfirmed(t *testing.T) {
	office, ctx := openOffice(t), devtest.Context(t)
	lasts := func(h Hold) time.Duration {
		ms, err := office.tutti.Do(ctx, "PTTL", h.Seats[1])
		devtest.Must(t, err)
		return time.Duration(ms.(int64)) * time.Millisecond
	}
	ann, err := office.HoldBest(ctx, "ann", 2)
	devtest.Must(t, err)
	devtest.Must(t, office.Extend(ctx, ann, time.Hour))
	devtest.Must(t, office.Extend(ctx, ann, 2*time.Hour))
	if left := lasts(ann); left <= time.Hour {
		t.Errorf("after its second extension the hold has %v left", left)
	}
	devtest.Must(t, office.Release(ctx, ann))
	bob, err := office.Hold(ctx, "bob", ann.Seats...)
	devtest.Must(t, err)
	devtest.Must(t, office.Extend(ctx, bob, time.Hour))
	if !errors.Is(office.Extend(ctx, ann, time.Hour), client.ErrRefused) || !errors.Is(office.Confirm(ctx, ann), client.ErrRefused) {
		t.Error("a hold that was released has passed for Bob's")
	}
	devtest.Must(t, office.Confirm(ctx, bob))
	devtest.Must(t, office.Confirm(ctx, bob))
	if err := office.Extend(ctx, bob, time.Hour); !errors.Is(err, client.ErrRefused) || lasts(bob) != -time.Millisecond {
		t.Errorf("the extension of a sale gave %v, and left it %v", err, lasts(bob))
	}
}

func TestAReusedOrderBuysOnlyWhatItHolds(t *testing.T) {
	office, ctx := openOffice(t), devtest.Context(t)
	tutti, block := office.tutti, office.block
	one, two := block.Seat(1, 1), block.Seat(1, 2)
	hold := func(order string, seats ...string) Hold {
		h, err := office.Hold(ctx, order, seats...)
		devtest.Must(t, err)
		return h
	}
	// An id can be used again once its order's key has ended.
	reuse := func(order string, seats ...string) Hold {
		key, err := tutti.Get(ctx, block.OrderKey(order))
		devtest.Must(t, err)
		devtest.Must(t, tutti.CompareAndDelete(ctx, key))
		return hold(order, seats...)
	}
	wantRefused := func(what string, err error) {
		if !errors.Is(err, client.ErrRefused) {
			t.Errorf("%s gave %v", what, err)
		}
	}

	pair := hold("ann", one, two)
	devtest.Must(t, office.Release(ctx, pair))
	_, err := office.Hold(ctx, "ann", one, two)
	wantRefused("a copy of a hold that was released", err)
	released := reuse("ann", one)
	devtest.Must(t, office.Release(ctx, released))
	single := reuse("ann", one)
	hold("bob", two)
	_, err = office.Hold(ctx, "ann", one, two)
	wantRefused("a hold of her own seat and another's", err)
	devtest.Must(t, office.Confirm(ctx, single))
	devtest.Must(t, office.Confirm(ctx, single))
	wantRefused("a confirm of a pair that was released", office.Confirm(ctx, pair))
	wantRefused("a confirm of an earlier hold of the same seat", office.Confirm(ctx, released))

	// A hold of some of an order's seats cannot be told from a repeat, but only one of the two may be bought.
	whole := hold("cat", "{stalls}:2:1", "{stalls}:2:2")
	part := hold("cat", "{stalls}:2:1")
	devtest.Must(t, office.Confirm(ctx, whole))
	wantRefused("a confirm of part of a pair that was sold", office.Confirm(ctx, part))
}
