package e2e

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/lab/devtest"
)

// BenchmarkOverloadOfOrders offers several times as many orders as five nodes on one core can take, through more and more Go clients.
// Each client is then a modest one, as each of a large shop's gateways is.
func BenchmarkOverloadOfOrders(b *testing.B) {
	const perSecond, lasting = 3000, 12 * time.Second
	for _, count := range []int{1, 24, 100} {
		b.Run(fmt.Sprint("clients-", count), func(b *testing.B) {
			s := newStorm(b, false, 0)
			clients := make([]*client.Client, count)
			for i := range clients {
				c, err := client.Dial(b.Context(), client.Options{Addrs: s.Address()})
				devtest.Must(b, err)
				defer c.Close()
				clients[i] = c
			}
			var sold, unpaid, unknown atomic.Int64
			var fans sync.WaitGroup
			began := time.Now()
			for fan := range perSecond * int(lasting.Seconds()) {
				time.Sleep(time.Until(began.Add(time.Duration(fan) * time.Second / perSecond)))
				fans.Go(func() {
					c := clients[fan%count]
					hold, pay := orderOf(fan)
					if _, err := c.Submit(b.Context(), client.Request{Key: fmt.Sprint("hold:", fan)}, hold); errors.Is(err, client.ErrNotApplied) {
						return
					} else if err != nil {
						unknown.Add(1)
						return
					}
					time.Sleep(500 * time.Millisecond)
					if _, err := c.Submit(b.Context(), client.Request{Key: fmt.Sprint("pay:", fan)}, pay); err != nil {
						unpaid.Add(1)
					} else {
						sold.Add(1)
					}
				})
			}
			fans.Wait()
			b.ReportMetric(float64(sold.Load())/lasting.Seconds(), "sold/s")
			b.ReportMetric(float64(unpaid.Load()), "payments-failed")
			b.ReportMetric(float64(unknown.Load()), "holds-unknown")
		})
	}
}

// orderOf returns a hold of three seats that nobody else wants, and its payment.
func orderOf(fan int) (hold, pay *client.Basket) {
	hold, pay = new(client.Basket), new(client.Basket)
	for i := range 3 {
		seat := fmt.Sprintf("{row%d}%d.%d", rand.IntN(5000), fan, i)
		hold.IfVersion(seat, 0).Set(seat, []byte("held"), time.Minute)
		pay.IfEqual(seat, []byte("held")).Set(seat, []byte("sold"), 0)
	}
	limit := fmt.Sprintf("{fan%d}limit", fan)
	hold.Take(client.Claim{Pool: limit, Key: limit + ":claim", Amount: 3, Of: 6, TTL: time.Minute})
	pay.Persist(limit + ":claim")
	return hold, pay
}
