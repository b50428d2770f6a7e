package rpc

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestOnlyTheCallsOfOlderReleasesAreRefused(t *testing.T) {
	node := httptest.NewServer(RefuseOlder(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})))
	defer node.Close()
	caller := NewCaller(nil)
	defer caller.Close()
	if err := caller.Call(t.Context(), strings.TrimPrefix(node.URL, "http://"), "/", nil, nil); err != nil {
		t.Errorf("this release's call gives %v", err)
	}
	for who, c := range map[string]struct {
		header http.Header
		want   int
	}{
		"an older release": {http.Header{"Content-Type": {"application/json"}}, http.StatusConflict},
		"a monitor in Go":  {http.Header{}, http.StatusOK},
		"a script":         {http.Header{"Content-Type": {"application/json"}, "User-Agent": {"curl/8.5.0"}}, http.StatusOK},
	} {
		req, _ := http.NewRequest(http.MethodGet, node.URL, nil)
		req.Header = c.header
		res, err := http.DefaultClient.Do(req)
		if err != nil {
			t.Fatal(err)
		}
		if res.Body.Close(); res.StatusCode != c.want {
			t.Errorf("%s gets %s", who, res.Status)
		}
	}
}
