package resp

import (
	"strings"
	"testing"

	"github.com/brightgate/tutti/internal/redis/command"
)

// Many callers may share the connection, and any of them may have overlooked the refusal.
func TestAConnectionThatHasSentWatchRunsNoTransaction(t *testing.T) {
	const aborted = "MULTI => OK\nSET a lost => NOWATCH...\nEXEC => EXECABORT Transaction discarded, as is every one..."
	_, grants := withUsers()
	for name, watch := range map[string]string{
		"an ordinary one":      "WATCH a => NOWATCH Tutti has no WATCH...",
		"no keys":              "watch => NOWATCH...",
		"two slots":            "WATCH a b => NOWATCH...",
		"too many keys":        "WATCH" + strings.Repeat(" a", command.MaxKeys+1) + " => NOWATCH...",
		"caching":              "CLIENT CACHING YES => ERR...\nWATCH a => NOWATCH...",
		"before the login":     "RESET => RESET\nWATCH a => NOWATCH...\nAUTH bob x => OK",
		"inside MULTI":         "MULTI => OK\nWATCH a => NOWATCH...\nSET a lost => NOWATCH...\nEXEC => EXECABORT...",
		"with the former name": "HELLO 3 SETNAME keeps-watch => map...\nWATCH a => NOWATCH...",
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, Config{Gateway: &fakeGateway{grants: grants, saw: func(f *Forwarded) {
				if strings.Contains(string(f.Encoded), "lost") {
					t.Errorf("%q was forwarded", f.Encoded)
				}
			}}}).dial()
			c.script("AUTH bob x => OK\nMULTI => OK\nSET a sold => QUEUED\nEXEC => OK\n" + watch + "\n" + aborted)
			for _, between := range []string{"UNWATCH => OK", "MULTI => OK\nDISCARD => OK", "RESET => RESET\nAUTH bob x => OK", "SET a free => OK"} {
				c.script(between + "\n" + aborted)
			}
		})
	}
}
