package allegiance

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"sync"

	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/protocol/meta"
)

// firstTransientPort is where kernels begin the ports that they hand out at random, to containers and tests among others.
// Two clusters that have had the same one have nothing to do with each other.
const firstTransientPort = 32768

// An Accept judges the cluster whose name a node has told. It may ask whether that node is known to run a release before 0.4.
type Accept func(name string, oldRelease func() bool) error

// OfCaller stands in for the name that a command or a Go client may leave out on loopback. The function that it returns
// accepts the cluster that this user last found at those hosts, or one of the user's own, and records it.
// A release before 0.4 does not call Own, so any of its clusters may be the user's.
// It is nil if nothing can be remembered of the hosts.
func OfCaller(hosts address.Cluster) Accept {
	records := callerRecords(hosts)
	if hosts.Named() || len(records) == 0 {
		return nil
	}
	return func(name string, oldRelease func() bool) error {
		found, err := meta.ParseName(name)
		if err != nil {
			return err
		}
		foreign := sync.OnceValue(func() bool { return !isOwn(found.Cluster) && !oldRelease() })
		for _, record := range records {
			used, err := record.Read()
			if errors.Is(err, ErrDamaged) && foreign() {
				return fmt.Errorf("give the cluster's name in its address, since %w", err)
			}
			if used != 0 && used != found.Cluster && foreign() {
				return fmt.Errorf("cluster %s answers at %s, where you have used cluster %s, whose seats it could sell again. "+
					"If the new cluster is the one that you mean, give the address %[1]s@%[2]s, or delete %[4]s", found, hosts, used, filepath.Dir(record.path))
			}
		}
		// A program may well have no home to write in, and must run all the same.
		_ = writeAll(records, found.Cluster)
		return nil
	}
}

// FreeCallers lets this user's commands and Go clients follow whichever cluster is next at some hosts.
func FreeCallers(hosts address.Cluster) {
	for _, record := range callerRecords(hosts) {
		_ = os.Remove(record.path) // A caller that is not freed says what to do.
	}
}

func callerRecords(hosts address.Cluster) (records []Record) {
	dir, err := loopbackDir("callers")
	for _, node := range hosts.Nodes {
		if ip, _ := netip.ParseAddr(node.Host); !ip.Is4() || ip.IsUnspecified() {
			node.Host = "127.0.0.1" // as for "localhost"
		}
		if err == nil && node.ClientPort < firstTransientPort {
			records = append(records, Record{filepath.Join(dir, fileName(node.Client())), node.Client()})
		}
	}
	return records
}

// Own notes that this user has founded a cluster, or runs a node of it. Such a user's commands and Go clients
// follow it to any host. If that cannot be noted, they say what to do.
func Own(id meta.ClusterID) {
	if path, err := ownPath(id); err == nil {
		_ = os.MkdirAll(path, 0o700)
	}
}

func isOwn(id meta.ClusterID) bool {
	path, err := ownPath(id)
	if err == nil {
		_, err = os.Stat(path)
	}
	return err == nil
}

func ownPath(id meta.ClusterID) (string, error) {
	dir, err := stateDir()
	return filepath.Join(dir, "own", id.String()), err
}
