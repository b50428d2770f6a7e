package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"github.com/brightgate/tutti/client"
)

func dial(ctx context.Context) *client.Client {
	c, err := client.Dial(ctx, client.Options{Addrs: []string{"127.0.0.1:7379"}})
	if err != nil {
		log.Fatal(err)
	}
	return c
}

func ExampleClient_Once() {
	ctx := context.Background()
	c := dial(ctx)
	defer c.Close()

	// However often this is sent within two minutes, it counts once.
	fmt.Println(c.Once(ctx, client.Request{Key: "{sold}:order1"}, "INCRBY", "{sold}", "2"))
}

func ExampleClient_Submit() {
	ctx := context.Background()
	c := dial(ctx)
	defer c.Close()

	var hold, confirm client.Basket
	for _, seat := range []string{"{row7}:a", "{row9}:c"} {
		hold.IfVersion(seat, 0).Set(seat, []byte("hold:order1"), 10*time.Minute)
		confirm.IfEqual(seat, []byte("hold:order1")).Set(seat, []byte("sold:order1"), 0)
	}
	hold.Take(client.Claim{Pool: "{ann}:limit", Key: "{ann}:order1", Amount: 2, Of: 6, TTL: 10 * time.Minute})
	confirm.Persist("{ann}:order1")

	_, err := c.Submit(ctx, client.Request{Key: "order1:hold"}, &hold)
	if err == nil {
		_, err = c.Submit(ctx, client.Request{Key: "order1:confirm"}, &confirm)
	}
	if clause, refused := errors.AsType[client.FailedClause](err); refused {
		fmt.Println("nothing has changed:", clause)
	} else if err != nil {
		fmt.Println("send the same request again, within a minute:", err)
	}
}

func ExampleClient_Take() {
	ctx := context.Background()
	c := dial(ctx)
	defer c.Close()

	if err := c.SetPool(ctx, "{floor}", 5000); err != nil {
		log.Fatal(err)
	}
	_, left, err := c.Take(ctx, client.Claim{Pool: "{floor}", Key: "{floor}:order1", Amount: 2, TTL: 10 * time.Minute})
	fmt.Println(left, errors.Is(err, client.ErrRefused))
	fmt.Println(c.GetPool(ctx, "{floor}"))
}
