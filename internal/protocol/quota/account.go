package quota

import (
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
)

// Reason is why a write is refused.
type Reason uint8

const (
	// OverMemory and OverWrites are for the user's Limits.
	OverMemory Reason = iota
	OverWrites
	// OverShare means that the room which is left is kept for other users.
	OverShare
	Reasons
)

func (r Reason) String() string { return [...]string{"memory", "writes", "share"}[r] }

// Account is what one node knows of one user. Any lane may ask it, and only a step of the whole node renews it or gives it sums.
type Account struct {
	user     User
	keyspace *Keyspace
	sum      *sum
	// shared is set if there are users with other keys.
	shared bool
	// inAll is its memory in the cluster as of when sum.grown was grownThen. grownAsked is that as of the round under way.
	inAll, grownThen, grownAsked int64
	// doubtUntil is zero once a round has given inAll.
	doubtUntil mono.Time
	// heldBefore stands in for sum.held while a new Keyspace is being counted.
	heldBefore Use
	rate       rate

	refusals [Reasons]string
	refused  [Reasons]atomic.Uint64
}

func (a *Account) renew(u User, k *Keyspace, o owner, shared bool) {
	if a.keyspace != k && a.keyspace != nil {
		a.inAll, a.grownThen, a.heldBefore = a.memory(), 0, a.held()
	}
	if u.Writes != a.user.Writes {
		a.rate.setLimit(u.Writes)
	}
	a.user, a.keyspace, a.sum, a.shared = u, k, &k.sums[o], shared
	const stillWork = "Reads, deletes, confirms and releases still work"
	a.refusals = [...]string{
		OverMemory: fmt.Sprintf("user %s has reached its --max-memory of %s; delete some of its keys, or raise that with `tutti user set`. %s", u.Name, mebibytes(u.Memory), stillWork),
		OverWrites: fmt.Sprintf("user %s has reached its --max-writes of %d a second; send fewer, or raise that with `tutti user set`. %s", u.Name, u.Writes, stillWork),
		OverShare:  fmt.Sprintf("user %s has its share of a node that is nearly full, and the rest is kept for other users; delete some of its keys, or give the cluster more room. %s", u.Name, stillWork),
	}
}

// IsRefusal reports whether the text of an error is one that Refuse has returned.
func IsRefusal(text string) bool { return strings.HasPrefix(text, "user ") }

func mebibytes(bytes int64) string { return fmt.Sprintf("%.6g MiB", float64(bytes)/(1<<20)) }

// memory returns the user's in the whole cluster. It lacks only what has changed since the last round in ensembles that have no peer here.
// Before the first, it is what this node holds. That is no bound later on, since a peer that is behind may hold keys that have gone.
func (a *Account) memory() int64 {
	if a.doubtUntil != 0 {
		return a.held().all()
	}
	return max(a.inAll+a.sum.grown()-a.grownThen, 0)
}

func (a *Account) held() Use {
	held := a.sum.held()
	if a.keyspace.Counting() && held.all() < a.heldBefore.all() {
		return a.heldBefore
	}
	return held
}

// Growth is what some is for.
type Growth uint8

const (
	ForAnything Growth = iota
	ForHolds
	ForAPayment
)

// A user may have heldPerFree times what a node has free. So alone it can have eight ninths, and yet there is always room for one
// that has less. But the largest would then be the first to lose by another's growth. So it may go on selling while its holds
// are within timedPerFree. Sales last, so they stop at soldPerFree, and the payments of the holds that it has by then at twice that.
const heldPerFree, timedPerFree, soldPerFree = 8, 1, 64

// MayGrow reports whether the user may add to its keys on nodes that have so many bytes free, and if not, why.
func (a *Account) MayGrow(free int64, g Growth) (Reason, bool) {
	if a.user.Memory > 0 && a.memory() >= a.user.Memory {
		return OverMemory, false
	}
	switch held := a.held(); {
	case !a.shared || held.all()/heldPerFree <= free:
		return 0, true
	case g == ForHolds:
		return OverShare, held.Timed/timedPerFree <= free && held.all()/soldPerFree <= free
	default:
		return OverShare, g == ForAPayment && held.all()/(2*soldPerFree) <= free
	}
}

// firstSumsWithin is how long a new account waits for a round. Without a root, there may be none.
const firstSumsWithin = 10 * time.Second

// IsInDoubt reports whether the user's memory is not known yet, and would be over its limit if all of so many ensembles were like this node's.
func (a *Account) IsInDoubt(now mono.Time, ensembles int) bool {
	return now < a.doubtUntil && a.user.Memory > 0 && a.sum.held().all()*int64(ensembles)/int64(max(a.keyspace.joined.Load(), 1)) >= a.user.Memory
}

// MayWrite reports whether the user is within its writes a second.
func (a *Account) MayWrite(now mono.Time) bool { return a.user.Writes == 0 || a.rate.allows(now) }

// Borrow admits a write beyond those, and reports whether it has. The user may owe one for each hold on this node,
// whoever's that is, since a key's owner goes by its prefix and need not be its writer.
func (a *Account) Borrow(bytesPerHold int64) bool {
	return a.rate.borrow(func() (holds float64) {
		for i := range a.keyspace.sums {
			holds += float64(a.keyspace.sums[i].held().Timed / bytesPerHold)
		}
		return holds
	})
}

// CountWrite is told of each request that changes something, even if it could not have been refused.
func (a *Account) CountWrite() { a.rate.spend() }

// Refuse counts a refusal, and returns what its client is told.
func (a *Account) Refuse(r Reason) string {
	if a.refused[r].Add(1); r == OverWrites {
		a.rate.turnedAway.Add(1)
	}
	return a.refusals[r]
}
