package admin

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/protocol/compat"
)

func TestAnUnansweredInitFailsOnlyOnceItHasLapsed(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	mux := http.NewServeMux()
	mux.Handle("/", rpc.Get(new(stoppedClock).read))
	mux.Handle(healthPath, rpc.Get(func(*http.Request) (health, error) { return health{Knows: compat.Release}, nil }))
	mux.HandleFunc(initPath, func(http.ResponseWriter, *http.Request) {
		time.AfterFunc(time.Second, cancel)
		panic(http.ErrAbortHandler)
	})
	c, err := NewClient([]string{serving(t, mux.ServeHTTP).String()}, auth.Client{})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if _, err := c.Init(ctx, InitRequest{}); ctx.Err() == nil || err == nil || !strings.Contains(err.Error(), "may have created") {
		t.Errorf("while the node may still found the cluster, init gives %v", err)
	}
}
