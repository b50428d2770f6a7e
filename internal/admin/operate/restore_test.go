package operate

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/admin/backup"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/meta"
)

func TestTheAdviceAfterAnInterruptedRestoreChoosesTheSameCutLater(t *testing.T) {
	b := &backup.Backup{Manifest: &backup.Manifest{Started: time.UnixMilli(1_800_000_000_123)}, OneOfMany: true}
	_, flag, _ := strings.Cut(commandToResume(b), "--at ")
	text, _, _ := strings.Cut(flag, " ")
	if at, err := ParseMoment(text, b.Started.Add(day)); err != nil || !at.Equal(b.Started) {
		t.Errorf("%q gives %v, %v", commandToResume(b), at, err)
	}
}

func TestARestoreGoesOnWithNodesThatWereStillStartingWhenItBegan(t *testing.T) {
	var started atomic.Bool
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/init" {
			started.Store(true)
			rpc.Fail(w, rpc.Refuse("already initialised"))
		} else if r.URL.Path == "/healthz" {
			fmt.Fprintf(w, `{"member":%t,"cluster_versions":{"oldest":1,"newest":255}}`, started.Load())
		} else {
			_ = json.NewEncoder(w).Encode(admin.Leaders{Restoring: 7})
		}
	}))
	defer node.Close()
	// A node's HTTP port is two above its address.
	client, err := admin.NewClient([]string{fmt.Sprint("127.0.0.1:", node.Listener.Addr().(*net.TCPAddr).Port-2)}, auth.Client{})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	if _, err := (Operator{Client: client}).restoring(t.Context(), admin.InitRequest{Restoring: 7}); err != nil {
		t.Error(err)
	}
}

func TestABackupWithFeedsIsRestoredAtAVersionWhoseNumbersLeap(t *testing.T) {
	options := RestoreOptions{Given: func(string) bool { return false }}
	for want, feeds := range map[compat.Version][]meta.Feed{compat.Base: nil, compat.V4: {{Name: "seats"}}} {
		b := &backup.Backup{Manifest: &backup.Manifest{Settings: &backup.Settings{Version: compat.Base}, Feeds: feeds}}
		if got := options.request(b).LeastVersion; got != want {
			t.Errorf("with the feeds %v, it is restored at version %d", feeds, got)
		}
	}
}
