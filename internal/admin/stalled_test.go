package admin

import (
	"testing"

	"github.com/brightgate/tutti/internal/protocol/compat"
)

func TestTheClientLeavesANodeWhoseDiskHasStalled(t *testing.T) {
	// says answers a probe, a request for the plan and one for the status alike.
	type says = map[string]any
	sound := &says{"member": true, "cluster_versions": compat.Release, "cluster": "1", "revision": 9, "available": true}
	soundAt := fakeNode(t, &sound)
	stalled := &says{"member": true, "cluster_versions": compat.Release, "cluster": "1", "revision": 3, "disk_stalled": true, "ask_instead": soundAt, "nodes": []says{{"addr": soundAt, "up": true}}}
	stalledAt := fakeNode(t, &stalled)

	if s, err := clientOf(t, stalledAt).Status(t.Context(), false); err != nil || s.Revision != 9 {
		t.Errorf("the status is %+v, %v", s, err)
	}
	c := clientOf(t, stalledAt)
	for range 10 {
		if p, err := c.Plan(t.Context()); err == nil && p.Revision == 9 {
			return
		}
	}
	t.Error("the plan is still that of the stalled node")
}
