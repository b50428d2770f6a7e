package seating

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/devcluster"
	"github.com/brightgate/tutti/internal/devcluster/devtest"
)

func TestMain(m *testing.M) { devtest.Main(m) }

func TestBestAvailable(t *testing.T) {
	cluster := devtest.Start(t, devcluster.Config{Nodes: 1, Ensembles: 4, Lease: 2 * time.Second})
	c, err := client.Dial(devtest.Context(t), client.Options{Addrs: cluster.Addrs(), Timeout: time.Minute})
	devtest.Must(t, err)
	defer c.Close()
	t.Run("agrees with a search of every place", func(t *testing.T) { testAgainstSearch(t, c) })
	t.Run("offers seats as soon as their hold ends", func(t *testing.T) { testExpiry(t, c) })
	t.Run("reads the largest block", func(t *testing.T) { testLargestBlock(t, c) })
}

// search returns the best place by trying them all, or the zero Hold.
func search(b Block, taken map[string]bool, count int) (best Hold) {
	offCentre := func(h Hold) float64 { return math.Abs(float64(2*h.First+count-1) - float64(b.RowSeats+1)) }
	for row := 1; row <= b.Rows && best.Row == 0; row++ {
		for first := 1; first+count-1 <= b.RowSeats; first++ {
			h := Hold{Row: row, First: first, Count: count}
			free := !slices.ContainsFunc(b.Seats(h), func(seat string) bool { return taken[seat] })
			if free && (best.Row == 0 || offCentre(h) < offCentre(best)) {
				best = h
			}
		}
	}
	return best
}

func testAgainstSearch(t *testing.T, c *client.Client) {
	ctx, b, random := t.Context(), Block{"{search}", 4, 9}, rand.New(rand.NewPCG(1, 1))
	taken := make(map[string]bool)
	var holds []Hold
	mark := func(h Hold, isTaken bool) {
		for _, seat := range b.Seats(h) {
			taken[seat] = isTaken
		}
	}
	for i := range 400 {
		switch choice := random.IntN(8); {
		case choice < 2 && len(holds) > 0:
			at := random.IntN(len(holds))
			h := holds[at]
			holds = slices.Delete(holds, at, at+1)
			if err := b.Release(ctx, c, h.Version+1, b.Seats(h)...); !errors.Is(err, client.ErrRefused) {
				t.Fatalf("a release with the wrong version gave %v", err)
			}
			devtest.Must(t, b.Release(ctx, c, h.Version, b.Seats(h)...))
			mark(h, false)
		case choice == 2: // A fan picks a seat, without the script.
			h := Hold{Row: 1 + random.IntN(b.Rows), First: 1 + random.IntN(b.RowSeats), Count: 1}
			if seat := b.Seats(h)[0]; !taken[seat] {
				var err error
				h.Version, err = c.CompareAndSet(ctx, 0, client.Item{Key: seat, Value: []byte("sold")})
				devtest.Must(t, err)
				holds = append(holds, h)
				mark(h, true)
			}
		default:
			order, count := fmt.Sprint(i), 1+random.IntN(b.RowSeats+1)
			got, err := b.HoldBest(ctx, c, order, count, time.Hour)
			again, _ := b.HoldBest(ctx, c, order, count, time.Hour)
			want := search(b, taken, count)
			want.Version = got.Version
			if got != want || again != want || errors.Is(err, ErrSoldOut) != (want.Row == 0) {
				t.Fatalf("order %s got %+v (%v) and then %+v, but should get %+v", order, got, err, again, want)
			}
			if err == nil {
				holds = append(holds, got)
				mark(got, true)
			}
		}
	}
}

func testExpiry(t *testing.T, c *client.Client) {
	const ttl = 200 * time.Millisecond // well within the life of the map
	ctx, b := t.Context(), Block{"{expiry}", 1, 2}
	_, err := c.CompareAndSet(ctx, ttl, client.Item{Key: b.Seat(1, 1), Value: []byte("picked")})
	devtest.Must(t, err)
	for i := range 3 {
		b.HoldBest(ctx, c, fmt.Sprint("too early ", i), 2, time.Millisecond) // This maps the hold.
		time.Sleep(ttl)
		_, err := b.HoldBest(ctx, c, fmt.Sprint(i), 2, ttl)
		devtest.Must(t, err)
	}
}

func testLargestBlock(t *testing.T, c *client.Client) {
	if testing.Short() {
		t.Skip("under the race detector, Lua is too slow to read the largest block within a script's time")
	}
	ctx, b := t.Context(), Block{"{largest}", MaxSeats / 50, 50}
	var sold []client.Item
	for row := 1; row <= b.Rows; row++ {
		for seat := 1; seat <= b.RowSeats; seat++ {
			sold = append(sold, client.Item{Key: b.Seat(row, seat), Value: []byte("sold")})
		}
	}
	_, err := c.CompareAndSet(ctx, 0, sold[:len(sold)-2]...)
	devtest.Must(t, err)
	h, err := b.HoldBest(ctx, c, "last", 2, time.Hour)
	if err != nil || h.Row != b.Rows || h.First != b.RowSeats-1 {
		t.Errorf("got %+v, %v", h, err)
	}
}
