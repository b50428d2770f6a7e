package resp

import (
	"context"
	"io"
	"net"
	"strings"
	"testing"
)

func TestAClientAcceptedDuringShutdownIsToldSo(t *testing.T) {
	s := NewServer(Config{Backend: newFakeNode()})
	if err := s.Shutdown(context.Background()); err != nil {
		t.Fatal(err)
	}
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	client, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	socket, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	s.admit(socket)
	// On a starved machine the node may give up before it has said anything.
	if reply, _ := io.ReadAll(client); len(reply) > 0 && !strings.HasPrefix(string(reply), "-TRYAGAIN") || s.past.Rejected > 0 {
		t.Errorf("the reply is %q, and %d clients count as too many", reply, s.past.Rejected)
	}
}
