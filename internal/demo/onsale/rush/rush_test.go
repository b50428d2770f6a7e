package rush

import (
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/client/seating"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
)

func TestMain(m *testing.M) { devtest.Main(m) }

func TestCheckFindsWrongAnswers(t *testing.T) {
	pair := func(version client.Version) seating.Hold {
		return seating.Hold{Row: 1, First: 1, Count: 2, Version: version}
	}
	keeper := visit{order: "ann", party: 2, arrived: 1, answered: 2, hold: pair(1)}
	leaver := visit{order: "ann", party: 2, arrived: 1, answered: 2, hold: pair(1), releasing: 3, released: 4}
	soldOut := func(party int) visit { return visit{order: "bob", party: party, arrived: 5, lastAsked: 5, answered: 6} }
	ann := client.Item{Value: []byte("hold:ann"), Version: 1}
	kept, empty := []client.Item{ann, ann, {}}, make([]client.Item, 3)
	for _, test := range []struct {
		visits []visit
		final  []client.Item
		want   string
	}{
		{[]visit{keeper, soldOut(2)}, kept, ""},
		{[]visit{keeper, soldOut(1)}, kept, "sold out"},
		{[]visit{leaver, soldOut(3)}, empty, "sold out"},
		{[]visit{keeper}, empty, "ends as"},
		{[]visit{leaver}, kept, "ends as"},
		{[]visit{keeper, {order: "bob", party: 2, arrived: 5, answered: 6, hold: pair(2)}}, kept, "both held"},
	} {
		got := strings.Join(Config{Rows: 1, RowSeats: 3}.check(test.visits, test.final), "; ")
		if !strings.Contains(got, test.want) || (got == "") != (test.want == "") {
			t.Errorf("%+v: got %q, want %q", test.visits, got, test.want)
		}
	}
}

func TestCheckFindsABetterSeatThatWasPassedOver(t *testing.T) {
	config := Config{Buy: ByScript, Rows: 2, RowSeats: 3}
	for at := range 6 {
		ann := visit{order: "ann", party: 1, arrived: 1, answered: 2, hold: config.holdAt(at, 1, 1)}
		final := make([]client.Item, 6)
		final[at] = client.Item{Value: []byte("hold:ann"), Version: 1}
		wrong := config.check([]visit{ann}, final)
		if isBest := at == 1; isBest != (len(wrong) == 0) {
			t.Errorf("seat %d: %q", at, wrong)
		}
	}
}

// Most fans give their seats back, so that the block sells out and reopens again and again.
func TestRushThroughFreezes(t *testing.T) {
	cluster := devtest.Start(t, devcluster.Config{Nodes: 3, Ensembles: 4})
	ctx := devtest.Context(t)
	c, err := client.Dial(ctx, client.Options{Addrs: cluster.Address()})
	devtest.Must(t, err)
	defer c.Close()
	ended := make(chan error)
	for _, buy := range []string{ByScript, ByCAS} {
		go func() {
			report, err := Run(ctx, c, Config{Buy: buy, Fans: 1500, Rows: 4, RowSeats: 15, Within: 4 * time.Second, Release: 0.97})
			if err == nil {
				err = report.Err()
			}
			ended <- err
		}()
	}
	for _, n := range cluster.Nodes() {
		time.Sleep(400 * time.Millisecond)
		n.Freeze()
		time.Sleep(800 * time.Millisecond)
		n.Thaw()
	}
	devtest.Must(t, <-ended)
	devtest.Must(t, <-ended)
}

func TestTheAuditFindsAWrongTimer(t *testing.T) {
	cluster, ctx := devtest.Start(t, devcluster.Config{Nodes: 1, Ensembles: 1}), devtest.Context(t)
	tutti, err := client.Dial(ctx, client.Options{Addrs: cluster.Address()})
	devtest.Must(t, err)
	defer tutti.Close()
	r := &rush{client: tutti, block: seating.Block{Name: "{b}", Rows: 1, RowSeats: 1}, began: time.Now()}
	for timer, right := range map[string]bool{"EX 3600": true, "EX 60": false, "EX 7200": false, "": false} {
		visits := []visit{{hold: seating.Hold{Row: 1, First: 1, Count: 1}}}
		devtest.Must(t, insist(ctx, func() error {
			_, err := tutti.Do(ctx, append([]string{"SET", r.block.Seats(visits[0].hold)[0], "hold"}, strings.Fields(timer)...)...)
			return err
		}))
		if err := r.readTimers(ctx, visits); err != nil || (visits[0].wrong == "") != right {
			t.Errorf("with %q, got %v and %q", timer, err, visits[0].wrong)
		}
	}
}
