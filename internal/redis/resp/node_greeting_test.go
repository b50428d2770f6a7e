package resp

import (
	"io"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/brightgate/tutti/internal/network/auth"
)

func TestANodeServesNoKeyWithoutAGreeting(t *testing.T) {
	f := start(t, Config{Dev: true})
	f.dial().script("SET a secret => OK")
	harmless := strings.Fields("acl auth client cluster command config echo hello info ping quit readonly reset role select slowlog time tutti.hello tutti.tunnelled")
	for _, name := range slices.Sorted(maps.Keys(handlers)) {
		if slices.Contains(harmless, name) {
			continue
		}
		want := "NOTGATEWAY this is a node..."
		if strings.HasPrefix(name, "tutti.") {
			want = "CLUSTERDOWN wrong release:..."
		}
		for args := range 4 {
			c := f.connect()
			c.ask(name+strings.Repeat(" a", args), want)
			c.Close()
		}
	}
	pipeline := f.connect()
	pipeline.send("GET a", "MGET a", "CAS.GET a", "PING", "INFO cluster")
	pipeline.expect("NOTGATEWAY...", "NOTGATEWAY...", "NOTGATEWAY...", "PONG", "# Cluster\r\ncluster_enabled:0...")
}

// One node's answer would pass for the cluster's.
func TestANodeServesNobodyWhatNeedsTheWholeCluster(t *testing.T) {
	c := start(t, Config{Dev: true}).dial()
	for _, request := range []string{"SCAN 0", "DBSIZE", "FLUSHALL", "FLUSHDB", "CLUSTER SLOTS", "CLUSTER NODES", "CLUSTER INFO", "CAS.WAIT 0 a 0", "SUBSCRIBE watch:a"} {
		c.ask(request, "NOTGATEWAY...")
	}
}

func TestAGreetingThatIsRefusedEndsItsConnection(t *testing.T) {
	f := start(t, Config{})
	for hello, refusal := range map[string]string{
		"1 1 anywhere:1":                      "CLUSTERDOWN no name: the address needs the cluster's name...",
		"1 1 anywhere:1 0000000000000002":     "CLUSTERDOWN wrong cluster:...",
		"1 1 10.0.0.2:7379 0000000000000001":  "CLUSTERDOWN...",
		"3 4 anywhere:1 0000000000000001":     "CLUSTERDOWN wrong release: this node speaks protocols 1 to 2, and its caller 3 to 4...",
		"0 0 anywhere:1 0000000000000001":     "CLUSTERDOWN wrong release:...",
		"one 1 anywhere:1 0000000000000001":   "ERR...",
		"1 1 anywhere:1 nonsense":             "ERR...",
		"1 1 anywhere:1 0000000000000001 and": "ERR...",
	} {
		c := f.connect()
		c.send("TUTTI.HELLO "+hello, greeting, "SET a 1")
		c.expect(refusal, "closed")
	}
	f.dial().script("GET a => nil")
}

func TestOnlyANodeOfDevTakesAGreetingWithoutAName(t *testing.T) {
	f := start(t, Config{Dev: true})
	f.connect().script("TUTTI.HELLO 1 1 anywhere:1 => [1 0000000000000001]\nSET a 1 => OK")
	f.connect().script("TUTTI.HELLO 1 1 anywhere:1 0000000000000002 => CLUSTERDOWN wrong cluster:...")
}

func TestACallerOfALaterReleaseIsToldTheNewestProtocolThatBothSpeak(t *testing.T) {
	start(t, Config{}).connect().script("TUTTI.HELLO 1 3 anywhere:1 0000000000000001 => [2 0000000000000001]\nSET a 1 => OK")
}

// These are the first packets of the Go client of 0.4.0, which its gateways use too.
func TestAnOlderGatewayOrGoClientIsRefusedAndHarmsNothing(t *testing.T) {
	const (
		named    = "*3\r\n$13\r\nTUTTI.CLUSTER\r\n$14\r\n127.0.0.1:7379\r\n$16\r\n0000000000000001\r\n"
		nameless = "*2\r\n$13\r\nTUTTI.CLUSTER\r\n$14\r\n127.0.0.1:7379\r\n"
		login    = "*2\r\n$4\r\nAUTH\r\n$5\r\nright\r\n"
		rest     = "*1\r\n$11\r\nTUTTI.CLOCK\r\n*1\r\n$11\r\nTUTTI.CROWD\r\n"
		tunnel   = "*2\r\n$12\r\nTUTTI.TUNNEL\r\n$13\r\n10.0.0.2:7379\r\n"
	)
	for _, opening := range []string{named + rest, nameless + rest, named + login + rest, login + nameless + rest, tunnel, login + tunnel} {
		config := Config{Dev: true}
		if strings.Contains(opening, login) {
			config.Authenticate = granting(func(_, _ string) auth.Role { return auth.Admin })
		}
		f := start(t, config)
		c := f.connect()
		io.WriteString(c, opening+"TUTTI.BY abcdef0123456789 2000 SET a 1\r\n")
		if strings.HasPrefix(opening, login) {
			c.expect("OK")
		}
		c.expect("CLUSTERDOWN wrong release: this node speaks to no gateway or Go client from before 0.5.0...", "closed")
		f.dial().script("AUTH default right => OK\nGET a => nil")
	}
}
