package workload

import (
	"math/rand/v2"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/lab/history"
)

const firstShopper, firstMixer = 20, 30

// startShoppers adds a market, with shoppers on every kind of connection and a watch.
func (l *Load) startShoppers(run string) {
	m := &Market{Name: "market" + run, Room: 10, Think: 2 * thinkTime, Hold: 400 * time.Millisecond}
	l.Market, l.rules.Wide = m, m.Has
	for i, via := range []*client.Client{l.client, l.client, l.remote} {
		if via != nil {
			a := l.newActor(firstShopper + i)
			a.do = func(c Command) *history.Op { return l.doThrough(via, firstShopper+i, c) }
			l.clients.Go(a.shopper(m, true).Shop)
		}
	}
	stock := l.newActor(firstShopper + 3)
	l.clients.Go(func() { stock.throughGateways([]string{l.OwnGateway()}, stock.shopper(m, false).Shop) })
	for i := range min(len(l.cfg.Gateways), 2) {
		a := l.newActor(firstShopper + 4 + i)
		l.clients.Go(func() { a.throughGateways(l.cfg.Gateways, a.shopper(m, true).Shop) })
	}
	l.clients.Go(func() { l.watch(m) })
}

func (l *Load) newActor(who int) *actor {
	return &actor{Load: l, random: rand.New(rand.NewPCG(l.cfg.Seed, uint64(who))),
		do: func(c Command) *history.Op { return l.do(who, c) }}
}

func (a *actor) shopper(m *Market, spans bool) *Shopper {
	return &Shopper{Market: m, Random: a.random, Do: func(c Command) *history.Op { return a.do(c) }, Sleep: a.sleep, Spans: spans}
}

// throughGateways runs a client that turns to any gateway when its connection has failed, even between two sends of a request.
func (a *actor) throughGateways(gateways []string, act func()) {
	var conn *Conn
	a.do = func(c Command) *history.Op {
		if conn == nil || conn.brokeAt != 0 {
			if conn, _ = a.connectAny(gateways); conn == nil {
				return a.unsent()
			}
		}
		_ = conn.SetDeadline(time.Now().Add(clientTimeout))
		return conn.Do(c)
	}
	if act(); conn != nil {
		conn.Close()
	}
}

// Glimpse is a watch's report of a key, as a read that ran at some time between two others. Version zero is for an absent key.
func Glimpse(key string, value []byte, version uint64, from, to time.Duration) *history.Op {
	return &history.Op{Command: "watch", Start: from, End: to, Keys: []history.Access{{Key: key, Saw: history.SawEntry(string(value), version)}}}
}

// watch records every value that a watch of the market shows. Whenever the watch says how fresh it is, it
// records one register as a read from then.
func (l *Load) watch(m *Market) {
	latest := make(map[string]client.Change)
	turn := 0
	for event := range l.client.Watch(l.ctx, m.Name) {
		for _, item := range event.Items {
			if !item.Deleted {
				latest[item.Key] = item
				l.watched.Add(Glimpse(item.Key, item.Value, uint64(item.Version), 0, l.Now()))
			}
		}
		if turn++; event.Kind == client.Progress && !event.AsOf.IsZero() {
			key := m.Key(turn%sections, "register0")
			l.watched.Add(Glimpse(key, latest[key].Value, uint64(latest[key].Version), event.AsOf.Sub(l.began), l.Now()))
		}
	}
}
