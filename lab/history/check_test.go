package history

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
)

const ms = time.Millisecond

func op(start, end time.Duration, outcome Outcome, keys ...Access) *Op {
	return &Op{Start: start * ms, End: end * ms, Outcome: outcome, Keys: keys}
}

func (op *Op) at(version uint64) *Op {
	op.Version = version
	return op
}

func (op *Op) found(keys int) *Op {
	op.Found = &keys
	return op
}

func until(key, value string, end time.Duration) Access {
	return Access{Key: key, Then: Set, Value: value, TTL: ms, EndsAt: end * ms}
}

func (op *Op) piped() *Op {
	op.Client, op.InOrder = 1, true
	return op
}

func (op *Op) guarding() *Op {
	op.Guards = true
	return op
}

func set(key, value string) Access { return Access{Key: key, Then: Set, Value: value} }
func del(key string) Access        { return Access{Key: key, Then: Delete} }
func incr(key, sum string) Access  { return Access{Key: key, Then: Add, Delta: 1, Value: sum} }

func cas(key string, version uint64, value string) Access {
	return Access{Key: key, If: VersionIs, IfVersion: version, Then: Set, Value: value}
}

func hold(key, value string, ttl time.Duration) Access {
	return Access{Key: key, If: Absent, Then: Set, Value: value, TTL: ttl * ms}
}

func saw(key, value string) Access {
	return Access{Key: key, Saw: Sight{Shows: Value, Present: value != "", Value: value}}
}

func sawAt(key, value string, version uint64) Access {
	return Access{Key: key, Saw: SawEntry(value, version)}
}

func TestCheck(t *testing.T) {
	for name, c := range map[string]struct {
		ops    []*Op
		broken []string
	}{
		"a sale": {ops: []*Op{
			op(0, 2, Done, hold("a", "ann", 100), hold("b", "ann", 100)).at(4),
			op(1, 3, Refused, cas("b", 0, "bob"), cas("c", 0, "bob")),
			op(4, 5, Done, cas("a", 4, "sold"), cas("b", 4, "sold")).at(9),
			op(5000, 5001, Done, sawAt("a", "sold", 9), sawAt("b", "sold", 9), sawAt("c", "", 0)),
		}},
		"a blind delete of a sale": {ops: []*Op{
			op(0, 1, Done, cas("a", 0, "ann")).guarding(),
			op(2, 3, Done, Access{Key: "a", If: ValueIs, IfValue: "ann", Then: Set, Value: "sold"}), op(4, 5, Done, del("a")),
		}, broken: []string{GuardsHold}},
		"a delete of a sale beside a check of another key": {ops: []*Op{
			op(0, 1, Done, cas("a", 0, "ann"), cas("b", 0, "open")).guarding(),
			op(2, 3, Done, Access{Key: "b", If: ValueIs, IfValue: "open", Then: Delete}, del("a")).guarding(),
		}, broken: []string{GuardsHold}},
		"a blind write after a refund": {ops: []*Op{
			op(0, 1, Done, cas("a", 0, "ann")).guarding(),
			op(2, 3, Done, Access{Key: "a", If: ValueIs, IfValue: "ann", Then: Delete}), op(4, 5, Done, set("a", "x")), op(6, 7, Done, del("a")),
		}},
		"reads that overlap a write": {ops: []*Op{
			op(0, 9, Done, set("a", "x")), op(1, 2, Done, saw("a", "")), op(3, 4, Done, saw("a", "x")),
		}},
		"a read that goes back": {[]*Op{
			op(0, 9, Done, set("a", "x")), op(1, 2, Done, saw("a", "x")), op(3, 4, Done, saw("a", "")),
		}, []string{Linearizable}},
		"a pipeline that goes back": {[]*Op{
			op(0, 9, Done, set("a", "x")), op(1, 7, Done, saw("a", "x")).piped(), op(2, 8, Done, saw("a", "")).piped(),
		}, []string{Linearizable}},
		"a delete that counts": {ops: []*Op{
			op(0, 1, Done, set("a", "x")), op(2, 3, Done, del("a"), del("b")).found(1),
		}},
		"a delete that miscounts": {[]*Op{
			op(0, 1, Done, set("a", "x")), op(2, 3, Done, del("a"), del("b")).found(2),
		}, []string{Linearizable}},
		"an end at a time of day": {ops: []*Op{
			op(0, 1, Done, until("a", "x", 5000)), op(4000, 4001, Done, saw("a", "x")), op(5000, 5001, Done, saw("a", "")),
		}},
		"an end before its time of day": {[]*Op{
			op(0, 1, Done, until("a", "x", 5000)), op(4000, 4001, Done, saw("a", "")),
		}, []string{Linearizable, NoEarlyExpiry}},
		"an early end behind an abandoned hold": {[]*Op{
			op(0, 1, Done, hold("a", "ann", 6000)), op(100, 101, Abandoned, hold("a", "bob", 6000)), op(200, 201, Done, saw("a", "bob")),
		}, []string{Linearizable}},
		"an end on time behind an abandoned hold": {ops: []*Op{
			op(0, 1, Done, hold("a", "ann", 6000)), op(100, 101, Abandoned, hold("a", "bob", 6000)), op(6001, 6002, Done, saw("a", "bob")),
		}},
		"an early end behind a slow read": {[]*Op{
			op(0, 1, Done, hold("a", "ann", 6000)), op(100, 7000, Done, saw("a", "")), op(200, 201, Done, saw("a", "")),
		}, []string{Linearizable, NoEarlyExpiry}},
		"a key that outlives its time of day": {[]*Op{
			op(0, 1, Done, until("a", "x", 5000)), op(7000, 7001, Done, saw("a", "x")),
		}, []string{NoLateExpiry}},
		"a stale read": {[]*Op{
			op(0, 1, Done, set("a", "x")), op(2, 3, Done, set("a", "y")), op(4, 5, Done, saw("a", "x")),
		}, []string{Linearizable, NoLostHold}},
		"a lost write": {[]*Op{
			op(0, 1, Done, set("a", "x")), op(2, 3, Done, saw("a", "")),
		}, []string{Linearizable, NoLostHold}},
		"a value that nobody wrote": {[]*Op{op(2, 3, Done, saw("a", "x"))}, []string{Linearizable}},
		"two winners at once": {[]*Op{
			op(0, 5, Done, cas("a", 0, "ann")), op(1, 4, Done, cas("a", 0, "bob")),
		}, []string{Linearizable, NoDoubleSale}},
		"two winners of one version": {[]*Op{
			op(0, 1, Done, set("a", "x")).at(3), op(2, 5, Done, cas("a", 3, "ann")), op(2, 5, Done, cas("a", 3, "bob")),
		}, []string{Linearizable, NoDoubleSale}},
		"two winners, with a release between": {ops: []*Op{
			op(0, 1, Done, cas("a", 0, "ann")), op(2, 3, TimedOut, del("a")), op(4, 5, Done, cas("a", 0, "bob")),
		}},
		"a refusal for no reason": {[]*Op{op(0, 1, Refused, cas("a", 0, "ann"))}, []string{Linearizable}},
		"a version used again": {[]*Op{
			op(0, 1, Done, set("a", "x")).at(3), op(2, 3, Done, del("a")), op(4, 5, Done, set("a", "y")), op(6, 7, Done, sawAt("a", "y", 3)),
		}, []string{Linearizable}},
		"a version that changes by itself": {[]*Op{
			op(0, 1, Done, set("a", "x")), op(2, 3, Done, sawAt("a", "x", 3)), op(4, 5, Done, sawAt("a", "x", 4)),
		}, []string{Linearizable}},
		"half of a timed-out group": {[]*Op{
			op(0, 1, TimedOut, set("a", "x"), set("b", "x")), op(2, 3, Done, saw("a", "x")), op(4, 5, Done, saw("b", "")),
		}, []string{AllOrNothing}},
		"a torn read": {[]*Op{
			op(0, 9, Done, set("a", "x"), set("b", "x")), op(2, 3, Done, saw("a", "x"), saw("b", "")),
		}, []string{AllOrNothing}},
		"a hold that ends": {ops: []*Op{
			op(0, 1, Done, hold("a", "ann", 100)), op(900, 901, Done, saw("a", "ann")), op(902, 903, Done, hold("a", "bob", 100)),
		}},
		"a hold that ends early": {[]*Op{
			op(0, 1, Done, hold("a", "ann", 100)), op(98, 99, Done, saw("a", "")),
		}, []string{Linearizable, NoEarlyExpiry}},
		"a hold that ends late": {[]*Op{
			op(0, 1, Done, hold("a", "ann", 100)), op(1102, 1103, Done, saw("a", "ann")),
		}, []string{NoLateExpiry}},
		"a hold that comes back": {[]*Op{
			op(0, 1, Done, hold("a", "ann", 100)), op(200, 201, Done, saw("a", "")), op(202, 203, Done, saw("a", "ann")),
		}, []string{Linearizable}},
		"half a hold in one read": {[]*Op{
			op(0, 1, Done, hold("a", "ann", 100), hold("b", "ann", 100)), op(200, 201, Done, saw("a", "ann"), saw("b", "")),
		}, []string{EndsWhole}},
		"half a hold in two reads": {[]*Op{
			op(0, 1, Done, hold("a", "ann", 100), hold("b", "ann", 100)), op(200, 201, Done, saw("b", "")), op(202, 203, Done, saw("a", "ann")),
		}, []string{EndsWhole}},
		"a hold that ends between two reads": {ops: []*Op{
			op(0, 1, Done, hold("a", "ann", 100), hold("b", "ann", 100)), op(200, 201, Done, saw("a", "ann")), op(202, 203, Done, saw("b", "")),
		}},
		"half a hold left by the next winner": {[]*Op{
			op(0, 1, Done, hold("a", "ann", 100), hold("b", "ann", 100)), op(200, 201, Done, hold("b", "bob", 100)), op(202, 203, Done, saw("a", "ann")),
		}, []string{EndsWhole}},
		"half a hold that was rewritten": {[]*Op{
			op(0, 1, TimedOut, hold("a", "1", 100), hold("b", "1", 100)), op(2, 3, Done, incr("a", "2")),
			op(200, 201, Done, saw("b", "")), op(202, 203, Done, saw("a", "2")),
		}, []string{EndsWhole}},
		"a seat that leaves its hold": {ops: []*Op{
			op(0, 1, Done, hold("a", "ann", 100), hold("b", "ann", 100)), op(2, 3, Done, Access{Key: "a", Then: Expire, TTL: 100 * ms}),
			op(200, 201, Done, saw("a", "ann"), saw("b", "")),
		}},
		"two timers in one write": {ops: []*Op{
			op(0, 1, Done, hold("a", "ann", 110), hold("b", "ann", 100)), op(200, 201, Done, saw("a", "ann"), saw("b", "")),
		}},
		"an abandoned hold that applies late and ends early": {[]*Op{
			op(0, 1, Abandoned, hold("a", "ann", 3000)), op(5000, 5001, Done, saw("a", "")),
			op(5002, 5003, Done, saw("a", "ann")), op(6000, 6001, Done, saw("a", "")),
		}, []string{Linearizable}},
		"a slow hold that ends early after another's write": {[]*Op{
			op(0, 600, Done, Access{Key: "a", If: Present, Then: Set, Value: "ann", TTL: 300 * ms}),
			op(500, 501, Done, set("a", "bob")), op(700, 701, Done, saw("a", "")),
		}, []string{Linearizable}},
		"a hold that reads pass while its timer runs": {ops: []*Op{
			op(0, 1, Abandoned, hold("a", "ann", 3000)), op(5000, 5001, Done, saw("a", "")),
			op(5002, 5003, Done, saw("a", "ann")), op(7000, 7001, Done, saw("a", "")),
		}},
		"a timer that survives the sale": {[]*Op{
			op(0, 1, Done, hold("a", "ann", 100)), op(2, 3, Done, set("a", "sold")), op(200, 201, Done, saw("a", "")),
		}, []string{Linearizable, NoLostHold}},
		"a timer that is kept": {ops: []*Op{
			op(0, 1, Done, hold("a", "ann", 100)), op(2, 3, Done, Access{Key: "a", Then: Replace, Value: "x"}), op(200, 201, Done, saw("a", "")),
		}},
		"an error that applied": {[]*Op{
			op(0, 1, NotApplied, set("a", "x")), op(2, 3, Done, saw("a", "x")),
		}, []string{Linearizable, NeverApplied}},
		"timeouts either way": {ops: []*Op{
			op(0, 1, TimedOut, set("a", "x")), op(0, 1, TimedOut, set("b", "x")), op(2, 3, Done, saw("a", "x"), saw("b", "")),
		}},
		"a timeout that applies later": {[]*Op{
			op(0, 1, TimedOut, set("a", "x")), op(2, 3, Done, saw("a", "")), op(4, 5, Done, saw("a", "x")),
		}, []string{TimeoutsFinal}},
		"an abandoned write that applies later": {ops: []*Op{
			op(0, 1, Abandoned, set("a", "x")), op(2, 3, Done, saw("a", "")), op(4, 5, Done, saw("a", "x")),
		}},
		"a counter": {ops: []*Op{
			op(0, 1, Done, incr("n", "1")), op(2, 3, TimedOut, incr("n", "")), op(4, 5, Done, incr("n", "3")),
		}},
		"an increment applied twice": {[]*Op{
			op(0, 1, TimedOut, incr("n", "")), op(2, 3, Done, saw("n", "2")),
		}, []string{Linearizable}},
	} {
		t.Run(name, func(t *testing.T) {
			verdicts := Check(c.ops, Options{})
			var broken []string
			for _, v := range verdicts {
				if v.Broken > 0 {
					broken = append(broken, v.Promise)
				}
			}
			if !slices.Equal(broken, c.broken) {
				t.Errorf("broken promises are %q, want %q\n%v", broken, c.broken, verdicts.Err())
			}
			// Porcupine settles histories as small as these at once, so Check never has to guess.
			o := Options{Late: time.Second, UnderWay: 1500 * ms}
			for _, group := range partition(c.ops) {
				guessed := findWitness(group, o, time.Now().Add(time.Minute))
				if sound := searchFor(group, o, time.Minute) == porcupine.Ok; guessed != sound {
					t.Errorf("guessing finds an order: %t; Porcupine finds one: %t", guessed, sound)
				}
			}
		})
	}
}

func TestOnlyDurationsStandStillDuringAnOutage(t *testing.T) {
	outages := []Outage{{From: 9000 * ms, To: 20_000 * ms}, {From: 500 * ms, To: 3000 * ms}, {From: 2000 * ms, To: 4000 * ms},
		{To: time.Hour, Covers: func(key string) bool { return key == "elsewhere" }}}
	for name, c := range map[string]struct {
		write  Access
		seenAt time.Duration
		sound  bool
	}{
		"a duration, in time":     {hold("a", "ann", 100), 4600, true},
		"a duration, too late":    {hold("a", "ann", 100), 4602, false},
		"a long one, in time":     {hold("a", "ann", 600_000), 615_740, true},
		"a long one, too late":    {hold("a", "ann", 600_000), 615_742, false},
		"a time of day, too late": {until("a", "ann", 100), 1400, false},
	} {
		ops := []*Op{op(0, 1, Done, c.write), op(c.seenAt, c.seenAt+1, Done, saw("a", "ann"))}
		if err := Check(ops, Options{Outages: outages}).Err(); (err == nil) != c.sound {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestRunningOutOfTimeIsNoPass(t *testing.T) {
	var ops []*Op
	for i := range 40 {
		ops = append(ops, op(0, 1, Done, set("a", fmt.Sprint(i))))
	}
	ops = append(ops, op(2, 3, Done, saw("a", "0")), op(4, 5, Done, saw("a", "1")), op(0, 1, Abandoned, del("a")))
	if err := Check(ops, Options{Patience: 100 * ms}).Err(); err == nil || !strings.Contains(err.Error(), "ran out of time") {
		t.Errorf("got %v", err)
	}
}

func TestManyAbandonedWritesNeitherSwampNorExcuse(t *testing.T) {
	ops := []*Op{op(0, 1, Done, set("a", "first"))}
	for i := range 20 {
		ops = append(ops, op(2, 3, Abandoned, set("a", fmt.Sprint(i))))
	}
	ops = append(ops, op(4, 5, Done, saw("a", "first")), op(6, 7, Done, saw("a", "7")), op(8, 9, Done, saw("a", "3")))
	o := Options{Late: time.Second, Patience: time.Minute}
	if !findWitness(ops, o, time.Now().Add(o.Patience)) {
		t.Error("two of the writes explain this history")
	}
	if findWitness(append(ops, op(10, 11, Done, saw("a", "7"))), o, time.Now().Add(200*ms)) {
		t.Error("a write was allowed to apply twice")
	}
}

// This is one row of a real run, with the answers to twenty more writes left out, so it is sound. What
// became of those shows only much later. Porcupine, and a search that goes back step by step, take over a minute.
func TestARowWithManyUnansweredWritesIsQuickToCheck(t *testing.T) {
	file, err := os.ReadFile("testdata/unanswered-writes.json.gz")
	if err != nil {
		t.Fatal(err)
	}
	unpacked, err := gzip.NewReader(bytes.NewReader(file))
	if err != nil {
		t.Fatal(err)
	}
	var ops []*Op
	if err := json.NewDecoder(unpacked).Decode(&ops); err != nil {
		t.Fatal(err)
	}
	if err := Check(ops, Options{}).Err(); err != nil {
		t.Error(err)
	}
}

// A pipeline that waits out a timed-out hold, and sees it end, once took the search over a minute.
func TestLongPipelinesAreQuickToCheck(t *testing.T) {
	ops := []*Op{op(0, 1200, TimedOut, hold("a", "ann", 400)), op(1, 1300, Done, saw("a", ""))}
	for i := range time.Duration(100) {
		value := "ann"
		if i >= 40 {
			value = ""
		}
		ops = append(ops, op(10+10*i, 1301+i, Done, saw("a", value)).piped())
	}
	if err := Check(ops, Options{}).Err(); err != nil {
		t.Error(err)
	}
}

func TestCheckRefusal(t *testing.T) {
	outage := Outage{From: 100 * ms, To: 900 * ms, Lease: 500 * ms, Covers: func(key string) bool { return key == "a" }}
	for _, c := range []struct {
		op     *Op
		broken int
	}{
		{op(99, 101, Done, set("a", "x")), 0},
		{op(101, 102, Done, set("a", "x")), 1},
		{op(101, 102, Done, set("b", "x")), 0},
		{op(101, 800, TimedOut, set("a", "x")), 0},
		{op(599, 601, Done, saw("a", "")), 0},
		{op(601, 602, Done, saw("a", "")), 1},
		{op(601, 602, Refused, cas("a", 1, "x")), 1},
		{op(601, 901, Done, set("a", "x")), 0},
	} {
		if v := CheckRefusal([]*Op{c.op}, outage); v.Broken != c.broken {
			t.Errorf("%v: %d violations, want %d", c.op, v.Broken, c.broken)
		}
	}
}

func TestCheckRecovery(t *testing.T) {
	ops := []*Op{
		op(0, 1, Done, set("fine", "x"), set("unread", "x")), op(2, 3, Done, saw("unread", "x")),
		op(10, 11, Done, saw("fine", "x"), saw("stuck", "")),
		op(10, 11, NotApplied, saw("unread", "")), op(12, 13, TimedOut, set("stuck", "x")),
	}
	if v := CheckRecovery(ops, 10*ms); v.Checked != 3 || v.Broken != 2 {
		t.Errorf("got %+v", v)
	}
}

func TestViewLog(t *testing.T) {
	for name, c := range map[string]struct {
		node   string
		views  []View
		broken int
	}{
		"the same":          {"n0", []View{{7, 2, "abc"}}, 0},
		"newer":             {"n0", []View{{7, 3, "abd"}}, 0},
		"another node lags": {"n1", []View{{7, 1, "ab"}}, 0},
		"older":             {"n0", []View{{7, 1, "ab"}}, 1},
		"gone":              {"n0", nil, 1},
		"other lists":       {"n1", []View{{7, 2, "abd"}}, 1},
	} {
		var log ViewLog
		log.Observe("n0", []View{{7, 2, "abc"}})
		log.Observe(c.node, c.views)
		if v := log.Verdict(); v.Broken != c.broken {
			t.Errorf("%s: got %+v", name, v)
		}
	}
}
