package client

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/network/hosts"
	"github.com/brightgate/tutti/internal/protocol/meta"
)

// home says which cluster a client belongs to, and where its nodes are. Several clients may share one.
//
// An address says nothing of who answers there, since it may have passed to another cluster. So every connection
// begins by giving the cluster's name, and a node of another refuses it. A client never changes its name.
type home struct {
	appeal appeal
	given  address.Cluster
	// name is nil only if none was given, until a node of `tutti dev` has told its own.
	name atomic.Pointer[string]
	// expect has a member's name looked up before it is needed, unless the program dials for itself.
	expect func(addr string)

	mu sync.Mutex
	// members has the address of every node that a map has listed. It is false for those that the latest did not.
	members map[string]bool
}

func newHome(ctx context.Context, o Options) (*home, error) {
	given, err := address.ParseCluster(o.Addrs...)
	if err == nil {
		err = given.CheckName(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("tutti: %w", err)
	}
	h := &home{given: given, members: map[string]bool{}, expect: func(string) {}}
	if o.Dial == nil {
		h.expect = hosts.Known.Expect
	}
	if given.Named() {
		h.name.Store(new(given.Name.String()))
	}
	return h, nil
}

// lastLoss returns the generation in the cluster's name, which a client has once it is dialled.
func (h *home) lastLoss() uint32 {
	name, _ := meta.ParseName(*h.name.Load())
	return name.Generation
}

// pin takes the name to which a node has held a connection, and returns an error unless that is the client's.
func (h *home) pin(name string) error {
	h.name.CompareAndSwap(nil, &name)
	if own := *h.name.Load(); own != name {
		return fmt.Errorf("it belongs to cluster %s, not to %s", name, own)
	}
	return nil
}

// noteMembers takes the nodes that a map lists.
func (h *home) noteMembers(nodes []*node) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for addr := range h.members {
		h.members[addr] = false
	}
	for _, n := range nodes {
		h.members[n.addr] = true
		h.expect(n.addr)
	}
}

// hasLeft reports whether the address is that of a removed node. Whatever answers there now has no say.
func (h *home) hasLeft(addr string) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	member, once := h.members[addr]
	return once && !member
}

// addrs returns the given addresses and those of the members.
func (h *home) addrs() (addrs []string) {
	for _, node := range h.given.Nodes {
		addrs = append(addrs, node.Client())
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	for addr, member := range h.members {
		if member && !slices.Contains(addrs[:len(h.given.Nodes)], addr) {
			addrs = append(addrs, addr)
		}
	}
	return addrs
}
