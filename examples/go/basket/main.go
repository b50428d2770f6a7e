// A basket: hold seats in any rows, and tell the fan yes or no even if she has stopped waiting.
//
//	go run ./examples/go/basket 127.0.0.1:7379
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
)

const (
	holdFor = 10 * time.Minute
	// A cancel proves nothing once the request's own reply has ended, so it is believed only for half of keep.
	keep = 2 * time.Minute
)

// hold takes all the seats for an order, or none. If its error wraps client.ErrUnknown, read the seats to learn which.
func hold(ctx context.Context, tutti *client.Client, order string, seats ...string) error {
	var basket client.Basket
	for _, seat := range seats {
		basket.IfVersion(seat, 0).Set(seat, []byte("hold:"+order), holdFor)
	}
	request, sent := client.Request{Key: "request:" + rand.Text(), Keep: keep}, time.Now()
	_, err := tutti.Submit(ctx, request, &basket)
	if !errors.Is(err, client.ErrUnknown) && !errors.Is(err, client.ErrCancelled) {
		return err
	}
	_, err = tutti.CancelBasket(context.WithoutCancel(ctx), request)
	if errors.Is(err, client.ErrRequestCancelled) && time.Since(sent) > keep/2 {
		return client.ErrUnknown
	}
	return err
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("give the addresses of some nodes, separated by commas")
	}
	ctx := context.Background()
	tutti, err := client.Dial(ctx, client.Options{Addrs: strings.Split(os.Args[1], ",")})
	if err != nil {
		log.Fatal(err)
	}
	defer tutti.Close()
	gig := rand.Text()
	for _, fan := range []string{"Ann", "Bob"} {
		switch err := hold(ctx, tutti, fan, "{"+gig+":row7}:1", "{"+gig+":row9}:1"); {
		case err == nil:
			fmt.Println(fan, "holds two rows: yes")
		case errors.Is(err, client.ErrRefused), errors.Is(err, client.ErrNotApplied):
			fmt.Println(fan, "holds two rows: no")
		default:
			log.Fatal(err)
		}
	}
}
