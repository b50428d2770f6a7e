package server

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
)

func TestAClosedGateMakesNoClientSendAPipelineAgain(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	newGate(l)
	ask := func(command string) string {
		conn, err := net.Dial("tcp", l.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		fmt.Fprint(conn, command, "\r\n")
		reply, _ := io.ReadAll(conn)
		return string(reply)
	}
	explained := map[string]int{}
	const tries = 10
	for range tries {
		for _, command := range []string{"GET seat", "PING"} {
			switch reply := ask(command); {
			case strings.HasPrefix(reply, "-TRYAGAIN this node is loading"):
				explained[command]++
			case reply != "":
				t.Fatalf("%s got %q", command, reply)
			}
		}
	}
	// redis-py looks for another node after five broken connections.
	if explained["GET seat"] == 0 || explained["GET seat"] > tries-5 || explained["PING"] <= explained["GET seat"] {
		t.Errorf("of %d tries, these were answered: %v", tries, explained)
	}
}
