// Package seating holds the best adjacent free seats of a block in one request, however many fans want
// them. The work is done on the server by best.lua and release.lua, which any Redis client can send too.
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

var (
	//go:embed best.lua
	bestSource string
	//go:embed release.lua
	releaseSource string

	best, release = newScript(bestSource), newScript(releaseSource)
)

// MaxSeats bounds a block, since one script may have to read all its seats, well within its time.
const MaxSeats = 2000

// ErrSoldOut means that no row of the block had enough adjacent seats free.
var ErrSoldOut = errors.New("no such seats are free")

// Block is rows of seats that share a slot. The first row is the best. To leave a seat out, as for an
// aisle or a shorter row, give its key any value.
type Block struct {
	// Name must have a hash tag, as "{gig:stalls}" does. It is a key too, which the scripts use.
	Name           string
	Rows, RowSeats int
}

// Seat returns the key of a seat. Rows and seats count from 1.
func (b Block) Seat(row, seat int) string {
	return b.Name + ":" + strconv.Itoa(row) + ":" + strconv.Itoa(seat)
}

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

// HoldBest sets the best count adjacent free seats to "hold:" and the order's id, for ttl. Confirm the
// hold with [client.Client.CompareAndSet]. After an error other than ErrSoldOut, call it again with the same
// order: for as long as ttl, an order that has been given seats gets the same answer again.
func (b Block) HoldBest(ctx context.Context, c *client.Client, order string, count int, ttl time.Duration) (Hold, error) {
	if b.Rows*b.RowSeats > MaxSeats {
		return Hold{}, fmt.Errorf("a block may have at most %d seats: divide %s", MaxSeats, b.Name)
	}
	milliseconds := (ttl + time.Millisecond - 1).Milliseconds() // rounded up: a hold never ends early
	reply, err := best.run(ctx, c, []string{b.Name, b.Name + ":order:" + order},
		strconv.Itoa(b.Rows), strconv.Itoa(b.RowSeats), strconv.Itoa(count), "hold:"+order, strconv.FormatInt(milliseconds, 10))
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

// Release frees seats, held or sold, if they all still have a version, and otherwise returns
// [client.ErrRefused]. HoldBest may overlook, for up to a second, seats that are deleted in any other way.
func (b Block) Release(ctx context.Context, c *client.Client, version client.Version, seats ...string) error {
	reply, err := release.run(ctx, c, append([]string{b.Name}, seats...), strconv.FormatUint(uint64(version), 10))
	if reply == int64(0) {
		return client.ErrRefused
	}
	return err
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
