package resp

import (
	"bytes"
	"net"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/network/auth"
)

// loneConn returns a connection that only the test drives, and its client's end.
func loneConn(t *testing.T, config Config) (*conn, net.Conn) {
	config.Backend = newFakeNode()
	ours, theirs := net.Pipe()
	t.Cleanup(func() { theirs.Close() })
	return newConn(NewServer(config), ours, 1), theirs
}

func TestALoginForgivesNoWork(t *testing.T) {
	c, _ := loneConn(t, Config{Authenticate: granting(func(_, _ string) auth.Role { return auth.Read })})
	c.visit = newVisit(c)
	c.budget.Member.Charge(time.Second)
	for _, password := range []string{"one", "one", "another"} {
		if err := c.login("default", password); err != nil {
			t.Fatal(err)
		}
		if !c.budget.Member.Due() {
			t.Fatalf("after a login with %q it owes nothing", password)
		}
	}
}

func TestBlankRequestsTakeTurnsWithinABatch(t *testing.T) {
	for _, blank := range []string{"\r\n", "*0\r\n", "*-1\r\n"} {
		c, _ := loneConn(t, Config{})
		ahead := newLookahead()
		if size, _ := c.parseAhead(ahead, bytes.Repeat([]byte(blank), 1000)); size != aheadRequests*len(blank) {
			t.Errorf("%d bytes of %q were parsed at once", size, blank)
		}
		ahead.free()
		c.budget.Member.Charge(time.Second)
		c.input = append(c.input, blank...)
		if err := c.runBatch(); err != nil || c.budget.Member.Due() {
			t.Errorf("%q took no turn, and the error was %v", blank, err)
		}
	}
}

func TestInputIsChargedBeforeItIsARequest(t *testing.T) {
	c, client := loneConn(t, Config{})
	c.input = make([]byte, 0, 1<<20)
	go client.Write(make([]byte, cap(c.input)))
	c.budget.Member.Start()
	if err := c.read(); err != nil || !c.budget.Member.Due() {
		t.Errorf("it owes no turn for %d bytes, and the error was %v", len(c.input), err)
	}
}
