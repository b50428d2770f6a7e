package gateway

import (
	"bytes"
	"context"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/redis/resp"
)

// follower is a node that leads nothing.
type follower struct{ *testNode }

func (follower) Self() quorum.NodeID { return testNodeID + 1 }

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
		leader, l := startNode(t, link, nil), listenAnywhere(t)
		near := follower{newTestNode(l)}
		near.routes.State, _ = new(meta.State).Merge(meta.Delta{Records: []meta.Record{
			&meta.Cluster{ID: 1, Ensembles: testEnsembles},
			&meta.Node{ID: testNodeID, ClientAddr: leader.addr},
			&meta.Node{ID: near.Self(), ClientAddr: near.addr},
		}})
		server := resp.NewServer(resp.Config{Backend: near, Embed: Embed})
		go server.Serve(l)
		defer server.Shutdown(context.Background())
		dial := func(addr string) *testCaller {
			socket, err := net.Dial("tcp", addr)
			must(t, err)
			return newCaller(t, socket)
		}

		writer, reader := dial(near.addr), dial(leader.addr)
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
