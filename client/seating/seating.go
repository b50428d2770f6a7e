// Package seating holds the best adjacent free seats of a block without a race, however many fans want
// them. The work is done on the server by best.lua, which any Redis client can send too.
package seating

import (
	"context"
	"crypto/sha1"
	_ "embed"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/brightgate/tutti/client"
)

//go:embed best.lua
var bestSource string

var best = newScript(bestSource)

// MaxSeats is the largest block that the script accepts, since it may have to read every seat.
const MaxSeats = 2000

var (
	// ErrSoldOut means that, at some instant during the call, no row had enough adjacent seats free.
	ErrSoldOut = errors.New("no such seats are free")
	// ErrOrderUsed means that the order has asked for something else, or that its hold has since been
	// confirmed, released or changed.
	ErrOrderUsed = errors.New("the order has been used; give each request an order of its own")
)

// Block is rows of seats that share a slot. The first row is the best. To leave a seat out, as for an
// aisle or a shorter row, give its key any value.
type Block struct {
	// Name must have a hash tag, as "{gig:stalls}" does. It is a key too, which only the script may write.
	Name           string
	Rows, RowSeats int
}

// Seat returns the key of a seat. Rows and seats count from 1.
func (b Block) Seat(row, seat int) string {
	return b.Name + ":" + strconv.Itoa(row) + ":" + strconv.Itoa(seat)
}

// OrderKey returns the key that remembers an order for as long as its hold could last. It has the block's
// hash tag, but not its prefix, so a seat map does not see it.
func (b Block) OrderKey(order string) string { return "order:" + b.Name + ":" + order }

// Hold is adjacent seats of one row, which all have one version.
type Hold struct {
	Row, First, Count int
	Version           client.Version
}

// Seats returns the keys of a hold.
func (b Block) Seats(h Hold) (keys []string) {
	for i := range h.Count {
		keys = append(keys, b.Seat(h.Row, h.First+i))
	}
	return keys
}

// HoldBest sets the best count adjacent free seats to "hold:" and the order's id, for ttl. Confirm the hold
// with [client.Client.CompareAndSet], or release it with [client.Client.CompareAndDelete]. If the outcome is
// unknown, call it again with the same arguments: an order whose hold is untouched gets the same answer.
func (b Block) HoldBest(ctx context.Context, c *client.Client, order string, count int, ttl time.Duration) (Hold, error) {
	// This version tells the script which searches, made for other fans, are recent enough to answer this one.
	note, err := c.Get(ctx, b.Name)
	if err != nil {
		return Hold{}, err
	}
	milliseconds := (ttl + time.Millisecond - 1).Milliseconds() // rounded up: a hold never ends early
	reply, err := best.run(ctx, c, []string{b.Name, b.OrderKey(order)},
		strconv.Itoa(b.Rows), strconv.Itoa(b.RowSeats), strconv.Itoa(count), "hold:"+order,
		strconv.FormatInt(milliseconds, 10), strconv.FormatUint(uint64(note.Version), 10))
	if refusal, ok := errors.AsType[client.ServerError](err); ok && refusal.Code() == "ORDERUSED" {
		return Hold{}, ErrOrderUsed
	}
	if err != nil {
		return Hold{}, err
	}
	if reply == nil {
		return Hold{}, ErrSoldOut
	}
	var numbers []int64
	elements, _ := reply.([]any)
	for _, element := range elements {
		if n, ok := element.(int64); ok {
			numbers = append(numbers, n)
		}
	}
	if len(numbers) != 3 {
		return Hold{}, fmt.Errorf("unexpected reply from the script: %v", reply)
	}
	return Hold{Row: int(numbers[0]), First: int(numbers[1]), Count: count, Version: client.Version(numbers[2])}, nil
}

type script struct{ source, sha string }

func newScript(source string) script {
	sum := sha1.Sum([]byte(source))
	return script{source, hex.EncodeToString(sum[:])}
}

// run sends the script's text only to a node that does not have it.
func (s script) run(ctx context.Context, c *client.Client, keys []string, args ...string) (any, error) {
	words := slices.Concat([]string{"EVALSHA", s.sha, strconv.Itoa(len(keys))}, keys, args)
	reply, err := c.Do(ctx, words...)
	if refusal, ok := errors.AsType[client.ServerError](err); ok && refusal.Code() == "NOSCRIPT" {
		return c.Do(ctx, append([]string{"EVAL", s.source}, words[2:]...)...)
	}
	return reply, err
}
