package rpc

import (
	"net/http"
	"strings"
)

// agent is the User-Agent of every call. Releases before 0.5 left that as Go sets it.
const agent = "tutti"

var errOlderCaller = Refuse("wrong release: this node runs release 0.5 or later, which speaks to no command or node of an older one. " +
	"Install the release that it runs; CHANGELOG.md has the steps")

// RefuseOlder refuses the calls of releases before 0.5. Each of those says that it has JSON, even if it has
// no body, which tells it from a monitor that is written in Go.
func RefuseOlder(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.UserAgent(), "Go-http-client/") && r.Header.Get("Content-Type") == "application/json" {
			Fail(w, errOlderCaller)
			return
		}
		next.ServeHTTP(w, r)
	})
}
