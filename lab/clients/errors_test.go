package clients

import (
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/lab/devtest"
)

// eachServed is eachBuyer for the clients that gateways serve.
func eachServed(t *testing.T, test func(t *testing.T, library buyerLibrary, kind string)) {
	eachBuyer(t, func(t *testing.T, library buyerLibrary, kind string) {
		if !library.refusedMap(kind) {
			test(t, library, kind)
		}
	})
}

// keepsItsPlace checks that the next reply which a client passes on is that of its own command.
func keepsItsPlace(t *testing.T, send sender, after string) {
	t.Helper()
	ctx, tries := devtest.Context(t), 0
	devtest.Must(t, devcluster.Until(ctx, 20*time.Millisecond, func() error {
		tries++
		word := fmt.Sprint("echo", tries, rand.Text())
		reply, err := send(ctx, "send", "-", "ECHO,"+word)
		if err == nil && reply != word {
			t.Fatalf("after %s, ECHO gives %v", after, reply)
		}
		return err
	}))
}

// losesReason reports whether the gateway closes the connection at that step's error, so that the library cannot pass it on.
func (l buyerLibrary) losesReason(step string) bool {
	if step == "tally" {
		return l.name == "phpredis"
	}
	return (step == "mget" || step == "scan") && (l.name == "phpredis" || l.name == "redis-py 4")
}

func TestEveryLibraryThrowsAtEachKindOfErrorAndKeepsItsPlace(t *testing.T) {
	t.Parallel()
	shareOneSlot(t)
	reads := [][]string{{"browse", "f"}, {"mget", "f,{f}2"}, {"scan", "-"}, {"send", "CAS.GET,f"}}
	writes := [][]string{{"count", "f"}, {"del", "f"}, {"tally", "f"}, {"eval", "return(redis.call('incr',KEYS[1]))"}, {"send", "CAS.SET,{f}seat,0,ann"}}
	failures := []struct {
		outcome kv.Outcome
		says    string
		steps   [][]string
	}{
		{kv.NoQuorum, "NOTAPPLIED", slices.Concat(reads, writes)},
		{kv.Unknown, "TIMEOUT", writes},
		{kv.Full, "out of memory", writes}, // Some libraries leave out the word OOM.
		{kv.PrefixClosed, "PREFIXCLOSED", slices.Concat(reads, writes)},
		{kv.TooLarge, "at most", writes[:4]},
	}
	eachServed(t, func(t *testing.T, library buyerLibrary, kind string) {
		s := newStall(t, library, kind)
		s.open()
		for _, f := range failures {
			s.fail(f.outcome)
			for _, step := range f.steps {
				reply, err := s.step(step[0], "-", step[1])
				if err == nil || !strings.Contains(strings.ToLower(err.Error()), strings.ToLower(f.says)) && !library.losesReason(step[0]) {
					t.Errorf("at %s, %v gives %v, %v", f.says, step, reply, err)
				}
				keepsItsPlace(t, s.send, fmt.Sprint(f.says, step))
			}
		}
	})
}

func TestNoLibrarySplitsACommandOrTakesItsRefusalForAnAnswer(t *testing.T) {
	t.Parallel()
	gateway := startGateway(t, devtest.Start(t, devcluster.Config{Nodes: 1, Ensembles: 4, Lease: 2 * time.Second}))
	eachServed(t, func(t *testing.T, library buyerLibrary, kind string) {
		ctx, send, other := devtest.Context(t), library.start(t, gateway, kind), dialRaw(t, gateway)
		own := strings.ReplaceAll(t.Name(), " ", "-")
		cart, seat := own+"cart", own+"seat"
		other.do(t, "SET", cart, "x")
		other.do(t, "CAS.SET", seat, "0", "sold")
		_, err := send(ctx, "open", "-")
		devtest.Must(t, err)
		for _, step := range [][]string{
			{"del", cart + "," + seat}, {"del", cart + "," + numbered("seat", 100)}, {"send", "UNLINK," + cart + "," + seat},
			{"send", "MSET," + cart + ",y," + seat + ",y"}, {"mget", cart + "," + numbered("seat", 5000)}, {"eval", "error('failed')"},
		} {
			if reply, err := send(ctx, step[0], "-", step[1]); err == nil {
				t.Errorf("%.100v is refused, and gives %.100v", step, reply)
			}
			if left := other.do(t, "GET", cart)[0]; left != `$"x"` {
				t.Fatalf("%.100v is refused, and has left %s", step, left)
			}
		}
	})
}

// Each library has its defaults, so it may send the transaction again. But it must pass on nothing that it has not been told.
func TestEveryLibraryKeepsItsPlaceAfterAResetInMidReply(t *testing.T) {
	t.Parallel()
	shareOneSlot(t)
	eachServed(t, func(t *testing.T, library buyerLibrary, kind string) {
		s := newStall(t, library, kind)
		s.open("hasty", "2000")
		s.atLeader("SET", "f", "ann's")
		for _, c := range []struct{ step, words, after, want string }{
			{"browse", "f", "ann", "ann's"},
			{"mget", "f,f", "ann's\r\n", "[ann's ann's]"},
			{"send", "MGET,f,f", "ann's\r\n", "[ann's ann's]"},
			{"send", "GET,f", "ann", "ann's"},
		} {
			for s.path.last.Store(&c.after); s.path.last.Load() != nil; keepsItsPlace(t, s.send, c.step) {
				if reply, err := s.step(c.step, "-", c.words); err == nil && fmt.Sprint(reply) != c.want {
					t.Errorf("%s %s gives %v", c.step, c.words, reply)
				}
			}
		}
	})
}

// The pause outlasts the timeouts of most libraries that have one. Every other seat is Bob's.
func TestEveryLibraryKeepsItsPlaceAfterItsOwnTimeout(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devcluster.Config{Nodes: 1, Ensembles: 4, Lease: 2 * time.Second})
	for name, resends := range map[string]bool{"it sends its request again": true, "it has sent nothing more": false} {
		gateway := devtest.Gateway(t, cluster)
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			shareOneSlot(t)
			var opened sync.WaitGroup
			opened.Add(len(buyerLibraries))
			thawed := make(chan struct{})
			freeze := sync.OnceFunc(func() {
				opened.Wait()
				gateway.Freeze()
				time.AfterFunc(6*time.Second, func() {
					gateway.Thaw()
					close(thawed)
				})
			})
			eachBuyer(t, func(t *testing.T, library buyerLibrary, kind string) {
				if kind != "plain" {
					return
				}
				ctx, send := devtest.Context(t), library.start(t, gateway.Addr, kind)
				own := strings.NewReplacer(" ", "-", ",", "").Replace(t.Name())
				dialRaw(t, gateway.Addr).do(t, "CAS.SET", own+"1", "0", "bob")
				_, err := send(ctx, "open", "hasty", "2000")
				opened.Done()
				devtest.Must(t, err)
				freeze()
				if !resends {
					_, _ = send(ctx, "send", "-", "CAS.GET,"+own)
					<-thawed
					time.Sleep(300 * time.Millisecond)
				}
				holdInTurn(t, send, own)
				<-thawed
			})
		})
	}
}

// The gateway has sent the writes on when it freezes. None of these libraries gives up so soon by itself.
func TestAStallOfAGatewayMakesNoLibraryRunAWriteAgain(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devcluster.Config{Nodes: 1, Ensembles: 1, Lease: 2 * time.Second})
	gateway, node := devtest.Gateway(t, cluster), cluster.Nodes()[0]
	ctx, other := devtest.Context(t), dialRaw(t, gateway.Addr)
	other.do(t, "HELLO", "2")
	steps := map[string]func(){}
	for _, library := range buyerLibraries {
		if library.name != "redis-py 4" && library.name != "redis-rb" {
			continue
		}
		for _, step := range [][]string{{"count", ""}, {"series", ""}, {"send", "APPEND,"}} {
			key, send := strings.ReplaceAll(library.name+step[0], " ", "-"), library.start(t, gateway.Addr, "plain")
			_, err := send(ctx, "open", "-")
			devtest.Must(t, err)
			keepsItsPlace(t, send, "connecting")
			steps[key] = func() { _, _ = send(ctx, step[0], "-", step[1]+key+map[string]string{"send": ",0"}[step[0]]) }
		}
	}
	var running sync.WaitGroup
	node.Freeze()
	for _, step := range steps {
		running.Go(step)
	}
	time.Sleep(100 * time.Millisecond)
	gateway.Freeze()
	node.Thaw()
	time.Sleep(3 * time.Second)
	gateway.Thaw()
	running.Wait()
	for key := range steps {
		if value := other.do(t, "GET", key)[0]; value == `$"8484"` || value == `$"00"` || strings.Count(value, ",1,") > 1 {
			t.Errorf("%s is %s", key, value)
		}
	}
}

// holdInTurn asks by the manual's pattern for a free seat, and then for one that is taken.
func holdInTurn(t *testing.T, send sender, prefix string) {
	for i, want := range []string{"[1 ", "[0 1]"} {
		seat := fmt.Sprint(prefix, i)
		reply, err := send.persist(devtest.Context(t), "send", "-", fmt.Sprintf("CAS.DO,req:%[1]s,IFVER,%[1]s,0,SET,%[1]s,ann", seat))
		if !strings.HasPrefix(fmt.Sprint(reply), want) {
			t.Errorf("the hold of seat %d gives %v, %v", i, reply, err)
		}
	}
}

// numbered returns so many keys, with commas between.
func numbered(prefix string, count int) string {
	var keys []string
	for i := range count {
		keys = append(keys, fmt.Sprint(prefix, i))
	}
	return strings.Join(keys, ",")
}

func TestNoLibraryTakesARefusedReadForAnAnswer(t *testing.T) {
	t.Parallel()
	gateway := startGateway(t, devtest.Start(t, devcluster.Config{Nodes: 1, Ensembles: 4, Lease: 2 * time.Second}))
	setUp := dialRaw(t, gateway)
	for key := range strings.SplitSeq(numbered("large", 9)+",{row}large", ",") {
		devtest.Must(t, devcluster.Until(devtest.Context(t), 50*time.Millisecond, func() error {
			if reply := setUp.do(t, "SET", key, strings.Repeat("v", 1<<20))[0]; reply != "+OK" {
				return errors.New(reply)
			}
			return nil
		}))
	}
	longKey := strings.Repeat("k", 1025)
	// In capitals, a failed MGET would end the connection of a client that may be phpredis.
	refusals := []struct{ step, words, says string }{
		{"browse", longKey, "a key may hold"},
		{"send", "CAS.GET," + longKey, "a key may hold"},
		{"send", "CAS.GET," + numbered("{row}", 4097), "may name at most"},
		{"send", "CAS.GET,a,b", "same slot"},
		{"send", "CAS.WAIT,-1,a,0", "time to wait"},
		{"send", "POOL.GET,{row}large", "not a pool"},
		{"send", "EXISTS," + numbered("seat", 4097), "may name at most"},
		{"send", "mget," + numbered("seat", 4097), "may name at most"},
		{"send", "mget," + numbered("large", 9), "may return at most"},
		{"send", "mget" + strings.Repeat(",{row}large", 33), "would exceed"},
		{"send", "EVAL_RO,repeat(function()end)()until(false),1,a", "it was stopped"},
		{"send", "EVAL,repeat(function()end)()until(false),1,a", "it was stopped"},
	}
	for _, library := range buyerLibraries {
		ctx, send := devtest.Context(t), library.start(t, gateway, "plain")
		_, err := send(ctx, "open", "-")
		devtest.Must(t, err)
		for _, r := range refusals {
			if reply, err := send(ctx, r.step, "-", r.words); err == nil || !strings.Contains(err.Error(), r.says) {
				t.Errorf("%s: %.40s gave %.100v, %v", library.name, r.words, reply, err)
			}
		}
	}
}

func TestOtherClusterClientsFailAsTheyConnect(t *testing.T) {
	t.Parallel()
	gateway := startGateway(t, devtest.Start(t, devcluster.Config{Nodes: 1, Ensembles: 1}))
	eachBuyer(t, func(t *testing.T, library buyerLibrary, kind string) {
		ctx, send := devtest.Context(t), library.start(t, gateway, kind)
		if _, err := send(ctx, "open", "-"); ctx.Err() != nil || library.refusedMap(kind) != (err != nil) {
			t.Errorf("it connects with %v", err)
		}
	})
}
