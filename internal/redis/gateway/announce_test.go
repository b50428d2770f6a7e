package gateway

import (
	"bytes"
	"cmp"
	"context"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/redis/resp"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// follower is a node that leads nothing.
type follower struct{ *testNode }

func (follower) Self() quorum.NodeID { return testNodeID + 1 }

// startFollower returns a node and where it listens. It advertises that too, unless it is given another address.
func startFollower(t *testing.T, leader *testNode, advertised string, passwords func(user, password string) *auth.Grant) (*resp.Server, string) {
	l := listenAnywhere(t)
	near := follower{newTestNode(l)}
	near.routes.State, _ = new(meta.State).Merge(meta.Delta{Records: []meta.Record{
		&meta.Cluster{ID: 1, Ensembles: testEnsembles},
		&meta.Node{ID: testNodeID, ClientAddr: leader.addr},
		&meta.Node{ID: near.Self(), ClientAddr: cmp.Or(advertised, near.addr)},
	}})
	server := resp.NewServer(resp.Config{Backend: near, Embed: Embed, Authenticate: passwords})
	go server.Serve(l)
	t.Cleanup(func() { server.Shutdown(context.Background()) })
	return server, near.addr
}

func callNode(t *testing.T, addr string) *testCaller {
	socket, err := net.Dial("tcp", addr)
	must(t, err)
	return newCaller(t, socket)
}

// slowLink holds back the first input that has a word in it.
type slowLink struct {
	net.Listener
	word           string
	once           sync.Once
	held, released chan struct{}
}

type slowSocket struct {
	net.Conn
	link *slowLink
}

func (l *slowLink) hasSeen() bool {
	select {
	case <-l.held:
		return true
	default:
		return false
	}
}

func (l *slowLink) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	return slowSocket{socket, l}, err
}

func (s slowSocket) Read(b []byte) (int, error) {
	n, err := s.Conn.Read(b)
	if bytes.Contains(b[:n], []byte(s.link.word)) {
		s.link.once.Do(func() {
			close(s.link.held)
			<-s.link.released
		})
	}
	return n, err
}

func TestAHangUpAtANodeIsFinalForReadsAtTheLeader(t *testing.T) {
	t.Parallel()
	for hangsUp, want := range map[bool]string{true: "nil", false: "hold:ann"} {
		link := &slowLink{Listener: listenAnywhere(t), word: "hold:ann", held: make(chan struct{}), released: make(chan struct{})}
		leader := startNode(t, link, nil)
		server, near := startFollower(t, leader, "", nil)
		writer, reader := callNode(t, near), callNode(t, leader.addr)
		began := time.Now()
		writer.send("SET seat hold:ann")
		<-link.held
		if hangsUp {
			writer.Close()
		}
		reader.script("GET seat => nil")
		close(link.released)
		// On a busy machine the write may run out of time.
		failed := !hangsUp && writer.reply() != "OK" && time.Since(began) > 100*time.Millisecond
		writer.Close()
		must(t, server.Shutdown(t.Context()))
		var got string
		await(t, "any truce is over", func() bool {
			reader.send("GET seat")
			got = reader.reply()
			return !strings.Contains(got, "undecided")
		})
		if got != want && !failed {
			t.Errorf("the seat was read as free, and then as %s; want %s", got, want)
		}
	}
}

// lastReply sends commands on a new connection. On a busy machine they may run out of time.
func lastReply(t *testing.T, addr string, commands ...string) (reply string) {
	c := callNode(t, addr)
	defer c.Close()
	for _, command := range commands {
		c.send(command)
		reply = c.reply()
	}
	return reply
}

// Behind NAT, a machine may get no answer at its own public address.
func TestANodeForwardsThoughItCannotReachItself(t *testing.T) {
	t.Parallel()
	silent := listenAnywhere(t)
	defer silent.Close()
	_, near := startFollower(t, startNode(t, listenAnywhere(t), nil), silent.Addr().String(), nil)
	await(t, "a write succeeds", func() bool { return lastReply(t, near, "SET seat ann") == "OK" })
}

// Such a user gets no truce, so a busy slot would void every announcement.
func TestAReadOnlyUsersScriptIsForwardedWithoutAnAnnouncement(t *testing.T) {
	t.Parallel()
	reads := func(string, string) *auth.Grant { return auth.NewGrant(auth.Rights{Role: auth.Read}) }
	released := make(chan struct{})
	close(released)
	announcement := &slowLink{Listener: listenAnywhere(t), word: "TUTTI.ANNOUNCE", held: make(chan struct{}), released: released}
	script := &slowLink{Listener: announcement, word: "return(7)", held: make(chan struct{}), released: released}
	_, near := startFollower(t, startNode(t, script, reads), "", reads)
	await(t, "the leader has the script", func() bool {
		lastReply(t, near, "AUTH any", "EVAL return(7) 1 seat")
		return script.hasSeen()
	})
	if announcement.hasSeen() {
		t.Error("the script was announced")
	}
}

// Each is larger than a client's request may be, in bytes or in arguments.
func TestANodeForwardsAnyTransactionThatItCanQueue(t *testing.T) {
	t.Parallel()
	_, near := startFollower(t, startNode(t, listenAnywhere(t), nil), "", nil)
	for count, queued := range map[int][]string{
		15:   {"SET", "seat", strings.Repeat("x", 1<<20)},
		4000: {"BITFIELD", "bits", "SET", "u8", "0", "1", "SET", "u8", "8", "2"},
	} {
		var reply string
		await(t, "the transaction has not run out of time", func() bool {
			c := callNode(t, near)
			defer c.Close()
			c.send("HELLO 3 SETNAME keeps-watch", "WATCH "+queued[1], "MULTI")
			request := wire.Encode(false, func(out *wire.Output) {
				out.Array(len(queued))
				for _, arg := range queued {
					out.Text(arg)
				}
			})
			go c.Write(append(bytes.Repeat(request, count), "EXEC\r\n"...))
			for range 3 + count + 1 {
				reply = c.reply()
			}
			return strings.HasPrefix(reply, "[") || strings.HasPrefix(reply, "ERR")
		})
		if strings.Contains(reply, "ERR") {
			t.Errorf("%d commands of %s get %.100s", count, queued[0], reply)
		}
	}
}
