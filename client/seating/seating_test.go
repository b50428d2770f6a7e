package seating

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
)

func TestMain(m *testing.M) { devtest.Main(m) }

func TestBestAvailable(t *testing.T) {
	cluster := devtest.Start(t, devcluster.Config{Nodes: 1, Ensembles: 4, Lease: 2 * time.Second})
	c, err := client.Dial(devtest.Context(t), client.Options{Addrs: cluster.Address(), Timeout: time.Minute})
	devtest.Must(t, err)
	defer c.Close()
	t.Run("agrees with a search of every place", func(t *testing.T) { testAgainstSearch(t, c) })
	t.Run("offers seats as soon as their hold ends", func(t *testing.T) { testExpiry(t, c) })
	t.Run("offers seats however they were freed", func(t *testing.T) { testFreeing(t, c) })
	t.Run("shares only searches made since the caller's read", func(t *testing.T) { testSharing(t, c) })
	t.Run("refuses a used order", func(t *testing.T) { testUsedOrder(t, c) })
	t.Run("takes seats only while an order is open", func(t *testing.T) { testOpenOrder(t, c) })
	t.Run("puts only seats under the seats' prefix", func(t *testing.T) { testSeatMap(t, c) })
	t.Run("refuses bad arguments", func(t *testing.T) { testBadArguments(t, c) })
	t.Run("reads the largest block", func(t *testing.T) { testLargestBlock(t, c) })
}

func do(t *testing.T, c *client.Client, words ...string) any {
	t.Helper()
	reply, err := c.Do(t.Context(), words...)
	devtest.Must(t, err)
	return reply
}

func version(t *testing.T, c *client.Client, key string) string {
	t.Helper()
	item, err := c.Get(t.Context(), key)
	devtest.Must(t, err)
	return fmt.Sprint(item.Version)
}

// free deletes keys, which may be guarded.
func free(t *testing.T, c *client.Client, keys ...string) {
	t.Helper()
	items, err := c.MGet(t.Context(), keys...)
	devtest.Must(t, err)
	devtest.Must(t, c.CompareAndDelete(t.Context(), items...))
}

// overwrite gives them a value, and no timer.
func overwrite(t *testing.T, c *client.Client, value string, keys ...string) {
	t.Helper()
	items, err := c.MGet(t.Context(), keys...)
	devtest.Must(t, err)
	for i := range items {
		items[i].Value = []byte(value)
	}
	_, err = c.CompareAndSet(t.Context(), 0, items...)
	devtest.Must(t, err)
}

// ask sends the script as any Redis client would. It returns "row:seat", "sold out", or the error's code.
func ask(t *testing.T, c *client.Client, block, order string, args ...string) string {
	t.Helper()
	reply, err := best.run(t.Context(), c, []string{block, Block{Name: block}.OrderKey(order)}, args...)
	if refusal, ok := errors.AsType[client.ServerError](err); ok {
		if strings.Contains(err.Error(), "script:") {
			t.Errorf("%q: the script failed, and did not refuse: %v", args, err)
		}
		return refusal.Code()
	}
	devtest.Must(t, err)
	if held, ok := reply.([]any); ok {
		return fmt.Sprint(held[0], ":", held[1])
	}
	return "sold out"
}

func expect(t *testing.T, what, got, want string) {
	t.Helper()
	if got != want {
		t.Errorf("%s: got %s, want %s", what, got, want)
	}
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
			free(t, c, b.Seats(h)...)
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
	const ttl = 200 * time.Millisecond // well within the life of a note
	ctx, b := t.Context(), Block{"{expiry}", 1, 2}
	_, err := c.CompareAndSet(ctx, ttl, client.Item{Key: b.Seat(1, 1), Value: []byte("picked")})
	devtest.Must(t, err)
	for i := range 3 {
		b.HoldBest(ctx, c, fmt.Sprint("too early ", i), 2, time.Millisecond) // This leaves a note.
		time.Sleep(ttl)
		_, err := b.HoldBest(ctx, c, fmt.Sprint(i), 2, ttl)
		devtest.Must(t, err)
	}
}

func testFreeing(t *testing.T, c *client.Client) {
	ways := []string{"DEL SEAT", "GETDEL SEAT", "CAS.DEL SEAT VERSION", "DELIFEQ SEAT sold", "PEXPIRE SEAT 1", "SET SEAT sold PX 1"}
	for i, way := range ways {
		// With one row the note says "sold out", and with three it leads past the first.
		for _, rows := range []int{1, 3} {
			b := Block{fmt.Sprintf("{freeing %d %d}", i, rows), rows, 1}
			do(t, c, "SET", b.Seat(1, 1), "sold")
			_, _ = b.HoldBest(t.Context(), c, "before", 1, time.Hour)
			words := strings.Fields(way)
			words[1] = b.Seat(1, 1)
			if words[0] == "CAS.DEL" {
				words[2] = version(t, c, b.Seat(1, 1))
			}
			do(t, c, words...)
			time.Sleep(3 * time.Millisecond)
			h, err := b.HoldBest(t.Context(), c, "after", 1, time.Hour)
			if err != nil || h.Row != 1 {
				t.Errorf("after %s in a block of %d rows: got %+v, %v", way, rows, h, err)
			}
		}
	}
}

// testSharing plays fans who all read the block's version, and whose scripts run only later.
func testSharing(t *testing.T, c *client.Client) {
	b := Block{"{sharing}", 2, 1}
	orders := 0
	askSince := func(versionRead string) string {
		orders++
		return ask(t, c, b.Name, fmt.Sprint(orders), fmt.Sprint(b.Rows), "1", "1", "hold", "600000", versionRead)
	}
	do(t, c, "SET", b.Seat(1, 1), "sold")
	early := version(t, c, b.Name)
	expect(t, "the first search", askSince(early), "2:1")
	free(t, c, b.Seat(1, 1))
	expect(t, "a row that was full earlier, and one that is full now, are not a full block", askSince(early), "1:1")

	expect(t, "a full block", askSince(early), "sold out")
	expect(t, "another shape", ask(t, c, b.Name, "wider", "2", "2", "1", "hold", "600000", early), "1:2")

	b = Block{"{sharing a timer}", 1, 1}
	do(t, c, "SET", b.Seat(1, 1), "hold", "PX", "200")
	if askSince("0") == "sold out" { // unless the hold has run out already
		time.Sleep(200 * time.Millisecond)
		expect(t, "a note does not outlast a hold", askSince("0"), "1:1")
	}

	// An early fan adds to a note after a late fan's read. That must not make its older findings look new.
	b = Block{"{sharing again}", 3, 1}
	do(t, c, "SET", b.Seat(1, 1), "sold")
	expect(t, "the first search", askSince("0"), "2:1")
	free(t, c, b.Seat(1, 1))
	late := version(t, c, b.Name)
	if askSince("0") == "3:1" { // unless the note has run out already
		free(t, c, b.Seat(3, 1))
		expect(t, "a seat freed before the read", askSince(late), "1:1")
	}
}

func testUsedOrder(t *testing.T, c *client.Client) {
	request := []string{"2", "2", "2", "hold:ann", "600000"}
	for name, meanwhile := range map[string]func(b Block){
		"released":                    func(b Block) { free(t, c, b.Seat(1, 1), b.Seat(1, 2)) },
		"retaken":                     func(b Block) { overwrite(t, c, "hold:bob", b.Seat(1, 1), b.Seat(1, 2)) },
		"retaken with the same value": func(b Block) { overwrite(t, c, "hold:ann", b.Seat(1, 1), b.Seat(1, 2)) },
		"confirmed":                   func(b Block) { overwrite(t, c, "sold:ann", b.Seat(1, 1), b.Seat(1, 2)) },
		"half released":               func(b Block) { free(t, c, b.Seat(1, 2)) },
		"shortened":                   func(b Block) { do(t, c, "SET", b.Seat(1, 2), "hold:ann", "IFEQ", "hold:ann", "PX", "1") },
	} {
		b := Block{"{" + name + "}", 2, 2}
		expect(t, name, ask(t, c, b.Name, "ann", request...), "1:1")
		meanwhile(b)
		expect(t, name, ask(t, c, b.Name, "ann", request...), "ORDERUSED")
	}

	b := Block{"{other arguments}", 2, 2}
	expect(t, "the first request", ask(t, c, b.Name, "ann", request...), "1:1")
	for i := range request {
		other := slices.Clone(request)
		other[i] = "1"
		expect(t, fmt.Sprint(other), ask(t, c, b.Name, "ann", other...), "ORDERUSED")
	}
	expect(t, "the same request", ask(t, c, b.Name, "ann", request...), "1:1")
	if _, err := b.HoldBest(t.Context(), c, "ann", 1, time.Hour); !errors.Is(err, ErrOrderUsed) {
		t.Errorf("HoldBest gave %v", err)
	}

	request[4] = "1"
	expect(t, "a brief hold", ask(t, c, "{expired}", "ann", request...), "1:1")
	time.Sleep(3 * time.Millisecond)
	do(t, c, "SET", "{expired}:1:1", "hold:bob")
	expect(t, "an order that has run out", ask(t, c, "{expired}", "ann", request...), "2:1")
}

func testOpenOrder(t *testing.T, c *client.Client) {
	b := Block{"{open}", 1, 1}
	open := func() string { return fmt.Sprint(do(t, c, "CAS.SET", b.OrderKey("ann"), "0", "open")) }
	hold := func(opened string) string {
		return ask(t, c, b.Name, "ann", "1", "1", "1", "hold:ann", "600000", version(t, c, b.Name), opened)
	}
	expect(t, "an order that was never opened", hold("0"), "ORDERUSED")
	first := open()
	expect(t, "one version too few", ask(t, c, b.Name, "ann", "1", "1", "1", "hold:ann", "600000", first), "ERR")
	expect(t, "an open order", hold(first), "1:1")
	expect(t, "a repeat", hold(first), "1:1")
	expect(t, "a repeat that found the order used", hold("0"), "1:1")
	free(t, c, b.Seat(1, 1), b.OrderKey("ann")) // as when the hold's time is up
	expect(t, "a very late copy", hold(first), "ORDERUSED")
	second := open()
	expect(t, "one that follows a very late copy of the opening", hold(first), "ORDERUSED")
	expect(t, "the seat is still free", hold(second), "1:1")
}

func testBadArguments(t *testing.T, c *client.Client) {
	good := []string{"2", "2", "2", "hold", "600000", "0"}
	for _, i := range []int{0, 1, 2, 4, 5, 6} {
		for _, bad := range []string{"", "-1", "1.5", "nan", "inf", "1e1", "0x2", " 2", "two", strings.Repeat("9", 20), strings.Repeat("9", 400)} {
			args := append(slices.Clone(good), "0")[:max(len(good), i+1)]
			args[i] = bad
			expect(t, fmt.Sprintf("%.30q", args), ask(t, c, "{bad}", "ann", args...), "ERR")
		}
	}
	for _, args := range [][]string{
		good[:4], append(slices.Clone(good), "0", "0"),
		{"0", "2", "2", "hold", "1000"}, {"2", "0", "2", "hold", "1000"}, {"2", "2", "0", "hold", "1000"}, {"2", "2", "2", "hold", "0"},
		{"100", "50", "2", "hold", "1000"}, {"1", fmt.Sprint(MaxSeats + 1), "2", "hold", "1000"}, {"1", "200", "101", "hold", "1000"},
		{"2", "2", "2", strings.Repeat("v", 1025), "1000"},
	} {
		expect(t, fmt.Sprintf("%.30q", args), ask(t, c, "{bad}", "ann", args...), "ERR")
	}
	expect(t, "a long name", ask(t, c, "{bad}"+strings.Repeat("n", 200), "ann", good...), "ERR")
	if reply, err := best.run(t.Context(), c, []string{"{bad}", "{bad}:1:1"}, good...); err == nil {
		t.Errorf("a seat's key passed for an order's: %v", reply)
	}
	expect(t, "nothing was held", ask(t, c, "{bad}", "ann", good...), "1:1")
}

func testLargestBlock(t *testing.T, c *client.Client) {
	if testing.Short() {
		t.Skip("under the race detector, reading the largest block can take more than the second that a request has")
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
	// Only a party of one has every seat read.
	if h, err := b.HoldBest(ctx, c, "too late", 1, time.Hour); !errors.Is(err, ErrSoldOut) {
		t.Errorf("got %+v, %v", h, err)
	}
}

func testSeatMap(t *testing.T, c *client.Client) {
	b := Block{Name: "{map}", Rows: 1, RowSeats: 2}
	_, err := b.HoldBest(t.Context(), c, "ann", 2, time.Hour)
	devtest.Must(t, err)
	for event, err := range c.Watch(devtest.Context(t), b.Name+":") {
		devtest.Must(t, err)
		if event.Kind == client.Snapshot {
			if len(event.Items) != 2 {
				t.Errorf("a map of two seats gets %+v", event.Items)
			}
			return
		}
	}
}
