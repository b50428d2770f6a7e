// Package basket is CAS.DO as its sender sees it: the request, and the Coordinator that takes one through several slots.
// It does no I/O, so the Go client, the gateway and the simulator all run this code. Package participant is the
// ensembles' side, and docs/protocol.md has the argument for safety.
package basket

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/base/slot"
)

// Limits on a request.
const (
	MaxSlots   = 64
	MaxClauses = 1024
	// MaxRoom bounds the values that one request reads.
	MaxRoom = 8 << 20
	// MaxAmount bounds capacities, claims and counters, so that every client's numbers can hold them.
	MaxAmount = 1<<53 - 1
	// MaxReserve bounds the bytes that one key reserves.
	MaxReserve = 1 << 20

	DefaultKeep = 2 * time.Minute
	MaxKeep     = 24 * time.Hour
)

// Verb is the kind of a clause.
type Verb uint8

const (
	IfVersion Verb = iota
	IfEqual
	Set
	Delete
	Expire
	Persist
	Take
	Resize
	Increment
	// Read and Exists are only for the commands on several keys.
	Read
	Exists
)

var verbs = [...]struct {
	name, usage string
	// words is the least that the clause has.
	words int
}{
	IfVersion: {"IFVER", "IFVER key version, where the version is 0 for an absent key", 3},
	IfEqual:   {"IFEQ", "IFEQ key value", 3},
	Set:       {"SET", "SET key value [PX ms [RESERVE bytes]|KEEPTTL], where ms is positive, and bytes is from 1 to 1048576", 3},
	Delete:    {"DEL", "DEL key", 2},
	Expire:    {"PEXPIRE", "PEXPIRE key ms, where ms is positive", 3},
	Persist:   {"PERSIST", "PERSIST key", 2},
	Take:      {"TAKE", "TAKE pool claim n [OF capacity|MAX limit] [PX ms], with two different keys, positive n and ms, and amounts below 2^53", 4},
	Resize:    {"RESIZE", "RESIZE claim n [MAX limit], with amounts below 2^53 and a positive n; DEL releases a whole claim", 3},
	Increment: {"INCRBY", "INCRBY key n, where n is an integer whose size is below 2^53", 3},
	Read:      {"READ", "READ key", 2},
	Exists:    {"EXISTS", "EXISTS key", 2},
}

// Writes reports whether the clause changes its key.
func (v Verb) Writes() bool { return v >= Set && v <= Increment }

// Finds reports whether the clause tells what its key held.
func (v Verb) Finds() bool { return v == Delete || v >= Read }

// Clause is one check or write.
type Clause struct {
	Verb Verb
	// Key is the claim in a Take.
	Key, Value, Pool []byte
	// Number is the version in IfVersion, the amount in a Take or a Resize, the step of an Increment, and the bytes that a Set reserves.
	Number int64
	Limit
	// Microseconds is the new timer, or zero for none.
	Microseconds int64
	KeepsTimer   bool

	// words is how it was given.
	words [][]byte
}

// Limit is what a Take or a Resize says of the size of its pool.
type Limit struct {
	// Capacity is that with which an absent pool is made, or NoCapacity.
	Capacity int64
	// IsOwn is set by MAX. The clause is then judged by Capacity, whatever an existing pool was made with. Otherwise the two must agree.
	IsOwn bool
}

// NoCapacity is the Capacity of a clause that has neither OF nor MAX.
const NoCapacity = -1

// Name is what a request calls itself.
type Name struct {
	// Key is where its reply is saved. Keep is for how long, and is zero if it is not saved.
	Key  []byte
	Keep time.Duration
}

// Terms is what all of a request's clauses have to do with guarded keys. It is zero for a command on several keys.
type Terms struct {
	// Conditional lets them change claims, and the guarded keys that they check. It is set if one of them names the version or the value of a key that another writes.
	// Only that key's slot can tell that it is a claim, whose value does not count. Its Vote says so.
	Conditional bool
	// Guards makes the keys that they write guarded.
	Guards bool
}

// Request is a CAS.DO, or a command on several keys. It refers to its arguments.
type Request struct {
	Name
	Terms
	Clauses []Clause
	// Room bounds the bytes of the values that its clauses Read.
	Room int
	// Caller is for its Decision.
	Caller uint32
	// Plenty, unless nil, is what its sender knows of pools.
	Plenty *Plenty
	// MayBeLate is set if the cluster has reached version 4, so that a deciding write can run clauses.
	MayBeLate bool
	// Ensembles is how many the cluster has, which a Coordinator must be told.
	Ensembles int
	// LastLoss is the generation in which, by the name that its sender has for the cluster, data was last given up.
	LastLoss uint32
	Precedence
	// Waited is for how long its sender had had it when its Coordinator started.
	Waited time.Duration
}

var (
	errKeep        = fmt.Errorf("KEEP takes from 1 to %d milliseconds, which is a day", MaxKeep.Milliseconds())
	errEmpty       = errors.New("the request has a name, but nothing to do")
	errManyClauses = fmt.Errorf("a request may have at most %d clauses", MaxClauses)
	errOwnKey      = errors.New("a clause names the request's own key, which is for its reply; give the request a fresh key")
	errPoolWritten = errors.New("a request cannot both take from a pool and write that pool's key")
	errResized     = errors.New("a request that resizes a claim cannot also take it, delete it or resize it again")
	errLongValues  = fmt.Errorf("a read across slots may return at most %d bytes; ask for fewer keys at once", MaxRoom)
	errManySlots   = fmt.Errorf("a request may span at most %d slots; give more of its keys the same {tag}, or split it", MaxSlots)
)

// WritesLost is the error of a request whose saved Result is Outdated.
const WritesLost = "LOST this request was applied before some of the cluster's data was given up, so its writes may be missing; " +
	"read its keys, and put back what they lack under a fresh request key"

func is(word []byte, name string) bool {
	return string(word) == name || len(word) == len(name) && word[0]&^0x20 == name[0] && bytes.EqualFold(word, []byte(name))
}

// ParseNumber reads a number that is not negative, as strictly as Redis does, or returns -1.
func ParseNumber(word []byte) int64 {
	n, err := strconv.ParseUint(string(word), 10, 63)
	if err != nil || word[0] == '0' && len(word) > 1 {
		return -1
	}
	return int64(n)
}

// ParseCounter reads an integer as strictly, and reports whether its size is within MaxAmount.
func ParseCounter(word []byte) (int64, bool) {
	digits, negative := bytes.CutPrefix(word, []byte("-"))
	n := ParseNumber(digits)
	if negative {
		return -n, n > 0 && n <= MaxAmount
	}
	return n, n >= 0 && n <= MaxAmount
}

// ParseName reads the start of ONCE or CAS.DO, from the command's name on, and returns the rest.
func ParseName(args [][]byte) (_ Name, rest [][]byte, _ error) {
	if len(args) < 3 || len(args) < 5 && is(args[2], "KEEP") {
		return Name{}, nil, errEmpty
	}
	return parseName(args)
}

// ParseCancel reads a CAS.CANCEL, from the command's name on.
func ParseCancel(args [][]byte) (Name, error) {
	if len(args) != 2 && (len(args) != 4 || !is(args[2], "KEEP")) {
		return Name{}, errors.New("syntax error: write CAS.CANCEL request [KEEP milliseconds]")
	}
	name, _, err := parseName(args)
	return name, err
}

func parseName(args [][]byte) (_ Name, rest [][]byte, _ error) {
	if len(args) < 4 || !is(args[2], "KEEP") {
		return Name{args[1], DefaultKeep}, args[2:], nil
	}
	ms := ParseNumber(args[3])
	if ms < 1 || ms > MaxKeep.Milliseconds() {
		return Name{}, nil, errKeep
	}
	return Name{args[1], time.Duration(ms) * time.Millisecond}, args[4:], nil
}

// Parse reads a CAS.DO, from the command's name on.
func Parse(args [][]byte) (*Request, error) {
	name, words, err := ParseName(args)
	if err != nil {
		return nil, err
	}
	r := &Request{Name: name}
	if r.Clauses, err = parseClauses(nil, words, Increment, MaxClauses); err != nil {
		return nil, err
	}
	r.Terms = Terms{Conditional: ChecksWhatItWrites(r.Clauses, func([]byte) bool { return true }), Guards: true}
	var room [4][]byte
	pools := room[:0]
	for i := range r.Clauses {
		if c := &r.Clauses[i]; c.Verb == Take {
			pools = append(pools, c.Pool)
		}
	}
	slices.SortFunc(pools, bytes.Compare)
	isPool := func(key []byte) bool {
		_, found := slices.BinarySearchFunc(pools, key, bytes.Compare)
		return found
	}
	for i := range r.Clauses {
		if c := &r.Clauses[i]; bytes.Equal(c.Key, r.Key) || c.Verb == Take && bytes.Equal(c.Pool, r.Key) {
			return nil, errOwnKey
		} else if c.Verb.Writes() && isPool(c.Key) {
			return nil, errPoolWritten
		} else if c.Verb == Resize && countAmounts(r.Clauses, c.Key) > 1 {
			return nil, errResized
		}
	}
	return r, nil
}

// countAmounts returns how many clauses give a claim an amount, or none. Its mark holds only the last, and so keeps no other free.
func countAmounts(clauses []Clause, claim []byte) (n int) {
	for i := range clauses {
		if c := &clauses[i]; (c.Verb == Take || c.Verb == Resize || c.Verb == Delete) && bytes.Equal(c.Key, claim) {
			n++
		}
	}
	return n
}

// needsPresence reports whether the clause is a check that no absent key passes.
func (c *Clause) needsPresence() bool {
	return c.Verb == IfEqual || c.Verb == IfVersion && c.Number != 0
}

// ChecksWhatItWrites reports whether a key that some clauses write has a check of its version, or one of its value that counts.
func ChecksWhatItWrites(clauses []Clause, valueCounts func(key []byte) bool) bool {
	var room [usualClauses][]byte
	checked := room[:0]
	for i := range clauses {
		if c := &clauses[i]; c.needsPresence() && (c.Verb == IfVersion || valueCounts(c.Key)) {
			checked = append(checked, c.Key)
		}
	}
	slices.SortFunc(checked, bytes.Compare)
	for i := range clauses {
		if _, found := slices.BinarySearchFunc(checked, clauses[i].Key, bytes.Compare); found && clauses[i].Verb.Writes() {
			return true
		}
	}
	return false
}

// WithClauses reads those that a Coordinator has sent, and calls use unless they are malformed. They last only for that call.
func WithClauses(words [][]byte, use func([]Clause)) error {
	room := spareClauses.Get().(*[usualClauses]Clause)
	clauses, err := parseClauses(room[:0], words, Exists, len(words))
	if err != nil {
		return err
	}
	use(clauses)
	clear(room[:min(len(clauses), usualClauses)])
	spareClauses.Put(room)
	return nil
}

const usualClauses = 32

var spareClauses = sync.Pool{New: func() any { return new([usualClauses]Clause) }}

func parseClauses(room []Clause, words [][]byte, last Verb, most int) ([]Clause, error) {
	clauses := slices.Grow(room, min(len(words)/3+1, most))
	for len(words) > 0 {
		verb := IfVersion
		for ; !is(words[0], verbs[verb].name); verb++ {
			if verb == last {
				return nil, errVerb(len(clauses)+1, words[0])
			}
		}
		if len(clauses) == most {
			return nil, errManyClauses
		}
		clauses = append(clauses, Clause{Verb: verb})
		c := &clauses[len(clauses)-1]
		if !c.parse(words) {
			return nil, fmt.Errorf("syntax error: clause %d should be %s", len(clauses), verbs[verb].usage)
		}
		words = words[len(c.words):]
	}
	return clauses, nil
}

func errVerb(clause int, word []byte) error {
	if is(word, "RESERVE") {
		return errors.New("syntax error: RESERVE bytes belongs to one key of a hold, as in SET key value PX ms RESERVE bytes")
	}
	return fmt.Errorf("syntax error: clause %d starts with '%.32s', and not with IFVER, IFEQ, SET, DEL, PEXPIRE, PERSIST, TAKE, RESIZE or INCRBY", clause, word)
}

// ParseTake reads a POOL.TAKE, from the command's name on.
func ParseTake(args [][]byte) (c Clause, _ error) {
	if c.Verb = Take; !c.parse(args) || len(c.words) < len(args) {
		return c, errors.New("syntax error: use POOL." + verbs[Take].usage)
	}
	return c, nil
}

// parse reads the clause at the start of some words, given its verb.
func (c *Clause) parse(words [][]byte) (ok bool) {
	n := verbs[c.Verb].words
	if ok = len(words) >= n; !ok {
		return false
	}
	number := func(word []byte, least, most int64) int64 {
		v := ParseNumber(word)
		ok = ok && v >= least && v <= most
		return v
	}
	const anyNumber = 1<<63 - 1
	duration := func(ms []byte) int64 { return min(number(ms, 1, anyNumber), anyNumber/1000) * 1000 }
	option := func(name string) bool {
		found := n+1 < len(words) && is(words[n], name)
		if found {
			n += 2
		}
		return found
	}
	switch c.Key = words[1]; c.Verb {
	case IfVersion:
		c.Number = number(words[2], 0, anyNumber)
	case IfEqual:
		c.Value = words[2]
	case Set:
		if c.Value = words[2]; option("PX") {
			if c.Microseconds = duration(words[n-1]); option("RESERVE") {
				c.Number = number(words[n-1], 1, MaxReserve)
			}
		} else if c.KeepsTimer = n < len(words) && is(words[n], "KEEPTTL"); c.KeepsTimer {
			n++
		}
	case Expire:
		c.Microseconds = duration(words[2])
	case Take:
		c.Pool, c.Key, c.Number, c.Capacity = words[1], words[2], number(words[3], 1, MaxAmount), NoCapacity
		for range 2 {
			if c.Capacity < 0 && option("OF") {
				c.Capacity = number(words[n-1], 0, MaxAmount)
			} else if c.Capacity < 0 && option("MAX") {
				c.Limit = Limit{number(words[n-1], 0, MaxAmount), true}
			} else if c.Microseconds == 0 && option("PX") {
				c.Microseconds = duration(words[n-1])
			}
		}
		ok = ok && !bytes.Equal(c.Pool, c.Key)
	case Resize:
		if c.Number, c.Capacity = number(words[2], 1, MaxAmount), NoCapacity; option("MAX") {
			c.Limit = Limit{number(words[n-1], 0, MaxAmount), true}
		}
	case Increment:
		c.Number, ok = ParseCounter(words[2])
	}
	c.words = words[:n]
	return ok
}

// AppendKeys appends every key that some clauses name.
func AppendKeys(keys [][]byte, clauses []Clause) [][]byte {
	keys = slices.Grow(keys, len(clauses)+1)
	for i := range clauses {
		if clauses[i].Verb == Take {
			keys = append(keys, clauses[i].Pool)
		}
		keys = append(keys, clauses[i].Key)
	}
	return keys
}

// NeedAbsence reports whether some clauses plainly fail unless all their keys are absent, as those of a hold do.
func NeedAbsence(clauses []Clause) bool {
	for i := range clauses {
		c := &clauses[i]
		needs := c.Verb == Take || c.Verb == IfVersion && c.Number == 0
		if !needs && (i == 0 || !bytes.Equal(c.Key, clauses[i-1].Key)) {
			return false
		}
	}
	return true
}

// Spans reports whether the request needs a Coordinator.
func (r *Request) Spans() bool {
	home := slot.Of(r.Key)
	return slices.ContainsFunc(r.Clauses, func(c Clause) bool { return slot.Of(c.Key) != home })
}

// Closes reports whether the request only confirms or releases, as far as its words show.
func (r *Request) Closes() bool {
	opens := func(c Clause) bool { return c.Verb == Take || c.Microseconds != 0 || c.KeepsTimer }
	closes := func(c Clause) bool { return c.Verb == Delete || c.Verb == Persist || c.needsPresence() }
	return slices.ContainsFunc(r.Clauses, closes) && !slices.ContainsFunc(r.Clauses, opens)
}

// Pays is Closes, but also for a payment that gives some record a timer. An overload refuses all other requests first.
func (r *Request) Pays() bool {
	return r.Closes() || slices.ContainsFunc(r.Clauses, func(c Clause) bool { return c.Verb == Persist })
}

// Fingerprint is the same for two requests that have the same clauses, in whichever case their keywords are.
func (r *Request) Fingerprint() [16]byte {
	var room [1024]byte
	b := room[:0]
	for i := range r.Clauses {
		c := &r.Clauses[i]
		b = codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(append(b, byte(c.Verb)), c.Key), c.Value), c.Pool)
		// Only a Set keeps a timer, and it has no limit, so one flag serves for both.
		b = codec.AppendBool(codec.AppendInt(codec.AppendInt(codec.AppendInt(b, c.Number), c.Capacity), c.Microseconds), c.KeepsTimer || c.IsOwn)
	}
	sum := sha256.Sum256(b)
	return [16]byte(sum[:])
}
