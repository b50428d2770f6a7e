// A box office: hold a group of seats, or the best that are left, then confirm or release it.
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

// BoxOffice sells the seats of one block, which share a {hash tag}.
type BoxOffice struct {
	tutti *client.Client
	block seating.Block
}

// Hold takes all the seats for an order, whose id must be unique, or returns client.ErrRefused.
func (b BoxOffice) Hold(ctx context.Context, order string, seats ...string) (Hold, error) {
	version, err := b.swap(ctx, items(seats, 0, "hold:"+order), holdFor)
	return Hold{order, seats, version}, err
}

// HoldBest takes the best adjacent seats that are free, or returns seating.ErrSoldOut. After any other
// error, call it again with the same order.
func (b BoxOffice) HoldBest(ctx context.Context, order string, count int) (Hold, error) {
	best, err := b.block.HoldBest(ctx, b.tutti, order, count, holdFor)
	return Hold{order, b.block.Seats(best), best.Version}, err
}

// Confirm makes a hold permanent, or returns client.ErrRefused if it has ended.
func (b BoxOffice) Confirm(ctx context.Context, h Hold) error {
	_, err := b.swap(ctx, items(h.Seats, h.Version, "sold:"+h.Order), 0)
	return err
}

// Release frees the seats, unless the hold has ended. If it fails, the hold still expires.
func (b BoxOffice) Release(ctx context.Context, h Hold) error {
	err := b.block.Release(ctx, b.tutti, h.Version, h.Seats...)
	if errors.Is(err, client.ErrRefused) {
		return nil
	}
	return err
}

func (b BoxOffice) swap(ctx context.Context, seats []client.Item, ttl time.Duration) (client.Version, error) {
	for {
		version, err := b.tutti.CompareAndSet(ctx, ttl, seats...)
		if !errors.Is(err, client.ErrUnknown) {
			return version, err
		}
		// The outcome is unknown but settled, and the write was all or nothing: one read tells.
		now, readErr := b.tutti.Get(ctx, seats[0].Key)
		if readErr != nil {
			return 0, fmt.Errorf("%w; and the read after it: %v", err, readErr)
		}
		if string(now.Value) == string(seats[0].Value) {
			return now.Version, nil
		}
	}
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
