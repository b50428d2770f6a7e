package bulk

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"testing"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
)

const ensembles, seatsEach = 3, 2

// cluster commits each order at once, and is also the file of a show.
type cluster struct {
	keys [ensembles]*table.Table
	seq  table.Seq
	// past has the cluster as it was after each order.
	past []*cluster
	// stopsIn, unless zero, counts down to the order at which a command is killed.
	stopsIn   int
	restarted [ensembles]bool
}

var errKilled = errors.New("killed")

func (c *cluster) copy() *cluster {
	other := &cluster{seq: c.seq}
	for i, keys := range c.keys {
		other.keys[i] = new(table.Table)
		for e := range keys.All() {
			other.keys[i].Apply(e)
		}
	}
	return other
}

func (c *cluster) Ensembles() int { return ensembles }

func (c *cluster) Each(_ Task, do func(int) error) (err error) {
	for ensemble := 0; ensemble < ensembles && err == nil; ensemble++ {
		err = do(ensemble)
	}
	return err
}

func (c *cluster) Do(o Order) (Answer, error) {
	if c.stopsIn--; c.stopsIn == 0 {
		return Answer{}, errKilled
	}
	step, err := NewStep(&o, ensembles)
	if err != nil {
		return Answer{}, err
	}
	tx := new(kv.Txn)
	tx.Begin(kv.Basis{Keys: c.keys[o.Ensemble], Settled: true, Committed: c.seq, Next: c.seq + 1})
	step.Run(tx)
	step.Restarted = c.restarted[o.Ensemble]
	for _, e := range tx.Changes() {
		c.keys[o.Ensemble].Apply(e)
	}
	if c.seq++; c.past != nil && len(tx.Changes()) > 0 {
		c.past = append(c.past, c.copy())
	}
	return step.Answer, nil
}

func (c *cluster) Batches(ensemble int, late bool) iter.Seq2[Batch, error] {
	return func(yield func(Batch, error) bool) {
		for i, from := 0, 0; !late && from < seatsEach; i++ {
			if item := (Item{Item: kv.Item{Key: fmt.Append(nil, "s:", i), Value: []byte("sold")}}); slot.Ensemble(slot.Of(item.Key), ensembles) == ensemble {
				if !yield(Batch{From: from, Count: 1, Items: item.Append(nil)}, nil) {
					return
				}
				from++
			}
		}
	}
}

func (c *cluster) run(job kv.Job) (err error) {
	command := &Command{Cluster: c, Job: job}
	if job.File == 0 {
		_, err = command.Delete()
	} else {
		command.Items = c
		_, err = command.Import()
	}
	return err
}

func (c *cluster) closure(ensemble int) *kv.Closure {
	stored, _ := c.keys[ensemble].Get(kv.ClosuresName)
	return closureOf(kv.ReadClosures(stored), []byte("s:"))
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

// A show is imported, deleted and imported again. At each step of that, any ensembles go back to any earlier one.
func TestAfterALossAShowIsClosedEverywhereIfItIsHalfDoneAndElseNowhere(t *testing.T) {
	importing, deleting := kv.Job{Prefix: []byte("s:"), File: 1}, kv.Job{Prefix: []byte("s:")}
	whole := &cluster{keys: [ensembles]*table.Table{{}, {}, {}}}
	whole.past = []*cluster{whole.copy()}
	if err := errors.Join(whole.run(importing), whole.run(deleting), whole.run(importing)); err != nil {
		t.Fatal(err)
	}
	for now, before := range whole.past {
		job := before.closure(Home)
		wasHalfDone := job != nil && job.Stage == kv.ChangingKeys
		for then, old := range whole.past[:now+1] {
			for lost := 1; lost < 1<<ensembles; lost++ {
				c, inUse := before.copy(), false
				for i, keys := range old.copy().keys {
					c.restarted[i] = lost>>i&1 == 1
					if inUse = inUse || !c.restarted[i] && c.closure(i) == nil; c.restarted[i] {
						c.keys[i] = keys
					}
				}
				c.stopsIn = 1 + (now+then)%25
				_, _, _ = Mend(c, nil) // It may be killed.
				c.stopsIn = 0
				unfinished, _, err := Mend(c, nil)
				closed, _ := c.count()
				switch name := fmt.Sprintf("at step %d, the ensembles %03b go back to step %d", now, lost, then); {
				case err != nil || closed != ensembles*len(unfinished):
					t.Fatalf("%s: %d are closed for %v, with the error %v", name, closed, unfinished, err)
				case inUse && closed > 0:
					t.Fatalf("%s: a show that was in use is closed", name)
				case wasHalfDone && lost != 1<<ensembles-1 && !slices.ContainsFunc(unfinished, job.Is):
					t.Fatalf("%s: its %s was half done, and now %v is", name, job.Name(), unfinished)
				case closed > 0:
					if c.closure(Home).Stage != kv.ChangingKeys {
						t.Fatalf("%s: a backup would take the show for whole", name)
					}
					err := c.run(unfinished[0])
					if closed, seats := c.count(); err != nil || closed > 0 || seats != int(unfinished[0].File)*ensembles*seatsEach {
						t.Fatalf("%s: the second run leaves %d closed and %d seats, with the error %v", name, closed, seats, err)
					}
				}
			}
		}
	}
}

func TestARunThatIsInterruptedBeforeAnyMendingOpensNoHalfShow(t *testing.T) {
	job := kv.Job{Prefix: []byte("s:"), File: 1}
	whole := &cluster{keys: [ensembles]*table.Table{{}, {}, {}}, past: []*cluster{}}
	if err := whole.run(job); err != nil {
		t.Fatal(err)
	}
	half := whole.past[slices.IndexFunc(whole.past, func(c *cluster) bool { _, seats := c.count(); return seats > seatsEach })]
	for stop, err := 1, errKilled; err != nil; stop++ {
		c := half.copy()
		c.keys[Home], c.restarted[Home], c.stopsIn = new(table.Table), true, stop
		command := &Command{Cluster: c, Job: job, Items: c}
		if _, err = command.Import(); err != nil && !errors.Is(err, errKilled) {
			t.Fatal(err)
		}
		if opened, _ := command.Abandon(); opened {
			t.Fatalf("a run that is interrupted at its order %d opens the prefix", stop)
		}
	}
}

func TestAPrefixCanBeOpenedThoughItsHomeHasForgottenIt(t *testing.T) {
	c := &cluster{keys: [ensembles]*table.Table{{}, {}, {}}}
	command := &Command{Cluster: c, Job: kv.Job{Prefix: []byte("s:")}}
	if _, err := command.close(); err != nil {
		t.Fatal(err)
	}
	c.keys[Home] = new(table.Table)
	wasClosed, err := (&Command{Cluster: c, Job: command.Job}).GiveUp()
	if closed, _ := c.count(); !wasClosed || err != nil || closed > 0 {
		t.Errorf("giving up reports %v and %v, and leaves %d closed", wasClosed, err, closed)
	}
}
