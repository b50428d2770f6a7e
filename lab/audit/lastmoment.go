//go:build audit

package main

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/brightgate/tutti/client"
)

// A dawdler delays what it sends, so that the steps of one request reach their slots at different times.
type dawdler struct{ net.Conn }

func (c dawdler) Write(b []byte) (int, error) { nap(0, 25); return c.Conn.Write(b) }

// lastMoments confirms one seat of a hold just as that ends, together with a write in another slot.
// A reader who has seen the hold's other seat gone, and that write not yet made, must have seen the last of it.
// Some requests only check the first seat, which must then not be seen without the other.
func (m *market) lastMoments() {
	slow, err := client.Dial(context.Background(), client.Options{Addrs: []string{m.address(m.addrs())}, Password: login.password, Timeout: patience,
		Dial: func(ctx context.Context, network, addr string) (net.Conn, error) {
			c, err := dialer("127.0.0.1", false)(ctx, network, addr)
			return dawdler{c}, err
		}})
	must(err)
	for range 4 {
		loop(func() {
			s, px, onlyChecks := m.newStall(), 40+rand.Int64N(60), rand.IntN(3) == 0
			basket := func(clauses func(id int64) []clause) *move {
				mv := &move{deal: &deal{id: newID(0), writes: true, home: s.tag(7)}, command: "CAS.DO"}
				mv.clauses, s.moves = clauses(mv.id), append(s.moves, mv)
				for _, c := range mv.clauses {
					mv.args = append(mv.args, s.words(c, 0)...)
				}
				mv.name("CAS.DO", stallKeep)
				return mv
			}
			hold := basket(func(id int64) []clause { return []clause{{"SET", 0, id, px}, {"SET", 1, id, px}} })
			confirm := basket(func(id int64) []clause {
				if onlyChecks {
					return []clause{{"IFEQ", 0, hold.id, 0}, {"SET", 2, id, 0}}
				}
				return []clause{{"IFEQ", 0, hold.id, 0}, {"SET", 0, id, 0}, {"SET", 2, id, 0}}
			})
			began := hold.send(m.steady).call
			var wg sync.WaitGroup
			wg.Go(func() { confirm.send(goClient{slow, "~", []time.Duration{d(3000)}}) })
			time.Sleep(time.Duration(began + (px+2)*ms - now()))
			if onlyChecks {
				s.read(0, 1).send(m.steady)
			}
			s.read(1, 2).send(m.steady)
			wg.Wait()
		})
	}
}
