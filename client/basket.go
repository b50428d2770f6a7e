package client

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/brightgate/tutti/internal/protocol/basket"
)

// Request names a write, so that sending it again does no harm. Its reply is saved under Key, which must be fresh, for
// Keep, or for two minutes if that is zero. Until then the same write gets the same reply and changes nothing. So the client
// sends it again if its outcome is unknown, and after ErrUnknown or ErrCancelled the caller may do the same, or cancel it.
type Request struct {
	Key  string
	Keep time.Duration
}

func (r Request) start(command string) []string {
	return appendTime([]string{command, r.Key}, "KEEP", r.Keep)
}

// milliseconds rounds up, so that nothing ends early. What is not positive stays so, and the node refuses it.
func milliseconds(d time.Duration) string {
	if d <= 0 {
		return "0"
	}
	return strconv.FormatInt(int64((d-1)/time.Millisecond)+1, 10)
}

func appendTime(args []string, option string, d time.Duration) []string {
	if d == 0 {
		return args
	}
	return append(args, option, milliseconds(d))
}

// Once is [Client.Do] for a write or a script that must apply at most once. Its keys must be in the slot of the request's.
func (c *Client) Once(ctx context.Context, r Request, args ...string) (any, error) {
	return c.Do(ctx, append(r.start("ONCE"), args...)...)
}

// Basket is checks and writes that apply all together or not at all. Their keys may be in up to 64 slots. The checks
// see the state before it, and the writes run in order. It changes a guarded key only if it checks that key, or if that is a
// claim, any key that it writes. Each method adds one clause. The zero Basket is empty.
type Basket struct{ words []string }

func (b *Basket) add(words ...string) *Basket {
	b.words = append(b.words, words...)
	return b
}

// IfVersion requires a key to have a version, or to be absent if that is zero.
func (b *Basket) IfVersion(key string, v Version) *Basket {
	return b.add("IFVER", key, strconv.FormatUint(uint64(v), 10))
}

// IfEqual requires a key to have a value.
func (b *Basket) IfEqual(key string, value []byte) *Basket { return b.add("IFEQ", key, string(value)) }

// Set writes a key, which expires after ttl, or never if that is zero.
func (b *Basket) Set(key string, value []byte, ttl time.Duration) *Basket {
	return b.add(appendTime([]string{"SET", key, string(value)}, "PX", ttl)...)
}

// SetReserving is Set for one key of a hold. It keeps so many bytes of room for the basket that confirms or deletes the key, which
// can then add other keys on a full cluster.
func (b *Basket) SetReserving(key string, value []byte, ttl time.Duration, bytes int) *Basket {
	return b.add("SET", key, string(value), "PX", milliseconds(ttl), "RESERVE", strconv.Itoa(bytes))
}

// Replace writes a key, and leaves its timer as it is.
func (b *Basket) Replace(key string, value []byte) *Basket {
	return b.add("SET", key, string(value), "KEEPTTL")
}

// Delete removes a key, or releases a claim.
func (b *Basket) Delete(key string) *Basket { return b.add("DEL", key) }

// Expire gives a key or a claim a new timer, and fails if it is absent.
func (b *Basket) Expire(key string, ttl time.Duration) *Basket {
	return b.add("PEXPIRE", key, milliseconds(ttl))
}

// Persist takes a key's timer away, or confirms a claim. It fails if that is absent.
func (b *Basket) Persist(key string) *Basket { return b.add("PERSIST", key) }

// Take makes a claim. It fails if too few are left, or if the claim exists.
func (b *Basket) Take(claim Claim) *Basket { return b.add(claim.words("TAKE")...) }

// Resize gives a claim another amount, and leaves its timer as it is. It fails if the claim is absent, or grows by more than is
// left. Max is as in a Claim. Like Delete, it needs a condition on a key that the basket writes.
func (b *Basket) Resize(claim string, amount, max int64) *Basket {
	return b.add(appendNumber([]string{"RESIZE", claim, strconv.FormatInt(amount, 10)}, "MAX", max)...)
}

// Increment adds to a counter, which is zero if it is absent. Submit returns the new value in place of a version: see [Version.Count].
func (b *Basket) Increment(key string, by int64) *Basket {
	return b.add("INCRBY", key, strconv.FormatInt(by, 10))
}

// Count reads what Submit has returned for an Increment, which is the counter's new value.
func (v Version) Count() int64 { return int64(v) }

// FailedClause is the number, from 1, of the clause for which a basket was refused.
type FailedClause int

func (f FailedClause) Error() string { return fmt.Sprintf("clause %d failed", int(f)) }

// Submit applies a basket, and returns a version for each clause that writes, which is zero for Delete. If a clause fails,
// it changes nothing, and its error wraps ErrRefused and a FailedClause.
func (c *Client) Submit(ctx context.Context, r Request, b *Basket) ([]Version, error) {
	return versions(numbers(c.Do(ctx, append(r.start("CAS.DO"), b.words...)...)))
}

// Cancel settles a request that Once has sent, or that any other client has. If that has run, it returns what Once would, but
// []any{nil} for a null. Otherwise it sees to it that no copy applies within Keep from now, and its error wraps ErrNotApplied
// and ErrRequestCancelled. That proves nothing once the request's own Keep has ended, and its reply with it.
//
// The error's Outcome is that of the request. So it is ErrUnknown if the cancel itself has failed, which may be repeated.
func (c *Client) Cancel(ctx context.Context, r Request) (any, error) {
	if r.Keep < 0 || r.Keep > basket.MaxKeep {
		return nil, failure(ErrUnknown, fmt.Errorf("a request is kept for at most %v, and not for %v", basket.MaxKeep, r.Keep))
	}
	reply, err := c.Do(ctx, r.start("CAS.CANCEL")...)
	switch {
	case err == nil && reply == nil:
		return nil, failure(ErrNotApplied, ErrRequestCancelled)
	case errors.Is(err, ErrNotApplied) && !isOwnError(err):
		return nil, fmt.Errorf("%w: the request could not be cancelled: %v", ErrUnknown, err)
	}
	return reply, err
}

// CancelBasket is Cancel for a request that Submit has sent, and returns what that would.
func (c *Client) CancelBasket(ctx context.Context, r Request) ([]Version, error) {
	return versions(numbers(c.Cancel(ctx, r)))
}

// versions reads the reply to a basket.
func versions(reply []int64, err error) ([]Version, error) {
	switch {
	case err != nil:
		return nil, err
	case reply[0] == 0:
		return nil, failure(ErrRefused, FailedClause(reply[len(reply)-1]))
	}
	all := make([]Version, len(reply)-1)
	for i := range all {
		all[i] = Version(reply[1+i])
	}
	return all, nil
}

// numbers returns a reply that is an array of at least one, or ErrRefused for a null.
func numbers(reply any, err error) ([]int64, error) {
	list, _ := reply.([]any)
	switch {
	case err != nil:
		return nil, err
	case reply == nil:
		return nil, ErrRefused
	case len(list) == 0:
		return nil, failure(ErrUnknown, errMalformed)
	}
	all := make([]int64, len(list))
	for i := range list {
		all[i], _ = list[i].(int64)
	}
	return all, nil
}
