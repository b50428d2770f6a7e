package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
)

// fed is a cluster with the feed "seats" of the prefix "hall:", and its group "g".
type fed struct {
	*devcluster.Cluster
	t       *testing.T
	ctx     context.Context
	gateway string
	stock   *redis.Client
}

const seats = "feed:seats"

func startFed(t *testing.T, cfg devcluster.Config, terms string) fed {
	t.Parallel()
	f := fed{Cluster: devtest.Start(t, cfg), t: t, ctx: devtest.Context(t)}
	f.tutti("feed add seats --prefix hall: " + terms)
	f.connect()
	f.do("XGROUP CREATE feed:seats g $ MKSTREAM")
	return f
}

func (f *fed) connect() {
	f.gateway = devtest.Gateway(f.t, f.Cluster).Addr
	stock := redis.NewClient(&redis.Options{Addr: f.gateway})
	f.t.Cleanup(func() { stock.Close() })
	f.stock = stock
}

func (f fed) tutti(command string) string {
	f.t.Helper()
	out, err := f.Admin(f.ctx, strings.Fields(command)...)
	devtest.Must(f.t, err)
	return out
}

func (f fed) do(commands ...string) string {
	f.t.Helper()
	return insist(f.t, f.gateway, commands...)
}

func (f fed) expect(command, start string) {
	f.t.Helper()
	if reply := f.do(command); !strings.HasPrefix(reply, start) {
		f.t.Errorf("%s gives %.300s, not %s", command, reply, start)
	}
}

func (f fed) read(consumer, id string, count int64) []redis.XMessage {
	f.t.Helper()
	streams, err := f.stock.XReadGroup(f.ctx, &redis.XReadGroupArgs{Group: "g", Consumer: consumer, Streams: []string{seats, id}, Count: count, Block: -1}).Result()
	if err == redis.Nil {
		return nil
	}
	devtest.Must(f.t, err)
	return streams[0].Messages
}

func (f fed) ack(messages ...redis.XMessage) {
	f.t.Helper()
	for _, m := range messages {
		if n, err := f.stock.XAck(f.ctx, seats, "g", m.ID).Result(); n != 1 {
			f.t.Fatalf("XACK of %v gives %d, %v", m, n, err)
		}
	}
}

// told returns some fields of each entry.
func told(messages []redis.XMessage, fields ...string) (all []string) {
	for _, m := range messages {
		var values []string
		for _, field := range fields {
			values = append(values, fmt.Sprint(m.Values[field]))
		}
		all = append(all, strings.TrimSpace(strings.Join(values, " ")))
	}
	return all
}

func (f fed) until(what string, done func() bool) {
	f.t.Helper()
	for !done() {
		if !wait.For(f.ctx, 20*time.Millisecond) {
			f.t.Fatalf("never saw that %s", what)
		}
	}
}

func (f fed) status() admin.FeedStatus {
	var list []admin.FeedStatus
	devtest.Must(f.t, json.Unmarshal([]byte(f.tutti("feed list --json")), &list))
	return list[0]
}

func TestAFeedTellsEveryChangeWithItsCauseAndItsRequest(t *testing.T) {
	f := startFed(t, devcluster.Config{Nodes: 1, Ensembles: 16}, "--max-memory 16MB")
	history := func(want int) (all []redis.XMessage) {
		f.until("all the entries have come", func() bool {
			some := f.read("c", ">", 0)
			f.ack(some...)
			all = append(all, some...)
			return len(all) >= want
		})
		slices.SortStableFunc(all, func(a, b redis.XMessage) int {
			return strings.Compare(a.Values["key"].(string), b.Values["key"].(string))
		})
		return all
	}
	began := time.Now()
	for _, command := range []string{"SET elsewhere 1", "SET hall:{a}1 x", "DEL hall:{a}1", "DEL hall:{a}absent", "ONCE {a}once SET hall:{a}2 y",
		"CAS.DO order IFVER hall:{b}1 0 SET hall:{b}1 ann IFVER hall:{c}1 0 SET hall:{c}1 ann",
		"CAS.DO refused IFVER hall:{d}1 0 SET hall:{d}1 bob IFVER hall:{c}1 0 SET hall:{c}1 bob",
		"CAS.DO refund IFEQ hall:{b}1 ann DEL hall:{b}1 IFEQ hall:{c}1 ann", "SET hall:{e}1 hold PX 50", "POOL.SET hall:{p} 5", "POOL.TAKE hall:{p} hall:{p}ann 2"} {
		f.do(command)
	}
	want := []string{"hall:{a}1 set x", "hall:{a}1 deleted", "hall:{a}2 set y {a}once", "hall:{b}1 set ann order", "hall:{b}1 deleted  refund", "hall:{c}1 set ann order",
		"hall:{e}1 set hold", "hall:{e}1 expired", "hall:{p} set 5", "hall:{p} set 5", "hall:{p}ann set 2"}
	all := history(len(want))
	if got := told(all, "key", "cause", "value", "request"); !slices.Equal(got, want) {
		t.Fatalf("the feed has %q", got)
	}
	if stored := f.do("CAS.GET hall:{c}1"); stored != fmt.Sprint("[[ann ", all[5].Values["version"], "]]") {
		t.Errorf("the key is %s, and its entry %v", stored, all[5])
	}
	at, _ := strconv.ParseInt(all[6].Values["time"].(string), 10, 64)
	ends, _ := strconv.ParseInt(all[6].Values["expires"].(string), 10, 64)
	if at < began.UnixMilli()-250 || at > time.Now().UnixMilli()+250 || ends-at < 49 || ends-at > 51 || !strings.HasPrefix(all[6].ID, fmt.Sprint(at, "-")) {
		t.Errorf("a hold of 50 ms, made after %d, is %v", began.UnixMilli(), all[6])
	}

	// Nothing else sees what the feed has stored.
	f.expect("DBSIZE", "9")
	for key, err := range dialWith(t, client.Options{Addrs: f.Address()}).Scan(f.ctx, "\x00*") {
		t.Errorf("SCAN finds %q, %v", key, err)
	}

	f.do("XGROUP SETID feed:seats g 0")
	if again := history(len(want)); !slices.EqualFunc(all, again, func(a, b redis.XMessage) bool { return a.ID == b.ID && maps.Equal(a.Values, b.Values) }) {
		t.Errorf("a replay gives %v, after %v", again, all)
	}
}

func TestAGroupKeepsAKeysEntriesInOrderAmongItsConsumers(t *testing.T) {
	f := startFed(t, devcluster.Config{Nodes: 1, Ensembles: 4}, "--max-memory 16MB")
	f.do("SET hall:{a}k 1", "SET hall:{a}k 2", "SET hall:{a}other 1", "SET hall:{a}k 3")
	is := func(messages []redis.XMessage, want ...string) []redis.XMessage {
		t.Helper()
		if got := told(messages, "key", "value"); !slices.Equal(got, want) {
			t.Fatalf("got %q, not %q", got, want)
		}
		return messages
	}
	claim := func(consumer, from string, count int64) []redis.XMessage {
		messages, _, err := f.stock.XAutoClaim(f.ctx, &redis.XAutoClaimArgs{Stream: seats, Group: "g", Consumer: consumer, Start: from, Count: count}).Result()
		devtest.Must(t, err)
		return messages
	}
	first := is(f.read("ann", ">", 2), "hall:{a}k 1", "hall:{a}k 2")
	f.connect() // The group is the same through another gateway.
	f.ack(is(f.read("bob", ">", 0), "hall:{a}other 1")...)
	is(f.read("bob", ">", 0))
	is(f.read("ann", ">", 0))
	is(f.read("ann", first[0].ID, 0))
	is(f.read("ann", ">", 0))
	f.expect("XREADGROUP GROUP g ann NOACK STREAMS feed:seats >", "<nil>")
	// A page may pass the entries of those before it, and may be asked for again.
	is(f.read("ann", "0", 1), "hall:{a}k 1")
	is(f.read("ann", first[0].ID, 1), "hall:{a}k 2")
	is(f.read("ann", first[0].ID, 1), "hall:{a}k 2")
	is(f.read("ann", first[1].ID, 1))
	is(f.read("ann", ">", 0))
	is(f.read("ann", "0", 0), "hall:{a}k 1", "hall:{a}k 2")
	is(claim("bob", first[1].ID, 5))
	f.expect("XCLAIM feed:seats g bob 0 "+first[1].ID, "[]")
	f.expect("XCLAIM feed:seats g eve 0 "+first[0].ID+" JUSTID", "["+first[0].ID+"]")
	is(claim("bob", "0", 1), "hall:{a}k 1")
	is(f.read("ann", "0", 0))
	f.expect("XPENDING feed:seats g", fmt.Sprintf("[2 %s %s [[ann 1] [bob 1]]]", first[0].ID, first[1].ID))
	f.expect("XPENDING feed:seats g IDLE 600000 - + 10", "[]")
	f.expect("XAUTOCLAIM feed:seats g eve 600000 0", "[0-0 [] []]")
	f.expect("XGROUP DELCONSUMER feed:seats g bob", "ERR the consumer has pending")
	if p := f.stock.XPendingExt(f.ctx, &redis.XPendingExtArgs{Stream: seats, Group: "g", Start: "-", End: "+", Count: 9, Consumer: "bob"}).Val(); len(p) != 1 || p[0].RetryCount != 4 {
		t.Errorf("bob has %v", p)
	}
	f.ack(first[0])
	f.ack(is(f.read("ann", "0", 0), "hall:{a}k 2")...)
	last := is(f.read("bob", ">", 0), "hall:{a}k 3")

	// Each XACK of a pipeline has its own count, although they share a write.
	f.do("MSET hall:1 1 hall:2 1 hall:3 1")
	more, pipe := f.read("bob", ">", 0), f.stock.Pipeline()
	for _, ids := range [][]string{{more[0].ID}, {more[1].ID, more[0].ID, last[0].ID}, {"1-1"}, {"x"}, {more[1].ID}} {
		pipe.XAck(f.ctx, seats, "g", ids...)
	}
	replies, _ := pipe.Exec(f.ctx)
	for i, want := range []int64{1, 2, 0, 0, 0} {
		if got, err := replies[i].(*redis.IntCmd).Result(); got != want || (err != nil) != (i == 3) {
			t.Errorf("XACK %d of a pipeline gives %d, %v", i, got, err)
		}
	}

	time.AfterFunc(100*time.Millisecond, func() { f.stock.Set(f.ctx, "hall:late", 1, 0) })
	f.expect("XREADGROUP GROUP g eve BLOCK 0 NOACK STREAMS feed:seats >", "[[feed:seats [[")
	f.expect("XPENDING feed:seats g", "[1 ")
	for command, refusal := range map[string]string{
		"XGROUP CREATE feed:seats g 0": "BUSYGROUP", "XGROUP CREATE feed:none g 0 MKSTREAM": "NOGROUP", "XGROUP CREATE mine g 0": "ERR the only streams",
		"XGROUP CREATE feed:seats h 5-5": "ERR a group starts", "XACK feed:seats h 1-1": "NOGROUP", "XACK feed:seats g x": "ERR Invalid stream ID", "XACK feed:seats g 1-16383": "0",
		"XREADGROUP GROUP g c STREAMS feed:seats feed:b > >": "ERR XREADGROUP takes one", "XREADGROUP GROUP g c BLOCK -1 STREAMS feed:seats >": "ERR the time",
		"XREADGROUP COUNT 1 BLOCK 1 STREAMS feed:seats >": "ERR the name", "XPENDING feed:seats g - +": "ERR syntax", "XAUTOCLAIM feed:seats g c 0 0 COUNT 0": "ERR COUNT",
	} {
		f.expect(command, refusal)
	}
	f.expect("XGROUP DESTROY feed:seats g", "1")
	f.expect("XGROUP DESTROY feed:seats g", "0")
}

// Redis 7.0 gives the same counts.
func TestEachReadOfAPendingEntryIsADelivery(t *testing.T) {
	f := startFed(t, devcluster.Config{Nodes: 1, Ensembles: 4}, "--max-memory 16MB")
	f.do("SET hall:{a}1 x", "SET hall:{a}2 x")
	entries := f.read("ann", ">", 0)
	rereads := func(id string, want int64) {
		t.Helper()
		for range 3 {
			f.read("ann", id, 0)
		}
		p := f.stock.XPendingExt(f.ctx, &redis.XPendingExtArgs{Stream: seats, Group: "g", Start: entries[1].ID, End: "+", Count: 1}).Val()
		if len(p) != 1 || p[0].RetryCount != want {
			t.Fatalf("after three reads from %s the entry is %v, and not delivered %d times", id, p, want)
		}
	}
	rereads("0", 4)
	f.read("ann", "0", 1)
	rereads(entries[0].ID, 7)
	f.ack(entries[0])
	f.expect("XCLAIM feed:seats g bob 0 "+entries[1].ID+" JUSTID", "["+entries[1].ID)
	f.expect("XAUTOCLAIM feed:seats g ann 0 0 JUSTID", "[0-0 ["+entries[1].ID)
	rereads(entries[0].ID, 10)
}

func TestAFullFeedRefusesNoWriteAndItsLaggingGroupGetsAnError(t *testing.T) {
	f := startFed(t, devcluster.Config{Nodes: 1, Ensembles: 64, ServeArgs: []string{"--memory-limit", "32MB"}}, "--max-memory 4MB")
	if _, err := f.Admin(f.ctx, "feed", "add", "seats", "--prefix", "hall:", "--max-memory", "1TB"); err == nil || !strings.Contains(err.Error(), "can spare only") {
		t.Errorf("a feed without room gives %v", err)
	}
	write := func(count int) {
		for range count / 100 {
			pipe := f.stock.Pipeline()
			for range 100 {
				pipe.Set(f.ctx, "hall:busy", strings.Repeat("x", 500), 0)
			}
			_, err := pipe.Exec(f.ctx)
			devtest.Must(t, err)
		}
	}
	// One ensemble may have most of the feed.
	write(3000)
	if s := f.status(); s.Entries != 3000 || s.Groups[0].Lag != 3000 || s.Groups[0].Gap || !strings.Contains(f.tutti("status"), "FAR BEHIND") {
		t.Errorf("a feed that is over half full is %+v", s)
	}
	write(80_000)
	f.until("the feed is trimmed", func() bool { return f.status().Memory <= 4e6 })
	if s := f.status(); s.Memory < 3e6 || !s.Groups[0].Gap {
		t.Errorf("the full feed is %+v", s)
	}
	for range 2 {
		f.expect("XREADGROUP GROUP g c COUNT 1 STREAMS feed:seats >", "FEEDGAP")
	}
	for _, err := range dialWith(t, client.Options{Addrs: f.Address()}).Group("seats", "g").Entries(f.ctx, client.Consumer{Name: "c"}) {
		if !errors.Is(err, client.ErrGap) {
			t.Fatalf("the Go client gives %v", err)
		}
	}
	f.do("XGROUP SETID feed:seats g 0")
	if got := f.read("c", ">", 5); len(got) != 5 {
		t.Fatalf("after SETID the group gets %v", got)
	}

	// What is trimmed now has been delivered, and its ensemble is idle.
	f.do("XGROUP SETID feed:seats g $", "SET hall:last 1")
	f.read("c", ">", 0)
	f.read("c", ">", 0)
	f.tutti("feed add seats --prefix hall: --keep 1s")
	if out := f.tutti("feed add seats --prefix hall: --max-memory 5MB"); !strings.Contains(out, "for 1s or 4.8 MiB") {
		t.Errorf("a resize gives %s", out)
	}
	f.until("old entries are trimmed", func() bool { return f.status().Entries == 0 })
	f.expect("XREADGROUP GROUP g d BLOCK 30000 STREAMS feed:seats >", "FEEDGAP")
	f.expect("XREADGROUP GROUP g c STREAMS feed:seats 0", "FEEDGAP")
	f.expect("XAUTOCLAIM feed:seats g d 0 0", "FEEDGAP")

	write(1000)
	f.tutti("feed remove seats")
	f.until("nothing is left of the feed", func() bool { return strings.Contains(f.tutti("status"), "keys       2 in 519 B") })
	f.expect("XREADGROUP GROUP g c STREAMS feed:seats >", "NOGROUP")
}

func TestAGroupGetsEveryEntryAfterItHasHadTooManyPending(t *testing.T) {
	const entries, most = 60_000, 50_000
	f := startFed(t, devcluster.Config{Nodes: 1, Ensembles: 256}, "--max-memory 100MB")
	written, got := 0, 0
	write := func(count int) {
		pipe := f.stock.Pipeline()
		for end := written + count; written < end; written++ {
			pipe.Set(f.ctx, fmt.Sprint("hall:", written), 1, 0)
		}
		_, err := pipe.Exec(f.ctx)
		devtest.Must(t, err)
	}
	ack := func(messages []redis.XMessage) {
		for some := range slices.Chunk(messages, 10_000) {
			var ids []string
			for _, m := range some {
				ids = append(ids, m.ID)
			}
			got += int(f.stock.XAck(f.ctx, seats, "g", ids...).Val())
		}
	}
	// Every ensemble then has a position, with nothing pending.
	for written < 5000 {
		write(1000)
	}
	ack(f.read("c", ">", 0))
	for written < 5000+entries {
		write(1000)
	}
	var pending []redis.XMessage
	for len(pending) < most {
		pending = append(pending, f.read("c", ">", 7000)...)
	}
	f.expect("XREADGROUP GROUP g c STREAMS feed:seats >", "ERR the group has as many pending")
	for ; len(pending) > 0; pending = f.read("c", ">", 0) {
		ack(pending)
	}
	if got != written {
		t.Errorf("the group has had %d of %d entries", got, written)
	}
}

func TestTheLargestWriteIsRecordedTwiceAndReadInParts(t *testing.T) {
	f := startFed(t, devcluster.Config{Nodes: 3, Ensembles: 4}, "--max-memory 100MB")
	f.tutti("feed add second --prefix h --max-memory 100MB")
	if _, err := f.Admin(f.ctx, "feed", "add", "third", "--prefix", "hall:a", "--max-memory", "1MB"); err == nil || !strings.Contains(err.Error(), "would all record") {
		t.Errorf("a third feed of the same keys gives %v", err)
	}
	c, want := dialWith(t, client.Options{Addrs: f.Address(), Timeout: time.Minute}), map[string]string{}
	for _, tag := range []string{"a", "b", "c"} {
		var items []client.Item
		for i := range 8 {
			key, value := fmt.Sprintf("hall:{%s}%d", tag, i), strings.Repeat(fmt.Sprint(i), 1<<20-64)
			items, want[key] = append(items, client.Item{Key: key, Value: []byte(value)}), value
		}
		// A busy machine may not commit 24 MiB in time. A repeat is refused if the first did apply.
		f.until("the write has applied", func() bool {
			_, err := c.CompareAndSet(f.ctx, 0, items...)
			return err == nil || errors.Is(err, client.ErrRefused)
		})
	}
	for _, id := range []string{">", "0"} {
		got := map[string]string{}
		for some := f.read("c", id, 0); len(some) > 0; some = f.read("c", id, 0) {
			for _, m := range some {
				got[m.Values["key"].(string)] = m.Values["value"].(string)
			}
			if len(some) > 9 {
				t.Errorf("one reply has %d MiB", len(some))
			}
			if id != ">" {
				id = some[len(some)-1].ID
			}
		}
		if !maps.Equal(got, want) {
			t.Errorf("reading up to %s gives %v", id, slices.Sorted(maps.Keys(got)))
		}
	}
}

func TestAGroupGetsAnErrorAfterALossOfData(t *testing.T) {
	f := startFed(t, devcluster.Config{Nodes: 3, Peers: 1, Ensembles: 6}, "--max-memory 4MB")
	// Some of these lose their home, and others only some of their entries.
	names := []string{"a", "b", "c", "d", "e", "f", "h"}
	for _, name := range names {
		f.tutti("feed add " + name + " --max-memory 1MB --prefix " + name)
		f.do("XGROUP CREATE feed:" + name + " g $")
	}
	root, err := f.LocateRoot(f.ctx)
	devtest.Must(t, err)
	lost := slices.DeleteFunc(slices.Clone(f.Nodes()), func(n *devcluster.Node) bool { return n == root.Leader })[0]
	lost.Kill()
	f.tutti("recover --lost " + lost.Name + " --yes")
	f.tutti("recover --accept-data-loss --yes")
	if s := f.status(); s.Recording != s.Ensembles {
		t.Errorf("after the recovery, the feed is %+v", s)
	}
	f.tutti("open")
	f.connect()
	created := map[string]bool{}
	for _, name := range names {
		f.tutti("feed add " + name + " --max-memory 1MB --prefix " + name)
		created[f.do("XGROUP CREATE feed:" + name + " g $")[:2]] = true
		f.expect("XREADGROUP GROUP g c STREAMS feed:"+name+" >", "FEEDGAP")
		f.do("XGROUP SETID feed:"+name+" g $", "SET "+name+"1 x")
		f.expect("XREADGROUP GROUP g c STREAMS feed:"+name+" >", "[[feed:"+name)
	}
	if !created["OK"] || !created["BU"] {
		t.Errorf("the loss should take some groups and leave others, but XGROUP CREATE gives only %v", created)
	}
}

func TestAReaderIsNotToldThatItIsUpToDateWhileAnEnsembleIsDown(t *testing.T) {
	f := startFed(t, devcluster.Config{Nodes: 3, Peers: 1, Ensembles: 12}, "--max-memory 4MB")
	c := dialWith(t, client.Options{Addrs: f.Address()})
	away := slices.DeleteFunc(slices.Clone(f.Nodes()), func(n *devcluster.Node) bool { return n.Addr == c.Leader(seats) })[0]
	keyAt := func(onAway bool) string {
		for i := 0; ; i++ {
			if key := fmt.Sprint("hall:", i); (c.Leader(key) == away.Addr) == onAway {
				return key
			}
		}
	}
	far, near := keyAt(true), keyAt(false)
	f.do("SET " + far + " 1")
	f.read("c", ">", 0)
	f.do("SET " + near + " 0")
	f.read("c", ">", 0)
	away.Freeze()
	if got := f.read("c", "0", 1); !slices.Equal(told(got, "key"), []string{near}) {
		t.Fatalf("the pending entries that can be had are %v", got)
	} else {
		f.ack(got...)
	}
	f.expect("XAUTOCLAIM feed:seats g d 0 0", "[0-0 [] []]")
	f.expect("XREADGROUP GROUP g c STREAMS feed:seats 0", "[[feed:seats []]]")
	for range 3 {
		f.do("SET " + near + " 1")
		got := f.read("c", ">", 0)
		if f.ack(got...); !slices.Equal(told(got, "key"), []string{near}) {
			t.Errorf("beside an ensemble that is down, the reader gets %v", got)
		}
	}
	if err := f.stock.Do(f.ctx, "XREADGROUP", "GROUP", "g", "c", "BLOCK", 50, "STREAMS", seats, ">").Err(); !redis.HasErrorPrefix(err, "NOTAPPLIED") {
		t.Errorf("with nothing to deliver, the reader gets %v", err)
	}
	away.Thaw()
	if got := f.do("XREADGROUP GROUP g c BLOCK 0 STREAMS feed:seats >"); !strings.Contains(got, far) {
		t.Errorf("the entry that was passed over does not come: %s", got)
	}
}

func TestAFeedsReadersAreHeldToTheirPrefixesAndRoles(t *testing.T) {
	t.Parallel()
	s := startSecured(t, devcluster.Config{Nodes: 1, Ensembles: 4, Credentials: newCredentials(t)})
	s.run("feed add seats --prefix hall: --max-memory 1MB")
	gateway := devtest.Gateway(t, s.Cluster)
	user := func(name, rights string) *redis.Client {
		options := &redis.Options{Addr: gateway.Addr, Username: name, Password: s.run("user add " + name + " " + rights)}
		c := redis.NewClient(options)
		t.Cleanup(func() { c.Close() })
		return c
	}
	shop, finance, search, tenant := user("shop", "--role write"), user("finance", "--role read --prefix hall:"), user("search", "--role read"), user("tenant", "--role write --prefix hall:a")
	for _, step := range []struct {
		who           *redis.Client
		command, want string
	}{
		{finance, "XGROUP CREATE feed:seats own $", "^OK"}, {shop, "XGROUP CREATE feed:seats shops $", "^OK"}, {tenant, "XGROUP CREATE feed:seats mine $", "^NOPERM"},
		{shop, "CAS.DO secret SET hall:b sold", `^\[1`}, {shop, "XREADGROUP GROUP shops c STREAMS feed:seats >", "hall:b .* request secret cause"},
		{tenant, "XREADGROUP GROUP own c STREAMS feed:seats >", "^NOPERM"}, {tenant, "XPENDING feed:seats shops", "^NOPERM"},
		{search, "XREADGROUP GROUP own c STREAMS feed:seats >", "^NOPERM"}, {search, "XACK feed:seats shops 1-1", "^NOPERM"}, {search, "XGROUP DESTROY feed:seats own", "^NOPERM"},
		{finance, "XREADGROUP GROUP own c STREAMS feed:seats >", "hall:b .* request  cause"}, {shop, "XGROUP DESTROY feed:seats own", "^1"},
	} {
		reply, err := s.do(step.who, "%s", step.command).Result()
		if err != nil {
			reply = err
		}
		if got := fmt.Sprint(reply); !regexp.MustCompile(step.want).MatchString(got) {
			t.Errorf("%s gets %s for %s", step.who.Options().Username, got, step.command)
		}
	}
}

// mirror is a copy of some keys, made from a feed.
type mirror struct {
	mu   sync.Mutex
	keys map[string]client.Entry
	seen map[string]bool
}

func (m *mirror) apply(t *testing.T, entries []client.Entry) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, e := range entries {
		if m.seen[e.ID] {
			continue
		}
		// A counter shows an entry that is missing.
		last := m.keys[e.Key]
		count, _ := strconv.Atoi(string(last.Value))
		if e.Version < last.Version || strings.Contains(e.Key, "count") && string(e.Value) != strconv.Itoa(count+1) {
			t.Errorf("%+v follows %+v", e, last)
		}
		m.keys[e.Key], m.seen[e.ID] = e, true
	}
}

func TestAFeedRebuildsTheKeysThroughKillsPausesAndARebalance(t *testing.T) {
	f := startFed(t, devcluster.Config{Nodes: 3, Ensembles: 32}, "--max-memory 200MB")
	c := dialWith(t, client.Options{Addrs: f.Address()})
	selling, stopSelling := context.WithCancel(f.ctx)
	reading, stopReading := context.WithCancel(f.ctx)
	var sellers, readers sync.WaitGroup
	defer readers.Wait()
	defer stopReading()
	defer stopSelling()
	for range 6 {
		sellers.Go(func() {
			seat := func() string { return fmt.Sprintf("hall:{%d}:%d", rand.N(20), rand.N(5)) }
			for wait.For(selling, time.Millisecond) {
				names := strings.NewReplacer("$a", seat(), "$b", seat(), "#", fmt.Sprint("r", rand.Uint64()))
				command := []string{"INCR hall:count" + fmt.Sprint(rand.N(10)), "CAS.DO # IFVER $a 0 SET $a hold PX 300 IFVER $b 0 SET $b hold PX 300",
					"CAS.DO # IFEQ $a hold SET $a sold IFEQ $b hold SET $b sold", "DELIFEQ $a sold", "POOL.TAKE hall:{p} hall:{p}# 1 OF 9 PX 200"}[rand.N(5)]
				c.Do(f.ctx, strings.Fields(names.Replace(command))...) // The feed must agree with the keys, whatever becomes of it.
			}
		})
	}
	copied := &mirror{keys: map[string]client.Entry{}, seen: map[string]bool{}}
	for i := range 3 {
		reader := dialWith(t, client.Options{Addrs: f.Address()})
		readers.Go(func() {
			for life := 0; reading.Err() == nil; life++ {
				for entries, err := range reader.Group("seats", "g").Entries(reading, client.Consumer{Name: fmt.Sprint(i, "-", life), Batch: 50, ClaimAfter: time.Second}) {
					if err != nil && reading.Err() == nil {
						t.Error(err)
						return
					}
					if rand.N(200) == 0 {
						break // It dies with its batch, which another must claim.
					}
					copied.apply(t, entries)
				}
			}
		})
	}
	for _, n := range f.Nodes() {
		n.Kill()
		time.Sleep(700 * time.Millisecond)
		devtest.Must(t, n.Start(f.ctx))
		devtest.Must(t, f.WaitHealthy(f.ctx))
		n.Freeze()
		time.Sleep(time.Second)
		n.Thaw()
	}
	_, err := f.Add(f.ctx, 2)
	devtest.Must(t, err)
	f.tutti("rebalance --wait")
	stopSelling()
	sellers.Wait()

	difference := "none yet"
	defer func() { t.Logf("%d entries; the last difference was %s", len(copied.seen), difference) }()
	f.until("the copy equals the keys", func() bool {
		copied.mu.Lock()
		keys := maps.Clone(copied.keys)
		copied.mu.Unlock()
		for key, err := range c.Scan(f.ctx, "hall:*") {
			devtest.Must(t, err)
			item, err := c.Get(f.ctx, key)
			if e := keys[key]; err != nil || e.Cause != "set" || e.Version != item.Version || string(e.Value) != string(item.Value) {
				difference = fmt.Sprintf("%+v against %+v", e, item)
				return false
			}
			delete(keys, key)
		}
		maps.DeleteFunc(keys, func(_ string, e client.Entry) bool { return e.Cause != "set" })
		difference = fmt.Sprint(keys)
		return len(keys) == 0
	})
}
