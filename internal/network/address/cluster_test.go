package address

import (
	"fmt"
	"strings"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

func TestParseClusterTakesWhatPeopleType(t *testing.T) {
	const name = "5f3a9c0e71b2d486"
	for want, texts := range map[string][]string{
		name + "@a:7379,b:7000": {
			name + "@a:7379,b:7000", " " + name + " @ a, b:7000 ,\r\n", `"5F3A9C0E71B2D486@A,B:7000"`, "'" + name + "@a b:7000'",
			name + "@a\nb:7000", name + "@a," + name + "@b:7000,a:7379",
		},
		name + "-6b40f2a1@[::1]:7379,[fe80::2]:1/2/9": {name + "-6B40F2A1@[::1],[FE80::2]:1/2/9"},
		"127.0.0.1:7379": {"127.0.0.1", "127.0.0.1:7379,"},
	} {
		for _, text := range texts {
			for _, parts := range [][]string{{text}, strings.Split(text, ",")} {
				if got, err := ParseCluster(parts...); err != nil || got.String() != want {
					t.Errorf("ParseCluster(%q) = %v, %v", parts, got, err)
				}
			}
		}
	}
	for text, cause := range map[string]string{
		"": "lists no node", name + "@": "lists no node", name: "needs an @", "@a": "missing before the @",
		"prod@a": "cannot be chosen", name[1:] + "@a": "16 hexadecimal", name + "-1@a": "8 more", "admin:hunter2@a": "is no name",
		"redis://admin:hunter2@a": "not a URL", name + "@a,00000000000000b2@b": "two names",
		"::1": "brackets", "fd00::1:7379": "brackets", "7379": "without a host", "a:http": "HOST:PORT", "a:1;b:1": "commas", "TUTTI_ADDR=a": "HOST:PORT",
	} {
		if got, err := ParseCluster(text); err == nil || !strings.Contains(err.Error(), cause) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("ParseCluster(%q) = %v, %v; want an error with %q", text, got, err, cause)
		}
	}
}

func TestTheNameMayBeLeftOutOnlyOnThisMachine(t *testing.T) {
	for text, allowed := range map[string]bool{
		"127.0.0.1,LOCALHOST,[::1]": true, "0.0.0.0:7379": true, "5f3a9c0e71b2d486@192.0.2.1": true,
		"192.0.2.1": false, "127.0.0.1,192.0.2.1": false,
	} {
		c, err := ParseCluster(text)
		if err != nil || (c.CheckName(t.Context()) == nil) != allowed {
			t.Errorf("%s: %v, %v", text, err, c.CheckName(t.Context()))
		}
	}
}

func TestAClustersAddressHasEveryZoneAndNoNodeThatIsGone(t *testing.T) {
	records := []meta.Record{&meta.Cluster{ID: 0xa1}}
	for i, zone := range "aaaaaaabc" {
		at := fmt.Sprint("n", i, ":")
		records = append(records, &meta.Node{ID: quorum.NodeID(99 - i), Name: fmt.Sprint("n", i), Zone: string(zone),
			ClientAddr: at + "1", PeerAddr: at + "2", HTTPAddr: at + "3", State: map[int]meta.NodeState{0: meta.Lost, 1: meta.Removed}[i]})
	}
	state, _ := new(meta.State).Merge(meta.Delta{Records: records})
	if got := OfCluster(state).String(); got != "00000000000000a1@n2:1,n7:1,n8:1,n3:1,n4:1" {
		t.Error(got)
	}
}

func TestAnAddressWithoutAHostIsThisMachine(t *testing.T) {
	if c, err := ParseCluster(":7000"); err != nil || c.String() != "127.0.0.1:7000" {
		t.Errorf("got %v, %v", c, err)
	}
}
