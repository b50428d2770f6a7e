package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
)

// This is the short path of docs/clients.md, with a key for the order and a short hold. Its keys end by their timer before the copies arrive.
func TestAVeryLateCopyOfAHoldTakesNoSeat(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devcluster.Config{Nodes: 1, Ensembles: 1})
	ctx := devtest.Context(t)
	c, err := client.Dial(ctx, client.Options{Addrs: cluster.Address(), Timeout: devtest.Patience})
	devtest.Must(t, err)
	defer c.Close()
	const seat, order = "{row7}:1", "order:{row7}:ann"
	// As the pattern says, a command is sent until it is answered.
	send := func(words ...string) (reply any) {
		devtest.Must(t, devcluster.Until(ctx, 50*time.Millisecond, func() (err error) {
			reply, err = c.Do(ctx, words...)
			return err
		}))
		return reply
	}
	open := func() string {
		send("CAS.SET", order, "0", "open", "PX", "600000")
		return fmt.Sprint(send("CAS.GET", order).([]any)[0].([]any)[1])
	}
	hold := []string{"CAS.SET", seat, "0", "hold:ann", order, open(), "held", "PX", "200"}
	send(hold...)
	devtest.Must(t, devcluster.Until(ctx, 50*time.Millisecond, func() error {
		if left := send("EXISTS", seat, order); left != int64(0) {
			return fmt.Errorf("%v keys have not ended", left)
		}
		return nil
	}))
	if send(hold...) != nil {
		t.Error("a copy that came after the hold's time took the seat again")
	}
	if open(); send(hold...) != nil {
		t.Error("late copies of both steps took the seat again")
	}
}
