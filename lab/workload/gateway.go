package workload

import (
	"errors"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/lab/history"
)

const (
	gatewayCallers, firstGatewayCaller = 12, 70
	// gatewaySettles is how soon after a caller's connection has ended its writes have applied or never
	// will, whatever became of the gateway.
	gatewaySettles = 1500 * time.Millisecond
)

// startGatewayCallers adds clients that know only gateways, and contend for the same keys as the others.
func (l *Load) startGatewayCallers() {
	for i := range gatewayCallers {
		random := rand.New(rand.NewPCG(l.cfg.Seed, uint64(firstGatewayCaller+i)))
		// A third of them give up on a command long before the gateway would.
		patience := 2 * time.Second
		if i%3 == 0 {
			patience = 200 * time.Millisecond
		}
		a := &actor{Load: l, random: random}
		l.clients.Go(func() { a.callGateways(l.cfg.Gateways, patience, a.callGateway) })
	}
}

// OwnGateway returns the address of a gateway in this process, which no fault stops. The stock clients use it.
func (l *Load) OwnGateway() string { return l.gateway.Addrs()[0] }

func (r *Recorder) connectGateway(addr string) (*Conn, error) {
	conn, err := r.connect(r.dialAtFirstTry, addr)
	if err == nil {
		conn.greetGateway()
		conn.prompt = true
	}
	return conn, err
}

// greetGateway does not wait for the reply. A gateway words some errors differently for a client that has not sent this, and closes in place of others.
func (c *Conn) greetGateway() {
	c.write("HELLO", "2")
	c.viaGateway, c.greeted = true, true
}

// connectAny opens a connection to one of the gateways.
func (a *actor) connectAny(gateways []string) (*Conn, error) {
	addr := gateways[a.random.IntN(len(gateways))]
	if !a.spoiled {
		return a.connectGateway(addr)
	}
	conn, err := a.connect(a.cfg.DialRemote, addr)
	if err == nil {
		conn.greetGateway()
	}
	return conn, err
}

// callGateway does one thing that a stock client might.
func (a *actor) callGateway(conn *Conn) {
	transact := func() {
		r := a.others.pick(a.random)
		conn.transact(a.party(r), r.counter)
	}
	pipeline := func() { a.pipeline(conn) }
	steps := []func(){a.shop, a.tinker, transact, pipeline, pipeline}
	steps[a.random.IntN(len(steps))]()
}

func (a *actor) callOwnGateway(step func(*Conn)) {
	a.callGateways([]string{a.OwnGateway()}, clientTimeout, step)
}

// callGateways repeats a step on one gateway until its connection fails, and then picks another.
func (a *actor) callGateways(gateways []string, patience time.Duration, step func(*Conn)) {
	for a.sleep(10 * time.Millisecond) {
		conn, err := a.connectAny(gateways)
		if err != nil {
			continue
		}
		a.do = conn.Do
		for conn.brokeAt == 0 && a.sleep(2*a.think()) {
			_ = conn.SetDeadline(time.Now().Add(patience))
			step(conn)
		}
		conn.Close()
		// These reads must be final, even if the gateway is frozen now and wakes later.
		for _, key := range conn.unanswered {
			a.Do(Read(key))
		}
	}
}

// pipeline sends several commands on one row without waiting. Their replies show in which order they
// took effect.
func (a *actor) pipeline(conn *Conn) {
	r := a.others.pick(a.random)
	key := r.seats[a.random.IntN(len(r.seats))]
	var sent []Sent
	for range 2 + a.random.IntN(3) {
		commands := []Command{Put(key, a.Unique("v")), Put(key, a.Unique("v")), Read(key), Read(key, r.counter), Swap(a.Unique("v"), 0, Seat{Key: key}), add(r.counter, 1)}
		sent = append(sent, conn.Send(commands[a.random.IntN(len(commands))]))
	}
	for _, s := range sent {
		conn.Receive(s)
	}
}

// gatewayError holds the failure of a command to what a gateway promises. It never redirects, and a
// command whose hang-up has reached it is as good as timed out a little later.
func (c *Conn) gatewayError(err error) error {
	refusal, answered := errors.AsType[client.ServerError](err)
	switch {
	case err == nil:
		return nil
	case !answered && c.prompt:
		time.Sleep(c.brokeAt + gatewaySettles - c.recorder.Now())
		return errors.Join(client.ErrUnknown, err)
	case refusal.Code() == "MOVED":
		return client.ServerError("ERR a gateway answered " + refusal)
	}
	return err
}

// WriteThrough returns nil if the gateway at addr takes a write.
func (l *Load) WriteThrough(addr string) error {
	conn, err := l.connectGateway(addr)
	if err != nil {
		return err
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(clientTimeout))
	op := conn.Do(Put(l.seats.name+strings.ReplaceAll(addr, ":", "."), l.Unique("g")))
	if op.Outcome != history.Done {
		return errors.New(op.String())
	}
	return nil
}
