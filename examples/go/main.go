// A basket on the Go client: seats of any rows and standing room, within a limit for each fan.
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
	"slices"
	"strings"
	"time"

	"github.com/brightgate/tutti/client"
)

const (
	holdFor = 10 * time.Minute
	limit   = 6
	// A cancel proves nothing once the request's own reply has ended, so it is believed only for half of keep.
	keep = 2 * time.Minute
)

// Basket is one order. Each step is one write, and returns client.ErrRefused if one of its clauses has failed.
// After client.ErrUnknown the step may have been made. Repeat it until it is answered, and meanwhile void no payment.
type Basket struct {
	tutti  *client.Client
	id     string
	claims []client.Claim
	// keys are the seats and then the basket's own key, since a claim does not show whether it has been bought.
	keys []string
}

// NewBasket describes an order, and holds nothing yet. The floor is a pool, with a {hash tag}.
func NewBasket(tutti *client.Client, fan string, seats []string, floor string, standing int64) Basket {
	id, tickets := rand.Text(), "limit:{"+fan+"}"
	claims := []client.Claim{{Pool: tickets, Key: tickets + ":" + id, Amount: int64(len(seats)) + standing, Max: limit, TTL: holdFor}}
	if standing > 0 {
		claims = append(claims, client.Claim{Pool: floor, Key: floor + ":" + id, Amount: standing, TTL: holdFor})
	}
	return Basket{tutti, id, claims, append(slices.Clone(seats), "basket:{"+fan+"}:"+id)}
}

// Hold takes everything in the basket, or nothing.
func (b Basket) Hold(ctx context.Context) error {
	var step client.Basket
	for _, key := range b.keys {
		step.IfVersion(key, 0).Set(key, b.value("hold"), holdFor)
	}
	for _, claim := range b.claims {
		step.Take(claim)
	}
	return b.reach(ctx, &step, "hold", "sold")
}

// Extend starts the hold's time afresh.
func (b Basket) Extend(ctx context.Context) error {
	var step client.Basket
	for _, key := range b.keys {
		step.IfEqual(key, b.value("hold")).Expire(key, holdFor)
	}
	for _, claim := range b.claims {
		step.Expire(claim.Key, holdFor)
	}
	return b.submit(ctx, &step)
}

// Confirm turns the hold into a sale.
func (b Basket) Confirm(ctx context.Context) error {
	var step client.Basket
	for _, key := range b.keys {
		step.IfEqual(key, b.value("hold")).Set(key, b.value("sold"), 0)
	}
	for _, claim := range b.claims {
		step.Persist(claim.Key)
	}
	return b.reach(ctx, &step, "sold")
}

// Release gives back what is held. It is refused after a sale.
func (b Basket) Release(ctx context.Context) error {
	var step client.Basket
	for _, key := range b.keys {
		step.IfEqual(key, b.value("hold")).Delete(key)
	}
	for _, claim := range b.claims {
		step.Delete(claim.Key)
	}
	return b.submit(ctx, &step)
}

func (b Basket) value(state string) []byte { return []byte(state + ":" + b.id) }

// submit applies a step once. If the caller stops waiting, it still finds out what has become of the request.
func (b Basket) submit(ctx context.Context, step *client.Basket) error {
	// The request's key has the tag of the first seat, which saves writes.
	request, sent := client.Request{Key: "request:" + b.keys[0] + ":" + rand.Text(), Keep: keep}, time.Now()
	_, err := b.tutti.Submit(ctx, request, step)
	if !errors.Is(err, client.ErrUnknown) && !errors.Is(err, client.ErrCancelled) {
		return err
	}
	_, err = b.tutti.CancelBasket(context.WithoutCancel(ctx), request)
	if errors.Is(err, client.ErrRequestCancelled) && time.Since(sent) > keep/2 {
		return client.ErrUnknown
	}
	return err
}

// reach is submit for a step that has succeeded all the same if an earlier call has brought the basket to one of the states.
func (b Basket) reach(ctx context.Context, step *client.Basket, states ...string) error {
	err := b.submit(ctx, step)
	if err == nil {
		return nil
	}
	own, readErr := b.tutti.Get(context.WithoutCancel(ctx), b.keys[len(b.keys)-1])
	if readErr != nil {
		// The read's own outcome, such as ErrNotApplied, must not pass for the step's.
		return fmt.Errorf("%w, so repeat the step: %v", client.ErrUnknown, readErr)
	}
	for _, state := range states {
		if slices.Equal(own.Value, b.value(state)) {
			return nil
		}
	}
	return err
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("give the addresses of some nodes, separated by commas")
	}
	ctx := context.Background()
	tutti, err := client.Dial(ctx, client.Options{Addrs: strings.Split(os.Args[1], ",")})
	check(err)
	defer tutti.Close()
	gig := rand.Text()
	floor := "{" + gig + ":floor}"
	check(tutti.SetPool(ctx, floor, 5))
	basket := func(fan string, rows []int, standing int64) Basket {
		var seats []string
		for _, row := range rows {
			seats = append(seats, fmt.Sprintf("{%s:row%d}:1", gig, row))
		}
		return NewBasket(tutti, gig+":"+fan, seats, floor, standing)
	}

	ann, bob := basket("ann", []int{7, 9}, 3), basket("bob", []int{8}, 4)
	say("Ann holds two rows and three places", ann.Hold(ctx))
	say("Ann goes past her limit", basket("ann", []int{1, 2}, 0).Hold(ctx))
	say("Cy wants one of her seats", basket("cy", []int{6, 7}, 0).Hold(ctx))
	say("Bob wants four places", bob.Hold(ctx))
	say("Ann lets go", ann.Release(ctx))
	say("Bob tries again", bob.Hold(ctx))
	say("Bob gets more time", bob.Extend(ctx))
	say("Bob buys", bob.Confirm(ctx))
	say("Bob clicks on Buy again", bob.Confirm(ctx))
	say("Bob lets go after all", bob.Release(ctx))
	places, err := tutti.GetPool(ctx, floor)
	check(err)
	fmt.Println("Places in all, held and sold:", places.Capacity, places.Held, places.Sold)
}

func say(what string, err error) {
	if errors.Is(err, client.ErrRefused) {
		fmt.Println(what + ": no")
		return
	}
	check(err)
	fmt.Println(what + ": yes")
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
