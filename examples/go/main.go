// A box office: hold a group of seats, or the best that are left, then extend, confirm or release it.
//
//	go run ./examples/go 127.0.0.1:7379
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/client/seating"
)

const holdFor = 10 * time.Minute

// Hold is a group of seats that one order has, until it confirms, releases or runs out of time.
type Hold struct {
	Order   string
	Seats   []string
	Version client.Version
}

// marked returns a value that can come only from this very hold, since it has the first version and the count in it.
func (h Hold) marked(state string) string {
	return fmt.Sprintf("%s:%s:%d:%d", state, h.Order, h.Version, len(h.Seats))
}

// BoxOffice sells the seats of one block, which share a {hash tag}. After an error that is not a
// refusal, repeat the step.
type BoxOffice struct {
	tutti *client.Client
	block seating.Block
}

// Hold takes all the seats for an order, whose id must be unique, or returns client.ErrRefused.
func (b BoxOffice) Hold(ctx context.Context, order string, seats ...string) (Hold, error) {
	// The order's key outlasts a release, so that repeating this step never takes the seats again. Unlike
	// other clients, this one need not close a refused order: once a call has an outcome, no copy of it applies.
	used := client.Item{Key: b.block.OrderKey(order), Value: []byte("held")}
	version, err := b.swap(ctx, seats, 0, "hold:"+order, holdFor, used)
	if err != nil {
		return Hold{}, err
	}
	return Hold{order, seats, version}, nil
}

// HoldBest takes the best adjacent seats that are free, or returns seating.ErrSoldOut or seating.ErrOrderUsed.
func (b BoxOffice) HoldBest(ctx context.Context, order string, count int) (Hold, error) {
	best, err := b.block.HoldBest(ctx, b.tutti, order, count, holdFor)
	if err != nil {
		return Hold{}, err
	}
	return Hold{order, b.block.Seats(best), best.Version}, nil
}

// Extend makes a hold last for ttl from now, or returns client.ErrRefused if it has ended.
func (b BoxOffice) Extend(ctx context.Context, h Hold, ttl time.Duration) error {
	if ttl <= 0 {
		return errors.New("a hold must be extended by a positive time") // With zero it would never end.
	}
	return b.whileHeld(ctx, h, func(version client.Version) error {
		_, err := b.tutti.CompareAndSet(ctx, ttl, items(h.Seats, version, h.marked("hold"))...)
		return err
	})
}

// Confirm makes a hold permanent, or returns client.ErrRefused if it has ended.
func (b BoxOffice) Confirm(ctx context.Context, h Hold) error {
	sold := h.marked("sold")
	err := b.whileHeld(ctx, h, func(version client.Version) error {
		_, err := b.swap(ctx, h.Seats, version, sold, 0)
		return err
	})
	if errors.Is(err, client.ErrRefused) {
		// Another call may have ended the hold by selling it. A sale lasts, so that is looked for last.
		_, err = b.find(ctx, h.Seats, sold)
	}
	return err
}

// Release frees the seats, unless the hold has ended. If it fails, the hold still expires.
func (b BoxOffice) Release(ctx context.Context, h Hold) error {
	err := b.whileHeld(ctx, h, func(version client.Version) error {
		return b.tutti.CompareAndDelete(ctx, items(h.Seats, version, "")...)
	})
	if errors.Is(err, client.ErrRefused) {
		return nil
	}
	return err
}

// whileHeld tries a write at the hold's version, which each extension changes, until it applies or the hold has ended.
func (b BoxOffice) whileHeld(ctx context.Context, h Hold, write func(client.Version) error) error {
	for version := h.Version; ; {
		err := write(version)
		if !errors.Is(err, client.ErrRefused) {
			return err
		}
		if version, err = b.find(ctx, h.Seats, h.marked("hold")); err != nil {
			return err
		}
	}
}

func (b BoxOffice) swap(ctx context.Context, seats []string, from client.Version, value string, ttl time.Duration, more ...client.Item) (client.Version, error) {
	for {
		version, err := b.tutti.CompareAndSet(ctx, ttl, append(items(seats, from, value), more...)...)
		isRefused := errors.Is(err, client.ErrRefused)
		if !isRefused && !errors.Is(err, client.ErrUnknown) {
			return version, err
		}
		// A write whose outcome is unknown may have applied. So may the first attempt of a step that is
		// being repeated, which is then what refused this one. Either way, one read tells.
		version, err = b.find(ctx, seats, value)
		if isRefused || !errors.Is(err, client.ErrRefused) {
			return version, err
		}
	}
}

// find returns the version of the one write that has given every seat the value, or else client.ErrRefused.
func (b BoxOffice) find(ctx context.Context, seats []string, value string) (client.Version, error) {
	found, err := b.tutti.MGet(ctx, seats...)
	if err != nil {
		// The read's own outcome, such as ErrNotApplied, must not pass for the step's.
		return 0, fmt.Errorf("%w, so repeat the step: %v", client.ErrUnknown, err)
	}
	for _, seat := range found {
		if string(seat.Value) != value || seat.Version != found[0].Version {
			return 0, client.ErrRefused
		}
	}
	return found[0].Version, nil
}

func items(seats []string, version client.Version, value string) (items []client.Item) {
	for _, seat := range seats {
		items = append(items, client.Item{Key: seat, Version: version, Value: []byte(value)})
	}
	return items
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("give the addresses of some nodes, separated by commas")
	}
	ctx := context.Background()
	tutti, err := client.Dial(ctx, client.Options{Addrs: strings.Split(os.Args[1], ",")})
	check(err)
	defer tutti.Close()
	block := seating.Block{Name: "{" + rand.Text() + ":stalls}", Rows: 2, RowSeats: 4}
	office := BoxOffice{tutti, block}
	one, two, three := block.Seat(1, 1), block.Seat(1, 2), block.Seat(1, 3)

	ann, err := office.Hold(ctx, "ann-1", one, two)
	fmt.Println("Ann holds seats 1 and 2:", check(err))
	_, err = office.Hold(ctx, "bob-1", two, three)
	fmt.Println("Bob holds seats 2 and 3:", check(err))
	check(office.Release(ctx, ann))
	bob, err := office.Hold(ctx, "bob-2", two, three)
	fmt.Println("Ann lets go, and Bob tries again:", check(err))
	fmt.Println("Bob gets more time:", check(office.Extend(ctx, bob, holdFor)))
	fmt.Println("Bob buys:", check(office.Confirm(ctx, bob)))
	fmt.Println("Ann buys after all:", check(office.Confirm(ctx, ann)))
	cy, err := office.HoldBest(ctx, "cy-1", 2)
	fmt.Println("Cy holds the best two that are left:", check(err))
	fmt.Println("Cy buys:", check(office.Confirm(ctx, cy)))
	_, err = office.HoldBest(ctx, "di-1", 2)
	fmt.Println("Di finds two together as well:", check(err))
}

func check(err error) string {
	if errors.Is(err, client.ErrRefused) || errors.Is(err, seating.ErrSoldOut) {
		return "no"
	}
	if err != nil {
		log.Fatal(err)
	}
	return "yes"
}
