package devcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/brightgate/tutti/internal/base/slot"
)

// RootID is the id under which /v1/views lists the root ensemble.
const RootID = -1

// Views is one node's answer to GET /v1/views.
type Views struct {
	Revision  uint64 `json:"revision"`
	Ensembles []View `json:"ensembles"`
}

// View is one ensemble in Views.
type View struct {
	ID      int        `json:"id"`
	Slots   []int      `json:"slots"`
	Version uint64     `json:"version"`
	Lists   [][]string `json:"lists"`
	// Next is the new list while its added peers are only learning.
	Next   []string `json:"next"`
	Leader string   `json:"leader"`
	Epoch  uint64   `json:"epoch"`
}

// Root returns the root ensemble's view.
func (v Views) Root() View { return v.find(func(e View) bool { return e.ID == RootID }) }

// OfKey returns the view of the ensemble that owns a key.
func (v Views) OfKey(key string) View {
	s := slot.Of(key)
	return v.find(func(e View) bool { return len(e.Slots) == 2 && e.Slots[0] <= s && s <= e.Slots[1] })
}

func (v Views) find(match func(View) bool) View {
	if i := slices.IndexFunc(v.Ensembles, match); i >= 0 {
		return v.Ensembles[i]
	}
	return View{}
}

// Members returns the names in any of the view's lists, each once.
func (v View) Members() []string {
	return slices.Compact(slices.Sorted(slices.Values(append(slices.Concat(v.Lists...), v.Next...))))
}

// Incoming returns the list that a learning or a joint view leads to, and nil for a stable view.
func (v View) Incoming() []string {
	if len(v.Lists) > 1 {
		return v.Lists[1]
	}
	return v.Next
}

// Get fetches a path of the node's HTTP interface.
func (n *Node) Get(ctx context.Context, path string) (status int, body []byte, err error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, n.URL+path, nil)
	if err != nil {
		return 0, nil, err
	}
	req.SetBasicAuth("", n.cluster.admin.Password)
	resp, err := n.cluster.http.Do(req)
	if err != nil {
		return 0, nil, err
	}
	defer resp.Body.Close()
	body, err = io.ReadAll(resp.Body)
	return resp.StatusCode, body, err
}

// Views returns the node's own metadata. It fails until the root has confirmed that.
func (n *Node) Views(ctx context.Context) (Views, error) {
	var v Views
	status, body, err := n.Get(ctx, "/v1/views")
	if err != nil {
		return v, err
	}
	if status != http.StatusOK {
		return v, fmt.Errorf("%s: /v1/views: %s", n, http.StatusText(status))
	}
	return v, json.Unmarshal(body, &v)
}

// survey asks the nodes for their views. It returns the first failure, and all the answers.
func survey(ctx context.Context, nodes []*Node) (map[*Node]Views, error) {
	var mu sync.Mutex
	all := make(map[*Node]Views)
	err := each(nodes, func(n *Node) error {
		v, err := n.Views(ctx)
		mu.Lock()
		defer mu.Unlock()
		all[n] = v
		return err
	})
	return all, err
}

// Views returns the newest metadata that any of the first few live nodes shows.
func (c *Cluster) Views(ctx context.Context) (Views, error) {
	live := c.Live()
	all, err := survey(ctx, live[:min(len(live), fanOut)])
	var newest Views
	for _, v := range all {
		if len(v.Ensembles) > 0 && v.Revision >= newest.Revision {
			newest = v
		}
	}
	if len(newest.Ensembles) == 0 {
		return newest, errors.Join(errors.New("no node shows its views"), err)
	}
	return newest, nil
}

// Placement is where an ensemble lives.
type Placement struct {
	Leader *Node
	// Followers are the other members of the view.
	Followers []*Node
}

// Peers returns the leader, then the followers.
func (p Placement) Peers() []*Node { return append([]*Node{p.Leader}, p.Followers...) }

// Locate waits until the metadata names a live leader for a key's ensemble.
func (c *Cluster) Locate(ctx context.Context, key string) (Placement, error) {
	return c.locate(ctx, func(v Views) View { return v.OfKey(key) })
}

// LocateRoot waits until the metadata names a live leader for the root.
func (c *Cluster) LocateRoot(ctx context.Context) (Placement, error) {
	return c.locate(ctx, Views.Root)
}

func (c *Cluster) locate(ctx context.Context, pick func(Views) View) (p Placement, err error) {
	err = Until(ctx, 50*time.Millisecond, func() error {
		views, err := c.Views(ctx)
		if err != nil {
			return err
		}
		view := pick(views)
		if p.Leader = c.Node(view.Leader); !slices.Contains(c.Live(), p.Leader) {
			return fmt.Errorf("the leader of ensemble %d, %q, is not live", view.ID, view.Leader)
		}
		for _, name := range view.Members() {
			if name != view.Leader {
				p.Followers = append(p.Followers, c.Node(name))
			}
		}
		return nil
	})
	return p, err
}

// WaitAgreed returns when all live nodes show the same metadata, with no view pending.
func (c *Cluster) WaitAgreed(ctx context.Context) error {
	return Until(ctx, 100*time.Millisecond, func() error {
		live := c.Live()
		if len(live) == 0 {
			return errors.New("no node is running")
		}
		all, err := survey(ctx, live)
		if err != nil {
			return err
		}
		first := all[live[0]]
		for n, v := range all {
			if !reflect.DeepEqual(v, first) {
				return fmt.Errorf("%s at revision %d differs from %s at %d", n, v.Revision, live[0], first.Revision)
			}
		}
		if i := slices.IndexFunc(first.Ensembles, func(e View) bool { return e.Incoming() != nil }); i >= 0 {
			return fmt.Errorf("ensemble %d is still moving to %v", first.Ensembles[i].ID, first.Ensembles[i].Incoming())
		}
		return nil
	})
}

// ShowViews calls show with the node's views, if it answers. The cluster does not end meanwhile,
// so show never gets the answer of whoever has its ports next.
func (n *Node) ShowViews(ctx context.Context, show func(node string, v Views)) {
	n.cluster.polling.RLock()
	defer n.cluster.polling.RUnlock()
	if n.cluster.over {
		return
	}
	if views, err := n.Views(ctx); err == nil {
		show(n.Name, views)
	}
}
