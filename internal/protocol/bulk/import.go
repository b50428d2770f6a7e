package bulk

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/kv"
)

// File is what an import writes.
type File interface {
	// Batches yields an ensemble's items, in the same order in every run.
	Batches(ensemble int) iter.Seq2[Batch, error]
}

// A Batch is the items of one write.
type Batch struct {
	// From counts the ensemble's earlier items.
	From, Count int
	Items       []byte
	// Late is set if they have durations. Such batches come last, so that they lose the least time.
	Late bool
	// Strays is set if any of them, or its pool, lies outside the prefix. Pools has the items of such pools, if the file has any.
	Strays bool
	Pools  []byte
}

// A closure lists the pools that its import has made, and one write must have room for all the closures.
const mostPoolBytes = 256 << 10

const mostClaimsNamed = 20

// Import writes the Items, and returns how many of those of the prefix and its pools were there before this run. An export then stays closed.
// An import that has been done before writes nothing, and succeeds only if its keys are still there.
func (c *Command) Import() (same int, _ Outcome, _ error) {
	outcome, err := c.carryOut(func() (err error) {
		same, err = c.check()
		return err
	}, func(done []int) (err error) {
		err = c.Each("written", func(ensemble int) error { return c.write(ensemble, false, done[ensemble]) })
		if err == nil {
			err = c.Each("given their holds", func(ensemble int) error { return c.write(ensemble, true, done[ensemble]) })
		}
		return err
	})
	if errors.Is(err, ErrRepeat) {
		var found comparison
		c.Others = ignoreOthers
		if found, err = c.compareAll(false); err == nil && found.missing > 0 {
			err = Refusal{fmt.Errorf("%d of its keys have gone", found.missing)}
		}
		if _, differs := errors.AsType[Refusal](err); differs {
			err = Refusal{fmt.Errorf("%w: %v", ErrRepeat, err)}
		}
	}
	return same, outcome, err
}

// check refuses an import whose keys hold something else, or whose prefix has other keys.
func (c *Command) check() (same int, err error) {
	tally, _, err := c.Survey()
	if err != nil {
		return 0, err
	}
	found, err := c.compareAll(tally.Keys()+tally.Replies == 0)
	if err == nil && tally.comparable() > found.same && !c.Merge {
		err = c.refuseOtherKeys()
	}
	if err == nil && c.run == 0 && c.Fits != nil {
		if err = c.Fits(found.same); err != nil {
			err = Refusal{err}
		}
	}
	return found.same, err
}

// A comparison sums up Answer.Same and Answer.Missing.
type comparison struct{ same, missing int }

func (c *Command) compareAll(isEmpty bool) (all comparison, _ error) {
	each := make([]comparison, c.Ensembles())
	err := c.Each("compared", func(ensemble int) error { return c.compare(ensemble, isEmpty, &each[ensemble]) })
	for _, found := range each {
		all = comparison{all.same + found.same, all.missing + found.missing}
	}
	return all, err
}

// compare rehearses an ensemble's batches or, if the prefix is empty, those that stray from it.
func (c *Command) compare(ensemble int, isEmpty bool, found *comparison) error {
	taken, made, madeBytes := map[string]int64{}, map[string]bool{}, 0
	for batch, err := range c.Items.Batches(ensemble) {
		var a Answer
		if err == nil && (batch.Strays || !isEmpty) {
			a, err = c.order(c.orderOf(Compare, ensemble, batch))
		}
		if err != nil {
			return err
		} else if at := slices.IndexFunc(a.Takes, func(t Take) bool { return taken[string(t.Pool)] > t.Left }); at >= 0 {
			a.Conflict = conflict(a.Takes[at].Line, a.Takes[at].Key, errPoolIsShort)
		}
		for _, t := range a.Takes {
			taken[string(t.Pool)] += t.Amount
		}
		for _, pool := range a.Made {
			if !made[string(pool)] {
				made[string(pool)], madeBytes = true, madeBytes+len(pool)+1
			}
		}
		if found.same, found.missing = found.same+a.Same, found.missing+a.Missing; a.Conflict != "" {
			return Refusal{errors.New(a.Conflict)}
		} else if madeBytes > mostPoolBytes {
			return Refusal{errors.New("the file has too many pools outside its prefix that are absent here; export a prefix that covers them")}
		}
	}
	return nil
}

// countOthers returns how many keys with the prefix an ensemble has at least, beside the file's, or zero if it has none.
// Timers go on ending, so a count before a comparison may be too high, and one after it too low. It repeats both until either settles that.
func (c *Command) countOthers(ensemble int) (int, error) {
	const tries = 50
	var found comparison
	for try := range tries {
		var tally Tally
		if err := c.pages(Count, ensemble, func(a Answer) { tally.add(a.Found) }); err != nil {
			return 0, err
		}
		keys := tally.comparable()
		if try > 0 && keys > found.same {
			return keys - found.same, nil
		}
		found = comparison{}
		if err := c.compare(ensemble, keys == 0, &found); err != nil || keys <= found.same {
			return 0, err
		}
	}
	return 0, Refusal{fmt.Errorf("the keys of the prefix %q end too fast to tell whether all are the file's; try again once its holds have ended", c.Prefix)}
}

// refuseOtherKeys returns nil if there are none. It names the claims of the prefix and of its pools that the file lacks, since
// another show's import may have brought them before they were refunded.
func (c *Command) refuseOtherKeys() error {
	var others atomic.Int64
	each := make([][]string, c.Ensembles())
	if err := c.Each("searched", func(ensemble int) error {
		n, err := c.countOthers(ensemble)
		if others.Add(int64(n)); n == 0 {
			return err
		}
		lacked := map[string]bool{}
		err = c.pages(ListClaims, ensemble, func(a Answer) {
			for _, key := range a.Claims {
				lacked[string(key)] = true
			}
		})
		for batch, reading := range c.Items.Batches(ensemble) {
			err = cmp.Or(err, reading)
			for r := codec.NewReader(batch.Items); err == nil && r.More(); {
				delete(lacked, string(ReadItem(&r).Key))
			}
		}
		each[ensemble] = slices.Sorted(maps.Keys(lacked))
		return err
	}); err != nil || others.Load() == 0 {
		return err
	}
	why := fmt.Sprintf("the prefix %q has other keys than the file's, %d in all.\n", c.Prefix, others.Load())
	if claims := slices.Concat(each...); len(claims) > 0 {
		why += fmt.Sprintf("Claims are %d of them, such as %q. If they came with another show's import, first release those that "+
			"have been refunded since, or their places stay taken, and run this again.\n", len(claims), claims[:min(len(claims), mostClaimsNamed)])
	}
	return Refusal{errors.New(why + "If it is the right prefix, and the other keys are to stay, --merge keeps them, but closes them to clients during the import")}
}

func (c *Command) write(ensemble int, late bool, done int) error {
	for batch, err := range c.Items.Batches(ensemble) {
		var a Answer
		if err == nil && batch.Late == late && batch.From+batch.Count > done {
			a, err = c.order(c.orderOf(Write, ensemble, batch))
		}
		if err != nil {
			return err
		} else if a.Conflict != "" {
			return errors.New(a.Conflict)
		}
	}
	return nil
}

func (c *Command) orderOf(verb Verb, ensemble int, b Batch) Order {
	return Order{Verb: verb, Ensemble: ensemble, From: b.From, Items: b.Items, Pools: b.Pools, WasHere: c.wasHere()}
}

// wasHere reports whether the show is known to have been in this cluster. A pool of its claims that is absent has then ended here.
func (c *Command) wasHere() bool {
	return c.FromHere || slices.ContainsFunc(c.past, func(p kv.Closure) bool { return p.File == 0 && p.Done > 0 && bytes.HasPrefix(c.Prefix, p.Prefix) })
}
