package client

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// relay returns the replies, joined.
func relay(c *Client, r Relay) (replies string, err error) {
	done := make(chan struct{})
	call := &Call{Done: func(call *Call) {
		var bodies []string
		for _, reply := range call.Replies {
			bodies = append(bodies, string(reply.Body))
		}
		replies, err = strings.Join(bodies, "|"), call.Err
		close(done)
	}}
	call.Relay(r)
	c.Start(call)
	<-done
	return replies, err
}

// echoes has a node give each relayed command's last argument as its reply.
func (n *fakeNode) echoes() {
	n.cluster.with(func() {
		n.script = func(args []string) string {
			if args[0] != "ECHO" {
				return ""
			}
			return args[len(args)-1]
		}
	})
}

func echoes(replies ...string) (commands []Relayed) {
	for _, reply := range replies {
		commands = append(commands, Relayed{Encoded: appendCommand(nil, "ECHO", reply)})
	}
	return commands
}

func bundleOf(replies ...string) Relay { return Relay{Commands: echoes(replies...), Bundle: true} }

// A fake node sends each reply in a packet of its own.
func TestABundleGetsAllItsRepliesAndIsNeverSentAgain(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Options{})
		f.nodes[0].echoes()
		for range 2 {
			got, err := relay(c, bundleOf("-MOVED 0 n1:7379", "*1\r\n:2", "-TRYAGAIN later"))
			if expect(t, err); got != "-MOVED 0 n1:7379\r\n|*1\r\n:2\r\n|-TRYAGAIN later\r\n" {
				t.Errorf("got %q", got)
			}
		}
		if sent := f.count("ECHO", 0, 1, 2); sent != 6 {
			t.Errorf("6 reads were sent %d times", sent)
		}
	})
}

func TestABundleLeavesAFrozenNodeBeforeAnElectionCanEnd(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c, n := f.warmClient(), f.nodes[0]
		n.echoes()
		n.freeze()
		began := time.Now()
		_, err := relay(c, bundleOf(":1", ":2", ":3"))
		if expect(t, err, ErrNotApplied); time.Since(began) > 110*ms {
			t.Errorf("it took %v", time.Since(began))
		}
		n.wake()
		if got, err := relay(c, bundleOf(":4")); got != ":4\r\n" {
			t.Errorf("the next call got %q, %v", got, err)
		}
	})
}

func TestAGroupWaitsBehindNoOtherAndIsNamedToTheNode(t *testing.T) {
	inCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.warmClient()
		var named []string
		f.with(func() {
			f.nodes[0].script = func(args []string) string {
				switch args[0] {
				case "TUTTI.GROUP":
					f.with(func() { named = append(named, args[1]) })
					return "+OK"
				case "ECHO":
					time.Sleep(30 * ms)
					return ":1"
				}
				return ""
			}
		})
		began, got := time.Now(), make(chan string)
		for group := range Groups {
			go func() {
				reply, _ := relay(c, Relay{Commands: echoes(""), Group: group})
				got <- reply
			}()
		}
		for range Groups {
			if reply := <-got; reply != ":1\r\n" || time.Since(began) >= 60*ms {
				t.Errorf("got %q after %v", reply, time.Since(began))
			}
		}
		if slices.Sort(named); !slices.Equal(named, []string{"1", "2", "3", "4", "5"}) {
			t.Errorf("the node was told of groups %v", named)
		}
	})
}
