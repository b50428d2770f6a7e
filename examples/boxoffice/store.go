package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/brightgate/tutti/client"
)

// patience bounds one request or one piece of background work. Whatever it cuts short is done again later.
const patience = 10 * time.Second

// store is the box office's connection to Tutti.
type store struct {
	tutti *client.Client
	// intercept, if set, runs every request to Tutti or the database. Tests crash and freeze there.
	intercept func(step string, request func() error) error
}

func (s store) step(name string, request func() error) error {
	if s.intercept != nil {
		return s.intercept(name, request)
	}
	return request()
}

// shouldReadAgain reports whether a write lost a race or lost its reply. Either way its outcome is
// settled, and the next read shows what is left to do. The client itself retries all that is safe to retry.
func shouldReadAgain(err error) bool {
	return errors.Is(err, client.ErrRefused) || errors.Is(err, client.ErrUnknown)
}

// refusalIfFull turns the error of a write for which the cluster has no room into words for the customer.
func refusalIfFull(err error) error {
	if refusal, ok := errors.AsType[client.ServerError](err); ok && refusal.Code() == "OOM" {
		return errFull
	}
	return err
}

func (s store) read(ctx context.Context, keys ...string) (items []client.Item, err error) {
	err = s.step("read "+keys[0], func() error {
		items, err = s.tutti.MGet(ctx, keys...)
		return err
	})
	return items, err
}

func (s store) submit(ctx context.Context, name string, basket *client.Basket) error {
	return s.step("write", func() error {
		// Only the client's own repeats and the cancel below use the saved reply, so it need not be kept for long.
		request := client.Request{Key: requestPrefix + "{" + name + "}:" + rand.Text(), Keep: patience}
		_, err := s.tutti.Submit(ctx, request, basket)
		if errors.Is(err, client.ErrUnknown) {
			// A saved reply settles it. That there is none proves nothing here, since this process may have been frozen for longer than Keep.
			if _, saved := s.tutti.CancelBasket(ctx, request); saved == nil || errors.Is(saved, client.ErrRefused) {
				return saved
			}
		}
		return err
	})
}

func customerKey(name string) string { return customerPrefix + "{" + name + "}" }

func (s store) load(ctx context.Context, name string) (Customer, client.Version, error) {
	var customer Customer
	items, err := s.read(ctx, customerKey(name))
	if err != nil || items[0].Version == 0 {
		return customer, 0, err
	}
	if err := json.Unmarshal(items[0].Value, &customer); err != nil {
		return customer, 0, fmt.Errorf("%s is not a customer: %w", items[0].Key, err)
	}
	return customer, items[0].Version, nil
}

// encode is for this program's own types, which always can be encoded.
func encode(value any) []byte {
	data, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return data
}
