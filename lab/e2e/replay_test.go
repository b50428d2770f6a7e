package e2e

import (
	"fmt"
	"maps"
	"path/filepath"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/redis/gateway"
	"github.com/brightgate/tutti/lab/devtest"
)

func gatewayFor(t *testing.T, addrs []string, replay bool) *redis.Client {
	g, err := gateway.Start(gateway.Config{Addrs: addrs, Listen: "127.0.0.1:0", Replay: replay})
	devtest.Must(t, err)
	t.Cleanup(func() { g.Stop() })
	c := redis.NewClient(&redis.Options{Addr: g.Addrs()[0], Protocol: 2, ReadTimeout: devtest.Patience})
	t.Cleanup(func() { c.Close() })
	return c
}

// wantReply returns the reply, which must be as on a page of the manual.
func wantReply(t *testing.T, through *redis.Client, e exchange) string {
	t.Helper()
	reply := e.send(devtest.Context(t), through)
	if !e.agrees(reply) {
		t.Fatalf("%s gives %s, and not %s", e.words, reply, e.reply)
	}
	return reply
}

// Bob's hold fills the pool in the backup. The page's commands first stand for what happened after that, and then replay it.
func TestAReplayByTheManualBringsBackEveryChangeOnce(t *testing.T) {
	t.Parallel()
	ctx, backup, page := devtest.Context(t), filepath.Join(t.TempDir(), "backup"), exchangesOf(t, "docs/operations.md")
	source := devtest.Start(t, devcluster.Config{Nodes: 1, Ensembles: 8})
	selling := gatewayFor(t, source.Address(), false)
	insist(t, selling.Options().Addr, "POOL.SET {floor} 2", "CAS.DO req:ann IFVER {row7}:a 0 SET {row7}:a sold:ann",
		"CAS.DO req:bob IFVER {row7}:b 0 SET {row7}:b hold:bob PX 600000 TAKE {floor} {floor}:bob 2 PX 600000")
	_, err := source.Admin(ctx, "backup", backup)
	devtest.Must(t, err)
	for _, e := range page {
		wantReply(t, selling, e)
	}
	want := contents(ctx, t, selling, "GET")

	restored := devtest.Launch(t, devcluster.Config{Nodes: 1})
	_, err = restored.Admin(ctx, "restore", backup)
	devtest.Must(t, err)
	replaying := gatewayFor(t, restored.Address(), true)
	timed := contents(ctx, t, replaying, "PTTL")
	if maps.DeleteFunc(timed, func(_, left string) bool { return left == "-1" }); len(timed) != 2 || timed["{floor}:bob"] == "" {
		t.Errorf("the search for holds finds %v", timed)
	}
	wantReply(t, replaying, exchange{strings.Fields("CAS.DO req:early TAKE {floor} {floor}:cy 2"), "[0,1]"})
	var named []exchange
	for _, e := range page {
		if reply := wantReply(t, replaying, e); e.words[0] == "CAS.DO" {
			named = append(named, exchange{e.words, reply})
		}
	}
	_, err = restored.Admin(ctx, "open")
	devtest.Must(t, err)

	opened := gatewayFor(t, restored.Address(), false)
	for _, e := range named {
		wantReply(t, opened, e)
		wantReply(t, opened, exchange{[]string{"CAS.CANCEL", e.words[1]}, e.reply})
	}
	wantReply(t, opened, exchange{strings.Fields("POOL.GET {floor}"), "[2,0,2]"})
	if got := contents(ctx, t, opened, "GET"); len(named) < 2 || !maps.Equal(got, want) {
		t.Errorf("after %d resends the keys are\n%v\nand not\n%v", len(named), got, want)
	}
}

// Each request adds to a counter that is given up, and two of them to one that is not.
func TestAfterALossNoResendOfAReplayedRequestAppliesAgain(t *testing.T) {
	t.Parallel()
	cluster, ctx := devtest.Start(t, devcluster.Config{Nodes: 3, Peers: 1, Ensembles: 6}), devtest.Context(t)
	victim, leaders, tags := cluster.Node("n2"), dialWith(t, client.Options{Addrs: cluster.Address()}), map[bool]string{}
	for i := range seatCount {
		tag := fmt.Sprintf("{%d}", i)
		tags[leaders.Leader(tag) == victim.Addr] = tag
	}
	say := func(through *redis.Client, line, reply string) {
		t.Helper()
		wantReply(t, through, exchange{strings.Fields(strings.NewReplacer("{lost}", tags[true], "{kept}", tags[false]).Replace(line)), reply})
	}
	const whole, replyLost, replyKept = "CAS.DO {lost}r1 INCRBY {lost} 1", "CAS.DO {lost}r2 INCRBY {lost} 1 INCRBY {kept} 1", "CAS.DO {kept}r3 INCRBY {lost} 1 INCRBY {kept} 1"
	selling := gatewayFor(t, cluster.Address(), false)
	say(selling, whole, "[1,1]")
	say(selling, replyLost, "[1,2,1]")
	say(selling, replyKept, "[1,3,2]")
	say(selling, "MGET {lost} {kept}", `["3","2"]`)
	victim.Kill()
	_, err := cluster.Admin(ctx, "recover", "--lost", "n2", "--yes")
	devtest.Must(t, err)
	out, err := cluster.Admin(ctx, "recover", "--accept-data-loss", "--yes")
	devtest.Must(t, err)
	address := printedAddress.FindString(out)

	replaying := gatewayFor(t, []string{address}, true)
	say(replaying, "MGET {lost} {kept}", `[null,"2"]`)
	say(replaying, whole, "[1,1]")
	say(replaying, "CAS.DO {lost}r2 INCRBY {lost} 1", "[1,2]")
	say(replaying, "CAS.DO {kept}r3 INCRBY {lost} 1", `error:"ERR a different request..."`)
	say(replaying, "CAS.DO {lost}fresh INCRBY {lost} 1", "[1,3]")
	_, err = cluster.Exec(ctx, "open", "--addr", address)
	devtest.Must(t, err)

	opened := gatewayFor(t, []string{address}, false)
	say(opened, whole, "[1,1]")
	say(opened, replyLost, `error:"ERR a different request..."`)
	say(opened, replyKept, `error:"LOST ..."`)
	say(opened, "MGET {lost} {kept}", `["3","2"]`)
}
