package server

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/devtest"
)

// A server says "100 Continue" when it begins to read a body.
func TestALargeImportWaitsUnreadForAnother(t *testing.T) {
	t.Parallel()
	host := strings.TrimPrefix(devtest.Start(t, devcluster.Config{Nodes: 1, Ensembles: 1}).Node("n0").URL, "http://")
	res, err := http.Get("http://" + host + "/v1/leaders")
	must(t, err)
	defer res.Body.Close()
	var leaders admin.Leaders
	must(t, json.NewDecoder(res.Body).Decode(&leaders))
	begin := func() net.Conn {
		c, err := net.Dial("tcp", host)
		must(t, err)
		t.Cleanup(func() { c.Close() })
		_, err = fmt.Fprintf(c, "POST /v1/import HTTP/1.1\r\nHost: %s\r\nTutti-Cluster: %v\r\nContent-Type: application/json\r\nContent-Length: %d\r\nExpect: 100-continue\r\n\r\n", host, leaders.Cluster, 10<<20)
		must(t, err)
		return c
	}
	answer := func(c net.Conn, within time.Duration) string {
		must(t, c.SetReadDeadline(time.Now().Add(within)))
		line, _ := bufio.NewReader(c).ReadString('\n')
		return line
	}
	first := begin()
	if line := answer(first, time.Minute); !strings.Contains(line, "100") {
		t.Fatalf("the first import gets %q", line)
	}
	second := begin()
	if line := answer(second, 300*time.Millisecond); line != "" {
		t.Fatalf("while the first is read, the second gets %q", line)
	}
	first.Close()
	if line := answer(second, time.Minute); !strings.Contains(line, "100") {
		t.Fatalf("after the first, the second gets %q", line)
	}
}
