package admin

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/protocol/root"
)

func TestANodeSaysIfItsOwnEarlierTryMayHaveOvertakenACommand(t *testing.T) {
	var clock stoppedClock
	answering := func(err error) string { return clock.node(t, func(context.Context, rootRequest) error { return err }) }
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	for what, c := range map[string]struct {
		first   string
		refused bool
	}{
		"died while it decided": {clock.node(t, func(context.Context, rootRequest) error { panic(http.ErrAbortHandler) }), false},
		"was dead already":      {serving(t, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }).HTTP(), true},
		"did not lead":          {answering(errors.New("n1 does not lead the root")), true},
	} {
		for _, refusal := range []error{errOvertaken, asRefusal(root.ErrUsersChanged)} {
			nodes := []string{c.first, answering(refusal)}
			_, err := rootRequest{}.deliver(ctx, rpc.NewCaller(nil), func(attempt int) string { return nodes[min(attempt, 1)] })
			if err == nil || rpc.Refused(err) != c.refused {
				t.Errorf("after a node that %s, the answer is %v", what, err)
			}
		}
	}
}
