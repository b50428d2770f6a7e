package e2e

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
)

// restoreOf returns an open cluster that has been restored from a backup of another.
func restoreOf(t *testing.T, source *devcluster.Cluster, meanwhile func()) *devcluster.Cluster {
	t.Helper()
	ctx, backup := devtest.Context(t), filepath.Join(t.TempDir(), "backup")
	_, err := source.Admin(ctx, "backup", backup)
	devtest.Must(t, err)
	meanwhile()
	restored := devtest.Launch(t, devcluster.Config{Nodes: 1})
	for _, command := range [][]string{{"restore", backup}, {"open"}} {
		_, err = restored.Admin(ctx, command...)
		devtest.Must(t, err)
	}
	return restored
}

func TestNoBlindWriteUndoesASaleAfterARestartOrARestore(t *testing.T) {
	t.Parallel()
	cluster, ctx := devtest.Start(t, devcluster.Config{Nodes: 1, Ensembles: 8}), devtest.Context(t)
	gateway := devtest.Gateway(t, cluster).Addr
	insist(t, gateway, "CAS.SET {a}set 0 sold", "CAS.DO r IFVER {a}basket 0 SET {a}basket sold", "POOL.TAKE {a}pool {a}claim 1 OF 5",
		"SET {a}old sold", "SET {a}older held PX 600000", "SET lock me")
	const look = "CAS.GET {a}set {a}basket {a}claim {a}old {a}older"
	before := insist(t, gateway, look)
	for _, want := range []string{"Guarded 2 more keys.", "Guarded 0 more keys."} {
		if out, err := cluster.Admin(ctx, "guard", "{a}"); err != nil || !strings.Contains(out, want) {
			t.Errorf("tutti guard gives %q, %v", out, err)
		}
	}
	if _, err := cluster.Admin(ctx, "guard", ""); err == nil {
		t.Error("an empty prefix is taken")
	}
	if after := insist(t, gateway, look); after != before {
		t.Errorf("guarding has changed %s to %s", before, after)
	}

	tries := 0
	tryToUndo := func(cluster *devcluster.Cluster, gateway string) {
		t.Helper()
		for _, key := range []string{"{a}set", "{a}basket", "{a}claim", "{a}old", "{a}older"} {
			for _, attempt := range []string{"DEL @", "DEL @ elsewhere", "MSET @ 1 elsewhere x", "PEXPIRE @ 1", "ONCE {a}r# DEL @", "CAS.DO r# DEL @",
				`EVAL "return redis.call('DEL', KEYS[1])" 1 @`, "MULTI;INCR {a}refunds;DEL @;EXEC", `MULTI;INCR {a}refunds;EVAL "return redis.call('DEL', KEYS[1])" 1 @;EXEC`} {
				tries++
				attempt = strings.NewReplacer("@", key, "#", fmt.Sprint(tries)).Replace(attempt)
				if reply := insist(t, gateway, strings.Split(attempt, ";")...); !strings.HasPrefix(reply, "GUARDED ") {
					t.Errorf("%s gives %s", attempt, reply)
				}
			}
		}
		if left := insist(t, gateway, "SET lock you", "MGET {a}set {a}basket {a}claim {a}old {a}older {a}refunds elsewhere lock"); left != "[sold sold 1 sold held <nil> <nil> you]" {
			t.Errorf("the keys are %s", left)
		}
		_, err := dialWith(t, client.Options{Addrs: cluster.Address(), Timeout: time.Minute}).Do(ctx, "DEL", "{a}set", "elsewhere")
		if !errors.Is(err, client.ErrGuarded) || !errors.Is(err, client.ErrNotApplied) {
			t.Errorf("the Go client gives %v", err)
		}
	}
	tryToUndo(cluster, gateway)
	cluster.Nodes()[0].Kill()
	devtest.Must(t, cluster.Nodes()[0].Start(ctx))
	tryToUndo(cluster, gateway)
	restored := restoreOf(t, cluster, func() {})
	tryToUndo(restored, devtest.Gateway(t, restored).Addr)
}

func TestACancelIsFinalByEveryRouteAndHonestAfterARestore(t *testing.T) {
	t.Parallel()
	cluster, ctx := devtest.Start(t, devcluster.Config{Nodes: 1, Ensembles: 8}), devtest.Context(t)
	expect := func(gateway, script string) {
		t.Helper()
		for line := range strings.Lines(strings.TrimSpace(script)) {
			request, want, _ := strings.Cut(strings.TrimSpace(line), " => ")
			if got := insist(t, gateway, request); !strings.HasPrefix(got, want) {
				t.Errorf("%s: got %s, want %s", request, got, want)
			}
		}
	}
	gateway := devtest.Gateway(t, cluster).Addr
	expect(gateway, `
		CAS.DO sale KEEP 3600000 IFVER a 0 SET a ann SET b ann => [1
		CAS.DO refusal IFVER a 0 SET a bob => [0 1]
		ONCE {n}quiet EVAL "redis.call('INCR', KEYS[1])" 1 {n} => <nil>
		CAS.CANCEL sale => [1
		CAS.CANCEL refusal => [0 1]
		CAS.CANCEL {n}quiet => [<nil>]
		CAS.CANCEL {n}late => <nil>
		CAS.DO {n}late SET c bob => CANCELLED
		CAS.DO {n}late SET {n} 9 => CANCELLED
		ONCE {n}late EVAL "redis.call('INCR', KEYS[1])" 1 {n} => CANCELLED
		EVAL "return redis.call('CAS.CANCEL', KEYS[1])" 1 {n}r => REFUSED Unknown Redis command
		MGET c {n} => [<nil> 1]`)

	smart := dialWith(t, client.Options{Addrs: cluster.Address(), Timeout: time.Minute})
	is := func(err error, targets ...error) {
		t.Helper()
		for _, target := range targets {
			if !errors.Is(err, target) {
				t.Errorf("got %v, want %v", err, target)
			}
		}
	}
	if versions, err := smart.CancelBasket(ctx, client.Request{Key: "sale"}); err != nil || len(versions) != 2 {
		t.Errorf("the sale gives %v, %v", versions, err)
	}
	_, err := smart.CancelBasket(ctx, client.Request{Key: "refusal"})
	is(err, client.ErrRefused, client.FailedClause(1))
	_, err = smart.Cancel(ctx, client.Request{Key: "unsent"})
	is(err, client.ErrNotApplied, client.ErrRequestCancelled)
	_, err = smart.Submit(ctx, client.Request{Key: "unsent"}, new(client.Basket).Set("d", nil, 0))
	is(err, client.ErrNotApplied, client.ErrRequestCancelled)
	_, err = smart.Cancel(ctx, client.Request{Key: "sale", Keep: -1})
	is(err, client.ErrUnknown)

	restored := restoreOf(t, cluster, func() { expect(gateway, "CAS.DO missed KEEP 3600000 SET e cy => [1") })
	smart.Close()
	_, err = smart.Cancel(ctx, client.Request{Key: "sale"})
	if is(err, client.ErrUnknown); errors.Is(err, client.ErrNotApplied) {
		t.Errorf("a cancel that was never sent passes for the request's answer: %v", err)
	}
	expect(devtest.Gateway(t, restored).Addr, `
		CAS.CANCEL sale => [1
		CAS.CANCEL missed KEEP 60000 => LOST
		CAS.DO missed KEEP 3600000 SET e cy => LOST
		CAS.DO fresh SET f di => [1
		EXISTS e => 0`)
	smart = dialWith(t, client.Options{Addrs: restored.Address(), Timeout: time.Minute})
	_, err = smart.Cancel(ctx, client.Request{Key: "missed"})
	is(err, client.ErrUnknown, client.ErrLost)
}
