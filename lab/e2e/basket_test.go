package e2e

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
)

func TestBasketsThroughAGatewayAndTheGoClient(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devcluster.Config{})
	ctx := devtest.Context(t)
	gateway, err := cluster.AddGateway(ctx)
	devtest.Must(t, err)
	stock := redis.NewClient(&redis.Options{Addr: gateway.Addr})
	defer stock.Close()
	smart, err := client.Dial(ctx, client.Options{Addrs: cluster.Address()})
	devtest.Must(t, err)
	defer smart.Close()

	// play sends a pipeline, with @ for a prefix. A busy machine may refuse any command, and it then starts again with fresh keys.
	tries := 0
	play := func(script string) {
		t.Helper()
		lines := slices.Collect(strings.Lines(strings.TrimSpace(script)))
		var got []string
		devtest.Must(t, devcluster.Until(ctx, 10*time.Millisecond, func() error {
			tries, got = tries+1, nil
			pipeline := stock.Pipeline()
			for _, line := range lines {
				request, _, _ := strings.Cut(strings.ReplaceAll(line, "@", fmt.Sprint(tries)), " => ")
				var args []any
				for word := range strings.FieldsSeq(request) {
					args = append(args, word)
				}
				pipeline.Do(ctx, args...)
			}
			replies, _ := pipeline.Exec(ctx)
			for _, reply := range replies {
				value, err := reply.(*redis.Cmd).Result()
				if err != nil && !errors.Is(err, redis.Nil) {
					if value = err; !strings.HasPrefix(err.Error(), "ERR") && !strings.HasPrefix(err.Error(), "CROSSSLOT") && !strings.HasPrefix(err.Error(), "GUARDED") {
						return err
					}
				}
				got = append(got, fmt.Sprint(value))
			}
			return nil
		}))
		for i, line := range lines {
			if request, want, _ := strings.Cut(strings.TrimSpace(line), " => "); !strings.HasPrefix(got[i], want) {
				t.Errorf("%.80s: got %.200s, want %.200s", request, got[i], want)
			}
		}
	}
	long, manyKeys := strings.Repeat("v", 1<<20), ""
	for i := range 70 {
		manyKeys += fmt.Sprint(" k", i)
	}
	play(`
		SET @a 0 => OK
		MSET @a 1 @b 2 @c 3 @a 4 => OK
		INCR @a => 5
		MGET @a @b @none @c @a => [5 2 <nil> 3 5]
		EXISTS @a @b @none @a => 3
		MSETNX @d 1 @a 1 => 0
		MSETNX @d 1 @e 1 => 1
		DEL @a @b @none @a => 2
		UNLINK @c @d @e => 3
		MSET @a 1 @b => ERR wrong number
		CAS.DO @r IFVER @a 0 SET @a ann PX 600000 TAKE {@p} {@p}1 2 OF 6 PX 600000 => [1 
		CAS.DO @r IFVER @a 0 SET @a ann PX 600000 TAKE {@p} {@p}1 2 OF 6 PX 600000 => [1 
		CAS.DO @r DEL @a => ERR a different request
		CAS.DO @s TAKE {@p} {@p}2 2 IFVER @a 0 => [0 2]
		CAS.DO @t IFEQ @a ann DEL @a SET {@p}1 9 => ERR the key is a claim
		DEL @a @none => GUARDED
		CAS.DO @u TAKE {@p} @claim 1 => CROSSSLOT
		POOL.GET {@p} => [6 2 0]
		ONCE {@p}r EVAL return(redis.call('POOL.TAKE',KEYS[1],KEYS[2]..redis.call('INCR',KEYS[2]),1)[2]) 2 {@p} {@p}n => 3
		ONCE {@p}r EVAL return(redis.call('POOL.TAKE',KEYS[1],KEYS[2]..redis.call('INCR',KEYS[2]),1)[2]) 2 {@p} {@p}n => 3
		EVAL return(redis.call('DEL',KEYS[1])) 1 {@p}r => ERR
		ONCE @v EVAL return(7) 0 => 7
		SCRIPT FLUSH => OK
		ONCE @v EVALSHA bc70ae583496ef68242126e5f723b4224435af02 0 => 7
		MSET @b 1 @c 2 => OK
		EVAL return(redis.call('INCR',KEYS[1])) 1 @c => 3
		TUTTI.FORGET @r x => ERR this is a gateway
		DEL` + manyKeys + ` => ERR a request may span at most 64 slots`)
	play("MSET @a " + long + " @b x => OK\nMSET @a " + long + " @b y => OK\nMGET @b @a => [y " + long + "]")

	// A node's saved reply serves every coordinator, also after a failover.
	request, order := client.Request{Key: "order", Keep: time.Hour}, new(client.Basket)
	order.IfVersion("seat", 0).Set("seat", []byte("ann"), 0).Take(client.Claim{Pool: "{floor}", Key: "{floor}ann", Amount: 2, Of: 2})
	submit := func(r client.Request) (versions []client.Version, err error) {
		devtest.Must(t, devcluster.Until(ctx, 10*time.Millisecond, func() error {
			if versions, err = smart.Submit(ctx, r, order); errors.Is(err, client.ErrRefused) {
				return nil
			}
			return err
		}))
		return versions, err
	}
	versions, err := submit(request)
	devtest.Must(t, err)
	place, err := cluster.Locate(ctx, "order")
	devtest.Must(t, err)
	place.Leader.Kill()
	play(fmt.Sprintf(`
		CAS.DO order IFVER seat 0 SET seat ann TAKE {floor} {floor}ann 2 OF 2 => [1 %d %d]
		CAS.GET seat => [[ann %[1]d]]
		POOL.GET {floor} => [2 0 2]`, versions[0], versions[1]))
	if _, err := submit(client.Request{Key: "another"}); !errors.Is(err, client.FailedClause(1)) {
		t.Errorf("a second order for the seat gives %v", err)
	}
}
