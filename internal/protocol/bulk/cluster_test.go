package bulk

import (
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
)

const ensembles, seatsEach = 3, 2

// cluster commits each order at once.
type cluster struct {
	keys [ensembles]*table.Table
	seq  table.Seq
	// past has the cluster as it was after each order.
	past []*cluster
	// stopsIn, unless zero, counts down to the order at which a command is killed. If meanwhile is set, the command only stalls
	// while that runs. Its order is then sent, and may have been before.
	stopsIn    int
	meanwhile  func()
	sendsTwice bool
	// generation is that of the ensembles that have restarted.
	generation uint32
	restarted  [ensembles]bool
	isOpened   bool
	// isSource is set if the files have been exported here.
	isSource bool
}

var errKilled = errors.New("killed")

func newCluster() *cluster { return &cluster{keys: [ensembles]*table.Table{{}, {}, {}}} }

func (c *cluster) copy() *cluster {
	other := newCluster()
	other.seq, other.isSource = c.seq, c.isSource
	for i, keys := range c.keys {
		for e := range keys.All() {
			other.keys[i].Apply(e)
		}
	}
	return other
}

// lose restarts a set of ensembles from an earlier state.
func (c *cluster) lose(set int, old *cluster) {
	c.generation++
	for i, keys := range old.copy().keys {
		if set>>i&1 == 1 {
			c.keys[i], c.restarted[i] = keys, true
		}
	}
}

func (c *cluster) Ensembles() int { return ensembles }

func (c *cluster) Each(_ Task, do func(int) error) (err error) {
	for ensemble := 0; ensemble < ensembles && err == nil; ensemble++ {
		err = do(ensemble)
	}
	return err
}

func (c *cluster) Do(o Order) (Answer, error) {
	step, err := NewStep(&o, ensembles)
	if err != nil {
		return Answer{}, err
	} else if c.seq > 100_000 {
		panic("a command never ends")
	}
	if c.stopsIn--; c.stopsIn == 0 && c.meanwhile == nil {
		return Answer{}, errKilled
	} else if c.stopsIn == 0 {
		if c.sendsTwice {
			c.transact(o.Ensemble, step.Run)
		}
		c.meanwhile()
	}
	c.transact(o.Ensemble, step.Run)
	step.Restarted = c.restarted[o.Ensemble] && !c.isOpened
	return step.Answer, nil
}

// transact reports whether a closure has let the transaction in.
func (c *cluster) transact(ensemble int, run func(*kv.Txn)) bool {
	keys, tx := c.keys[ensemble], new(kv.Txn)
	basis := kv.Basis{Keys: keys, Settled: true, Committed: c.seq, Next: c.seq + 1, Closed: kv.ClosedIn(keys), InUse: Version}
	if c.restarted[ensemble] {
		basis.Generation = c.generation
	}
	tx.Begin(basis)
	if run(tx); tx.ClosedBy() != nil {
		return false
	}
	for _, e := range tx.Changes() {
		keys.Apply(e)
	}
	if c.seq++; c.past != nil && len(tx.Changes()) > 0 {
		c.past = append(c.past, c.copy())
	}
	return true
}

func ensembleOf(key string) int { return slot.Ensemble(slot.Of([]byte(key)), ensembles) }

// put is a client's write, which deletes the key unless it has a value.
func (c *cluster) put(key, value string) bool {
	return c.transact(ensembleOf(key), func(tx *kv.Txn) {
		if raw := (kv.Raw{Txn: tx}); value == "" {
			raw.Purge([]byte(key))
		} else {
			raw.Load([]byte(key))
			raw.Change(table.Entry{Key: []byte(key), Value: []byte(value), Version: tx.Version()})
		}
	})
}

func (c *cluster) has(key string) bool {
	_, stored := c.keys[ensembleOf(key)].Get([]byte(key))
	return stored
}

// A file has each item in a batch of its own.
type file []Item

func (f file) Batches(ensemble int) iter.Seq2[Batch, error] {
	return func(yield func(Batch, error) bool) {
		for from, item := range slices.DeleteFunc(slices.Clone(f), func(item Item) bool { return ensembleOf(string(item.Key)) != ensemble }) {
			b := Batch{From: from, Count: 1, Items: item.Append(nil), Strays: item.Form != 0}
			if at := slices.IndexFunc(f, func(p Item) bool { return p.Form == table.PoolForm && string(p.Key) == string(item.PoolKey()) }); at >= 0 {
				b.Pools = f[at].Append(nil)
			}
			if !yield(b, nil) {
				return
			}
		}
	}
}

// seats is the show "s:".
var seats = func() (f file) {
	var each [ensembles]int
	for i := 0; len(f) < ensembles*seatsEach; i++ {
		if key := fmt.Sprint("s:", i); each[ensembleOf(key)] < seatsEach {
			each[ensembleOf(key)]++
			f = append(f, Item{Item: kv.Item{Key: []byte(key), Value: []byte("sold")}})
		}
	}
	return f
}()

var (
	importing = kv.Job{Prefix: []byte("s:"), File: 1}
	moving    = kv.Job{Prefix: []byte("s:"), File: 1, IsExport: true}
	deleting  = kv.Job{Prefix: []byte("s:")}
)

// with starts a command, and gives it something to do.
func (c *cluster) with(job kv.Job, do func(*Command) error) error {
	c.seq++
	command, err := Start(c, uint64(c.seq))
	if err != nil {
		return err
	}
	command.Job, command.Items = job, seats
	return do(command)
}

func carryOut(command *Command) (err error) {
	if command.File == 0 {
		_, _, err = command.Delete()
	} else {
		_, _, err = command.Import()
	}
	return err
}

func (c *cluster) run(job kv.Job) error { return c.with(job, carryOut) }

func (c *cluster) open(prefix string, giveUp bool) error {
	return c.with(kv.Job{Prefix: []byte(prefix)}, func(command *Command) error {
		_, err := command.Open(giveUp)
		return err
	})
}

func (c *cluster) mend() (closed []kv.Closure, _ error) {
	err := c.with(kv.Job{}, func(command *Command) (err error) {
		closed, _, err = command.Mend()
		return err
	})
	return closed, err
}

// halfDo kills a job once it has changed half of the seats.
func (c *cluster) halfDo(job kv.Job) {
	for stop := 1; ; stop++ {
		trial := c.copy()
		trial.stopsIn = stop
		if err := trial.run(job); err != errKilled {
			panic(fmt.Sprint("the job is never half done: ", err))
		} else if _, n := trial.count(); n > 0 && n < len(seats) && n >= len(seats)/2 {
			c.keys, c.seq = trial.keys, trial.seq
			return
		}
	}
}

func (c *cluster) closure(ensemble int) *kv.Closure {
	stored, _ := c.keys[ensemble].Get(kv.ClosuresName)
	return closureOf(kv.ReadClosures(stored), []byte("s:"))
}

func (c *cluster) remembers() (runs int) {
	stored, _ := c.keys[Home].Get(kv.ClosuresName)
	return len(kv.ReadClosures(stored).Past)
}

// count returns in how many ensembles the show is closed, and how many seats it has.
func (c *cluster) count() (closed, seats int) {
	for i, keys := range c.keys {
		if seats += keys.ClientKeys(); c.closure(i) != nil {
			closed++
		}
	}
	return closed, seats
}
