package workload

import (
	"fmt"
	"slices"
	"time"

	"github.com/brightgate/tutti/lab/history"
)

const (
	// loiterers is enough that, whenever a leader changes, somebody's hold has only just ended.
	loiterers = 12
	// loiterUses is how many holds one of them takes on a row before it moves on.
	loiterUses = 10
)

// loiter takes holds on rows of its own, and lets them run out. It looks at one seat the moment a
// hold's time is up and at the others a little later, perhaps under another leader, so that a hold
// that ends seat by seat would show.
func (a *actor) loiter(name string) {
	for turn := 0; ; turn++ {
		tag := fmt.Sprintf("{%s.%d}", name, turn/loiterUses)
		seats := []string{tag + "a", tag + "b", tag + "c"}
		ttl := time.Duration(20+a.random.IntN(60)) * time.Millisecond
		a.do(setAll(seats, a.Unique("hold"), history.Always, ttl))
		if a.random.IntN(2) == 0 {
			a.do(set(history.Access{Key: seats[1], If: history.Present, Then: history.Replace, Value: a.Unique("kept")}))
		}
		if !a.sleep(ttl) {
			return
		}
		a.do(Read(seats[0]))
		if !a.sleep(ttl) {
			return
		}
		a.do(Read(seats[1:]...))
	}
}

// holdInTransaction gives keys one timer with a SET for each, between MULTI and EXEC.
func (c *Conn) holdInTransaction(keys []string, ttl time.Duration) {
	value := c.recorder.Unique("tx")
	var commands []Command
	for _, key := range keys {
		commands = append(commands, set(history.Access{Key: key, Then: history.Set, Value: value, TTL: ttl}))
	}
	c.atomically("EXEC", commands)
}

// extendInTransaction gives whichever of the keys are present one new timer.
func (c *Conn) extendInTransaction(keys []string, ttl time.Duration) {
	var commands []Command
	for _, key := range keys {
		extend := history.Access{Key: key, Then: history.Expire, TTL: ttl}
		commands = append(commands, single(extend, seeing(sawPresence), "PEXPIRE", key, milliseconds(ttl)))
	}
	c.atomically("EXEC", commands)
}

// atomically runs commands, no two of which answer for the same key, as one transaction. Only a command that is alone
// in it may be refused.
func (c *Conn) atomically(name string, commands []Command) {
	if c.call("MULTI") != nil {
		c.Close()
		return
	}
	exec := Command{name: name, args: []string{"EXEC"}, blind: name == checkedScript || name == mixedScripts, read: func(op *history.Op, reply any) bool {
		replies, _ := reply.([]any)
		if len(replies) != len(commands) {
			return false
		}
		keys := op.Keys
		for i, command := range commands {
			part := history.Op{Keys: keys[:len(command.keys)]}
			keys = keys[len(command.keys):]
			if !command.read(&part, replies[i]) || part.Outcome != history.Done && len(commands) > 1 {
				return false
			}
			op.Outcome = part.Outcome
		}
		return true
	}}
	// A command that cannot be queued makes EXEC fail, which is recorded.
	for _, command := range commands {
		_ = c.call(command.args...)
		exec.keys = slices.Concat(exec.keys, command.keys)
	}
	c.Do(exec)
}
