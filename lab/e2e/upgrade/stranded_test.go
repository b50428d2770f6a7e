//go:build sample

package upgrade

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/lab/devtest"
)

// mostSteps is more than any basket takes.
const mostSteps = 16

// An order is a basket whose coordinator stops after some steps.
type order struct {
	line  string
	steps int
	// keys are those that it names, and seat is the one that it sets if it applies.
	keys    []string
	seat    string
	refused bool
}

// stock makes the keys that the orders need, and returns one of each kind for every number of steps.
// The keys of those that are watched have the tags w1 and w2.
func stock(do func(command, key string, args ...any)) (orders []order) {
	for kind, tags := range map[string][2]string{"plain": {"{p1}", "{p2}"}, "watched": {"{w1}", "{w2}"}, "refused": {"{r1}", "{r2}"}} {
		pool := tags[1] + "pool"
		do("POOL.SET", pool, 1000)
		for steps := 1; steps <= mostSteps; steps++ {
			key := func(tag int, name string) string { return fmt.Sprint(tags[tag], name, steps) }
			request, seat, dated, sold := fmt.Sprint("order:", kind, steps), key(0, "seat"), key(0, "dated"), key(0, "sold")
			gone, claim, retaken := key(1, "gone"), key(1, "claim"), key(1, "retaken")
			do("SET", dated, "hold:ann", "PXAT", time.Now().Add(lifetime).UnixMilli())
			do("SET", sold, "sold:bob")
			do("SET", gone, "hold:ann", "PX", lifetime.Milliseconds())
			do("POOL.TAKE", pool, retaken, 1)
			owner := map[bool]string{false: "sold:bob", true: "sold:eve"}[kind == "refused"]
			line := fmt.Sprintf("CAS.DO %s KEEP 86400000 IFVER %s 0 SET %[2]s hold:ann PX %d IFEQ %s hold:ann PERSIST %[4]s IFEQ %s %s "+
				"IFEQ %s hold:ann DEL %[7]s DEL %s TAKE %s %[8]s 1 TAKE %[9]s %s 2 PX %[3]d",
				request, seat, lifetime.Milliseconds(), dated, sold, owner, gone, retaken, pool, claim)
			orders = append(orders, order{line, steps, []string{request, seat, dated, sold, gone, claim, retaken, pool}, seat, kind == "refused"})
		}
	}
	return orders
}

// strand takes the order's steps, each at its slot's leader, and reports whether they have decided it.
func (o order) strand(t *testing.T, routes *client.Client, nodes map[string]*redis.Client, id byte) (decided bool) {
	request, _, err := basket.ParseAny(bytes.Fields([]byte(o.line)))
	devtest.Must(t, err)
	request.Ensembles = ensembles
	coordinator := basket.NewCoordinator(request, [16]byte{15: id}, time.Minute)
	steps := coordinator.Start()
	var taken []string
	for ; len(taken) < o.steps && len(steps) > 0; steps = steps[1:] {
		step := steps[0]
		var args []any
		for _, arg := range step.Args {
			args = append(args, arg)
		}
		body, err := nodes[routes.Leader(string(step.Args[1]))].Do(t.Context(), args...).Text()
		devtest.Must(t, err)
		taken, decided = append(taken, string(step.Args[0])), decided || step.Decides
		steps = append(steps, coordinator.Handle(step, basket.Reply{Body: []byte(body)}, 0)...)
	}
	if o.steps == mostSteps {
		if t.Log(o.keys[0], taken); len(steps) > 0 {
			t.Fatalf("%s has more than %d steps", o.line, mostSteps)
		}
	}
	return decided
}
