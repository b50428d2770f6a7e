package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/brightgate/tutti/client"
)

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

func (s store) write(ctx context.Context, timer time.Duration, items ...client.Item) error {
	return s.step("write "+items[0].Key, func() error {
		_, err := s.tutti.CompareAndSet(ctx, timer, items...)
		return err
	})
}

func customerKey(name string) string { return customerPrefix + "{" + name + "}" }

func customerName(key string) string {
	return strings.Trim(strings.TrimPrefix(key, customerPrefix), "{}")
}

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

// save writes a customer and any other keys, all or nothing, if the customer still has the version.
func (s store) save(ctx context.Context, name string, c Customer, version client.Version, others ...client.Item) error {
	record := client.Item{Key: customerKey(name), Value: c.value(name), Version: version}
	return s.write(ctx, 0, append([]client.Item{record}, others...)...)
}

// update changes a customer. It may call change again after its change has applied.
func (s store) update(ctx context.Context, name string, change func(*Customer) error) error {
	for {
		customer, version, err := s.load(ctx, name)
		if err != nil {
			return err
		}
		before := string(encode(customer))
		err = change(&customer)
		if err != nil || string(encode(customer)) == before {
			return err
		}
		err = s.save(ctx, name, customer, version)
		if !shouldReadAgain(err) {
			return err
		}
	}
}

// encode is for this program's own types, which always can be encoded.
func encode(value any) []byte {
	data, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return data
}
