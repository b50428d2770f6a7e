package address

import (
	"testing"

	"github.com/brightgate/tutti/internal/protocol/meta"
)

func TestParse(t *testing.T) {
	for text, want := range map[string]Address{
		"10.0.0.1:7379":    {"10.0.0.1", 7379, 7380, 7381},
		"[::1]:7379":       {"::1", 7379, 7380, 7381},
		"db:6379/7000/443": {"db", 6379, 7000, 443},
	} {
		got, err := Parse(text)
		record := meta.Node{ClientAddr: got.Client(), PeerAddr: got.Peer(), HTTPAddr: got.HTTP()}
		if err != nil || got != want || got.String() != text || Of(&record) != want {
			t.Errorf("Parse(%q) = %#v, %v", text, got, err)
		}
	}
	for _, text := range []string{"", "db", "db:0", "db:65534", "db:http", "db:1/2", "db:1/2/2", "http://db:7379"} {
		if got, err := Parse(text); err == nil {
			t.Errorf("Parse(%q) = %v, want an error", text, got)
		}
	}
}

func TestOnlyCertainHostsAreLoopback(t *testing.T) {
	for host, want := range map[string]bool{
		"localhost": true, "127.0.0.9": true, "::1": true,
		"": false, "0.0.0.0": false, "::": false, "10.0.0.1": false, "localhost.example.com": false,
	} {
		if Loopback(host) != want {
			t.Errorf("Loopback(%q) = %v", host, !want)
		}
	}
}
