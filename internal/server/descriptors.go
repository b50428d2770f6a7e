package server

import (
	"fmt"
	"math"
	"syscall"
	"time"

	"github.com/brightgate/tutti/internal/network/admit"
)

const (
	// fewestDescriptors leaves each share below enough to work with.
	fewestDescriptors = 512
	// spareDescriptors is for the listeners, the runtime, the identity file, name lookups, and
	// clients that are being turned away.
	spareDescriptors = 64
	mostClients      = 20_000
	// authenticateWithin is how long a connection to the peer or HTTP port may remain a stranger's.
	authenticateWithin = 10 * time.Second
)

// descriptors divides the process's limit on open files. Whatever others can open has a bound,
// so that what the store and this node's own calls need is always there. A node whose store
// cannot open a file has to stop.
type descriptors struct {
	// store is mostly for converting the directory of an earlier release, which opens all its checkpoints at once.
	store int
	// dialled is for the connections that this node opens. Nothing enforces it: only members are
	// dialled, so it depends on the size of the cluster and not on any caller.
	dialled     int
	peers, http admit.Limits
	clients     int
}

func divideDescriptors(limit int) (descriptors, error) {
	if limit < fewestDescriptors {
		return descriptors{}, refusal("the process may open only %d files, and a node needs at least %d: raise `ulimit -n`, or LimitNOFILE, to 65536", limit, fewestDescriptors)
	}
	d := descriptors{
		store:   min(limit/4, 1024),
		dialled: min(limit/8, 8192),
		peers:   admit.Limits{Strangers: min(limit/16, 1024), Trusted: min(limit/8, 8192), Patience: authenticateWithin},
		http:    admit.Limits{Strangers: min(limit/32, 256), Trusted: min(limit/32, 256), Patience: authenticateWithin},
	}
	kept := spareDescriptors + d.store + d.dialled + d.peers.Strangers + d.peers.Trusted + d.http.Strangers + d.http.Trusted
	d.clients = min(limit-kept, mostClients)
	return d, nil
}

// descriptorLimit returns the soft limit, which Go has raised to about the hard one.
func descriptorLimit() (int, error) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return 0, fmt.Errorf("reading the limit on open files: %w", err)
	}
	return int(min(limit.Cur, math.MaxInt32)), nil
}
