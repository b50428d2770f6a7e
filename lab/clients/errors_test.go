package clients

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/lab/devtest"
)

func TestNoLibraryTakesAnOutageOrATimeoutForAnAnswer(t *testing.T) {
	t.Parallel()
	shareOneSlot(t)
	eachBuyer(t, func(t *testing.T, library buyerLibrary, kind string) {
		if library.refusedMap(kind) {
			return
		}
		s := newStall(t, library, kind)
		seat := s.open()
		s.atLeader("SET", seat, "ann")
		s.fail(kv.NoQuorum)
		if owner, err := s.step("browse", "-", seat); err == nil || !strings.Contains(err.Error(), "NOTAPPLIED") {
			t.Errorf("in an outage, a sold seat reads as %v, %v", owner, err)
		}
		s.fail(kv.Unknown)
		steps := []string{"count"}
		if library.name == "phpredis" {
			steps = append(steps, "set", "eval", "rawCommand")
		}
		for _, step := range steps {
			if reply, err := s.step(step, "ann", s.open()); err == nil || !strings.Contains(err.Error(), "TIMEOUT") {
				t.Errorf("%s may have applied, and gave %v, %v", step, reply, err)
			}
		}
	})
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
	// Cluster clients split or refuse what spans slots by themselves, so the plain ones speak for them.
	refusals := []struct{ step, words, says string }{
		{"browse", longKey, "a key may hold"},
		{"send", "CAS.GET," + longKey, "a key may hold"},
		{"send", "CAS.GET," + numbered("{row}", 4097), "may name at most"},
		{"send", "CAS.GET,a,b", "same slot"},
		{"send", "CAS.WAIT,-1,a,0", "time to wait"},
		{"send", "POOL.GET,{row}large", "not a pool"},
		{"send", "EXISTS," + numbered("seat", 100), "may span at most"},
		{"send", "MGET," + numbered("seat", 100), "may span at most"},
		{"send", "MGET," + numbered("large", 9), "may return at most"},
		{"send", "MGET" + strings.Repeat(",{row}large", 33), "would exceed"},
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
