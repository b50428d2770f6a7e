package allegiance

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/protocol/meta"
)

// A Gateway keeps a gateway whose address has no name to the first cluster that it ever reaches.
type Gateway struct {
	Cluster address.Cluster
	// Listen is where applications find it.
	Listen string
	Log    *slog.Logger

	mu sync.Mutex
}

// Accept returns an error if the gateway has served another cluster than the named one, and otherwise records that.
// A later name of the same cluster will do, since what it has lost stays closed until an operator opens it.
func (g *Gateway) Accept(name string) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	found, err := meta.ParseName(name)
	if err != nil {
		return err
	}
	dir, err := gatewaysDir(g.Cluster)
	record, served := Record{filepath.Join(dir, fileName(g.Listen)), g.Listen}, meta.ClusterID(0)
	if err == nil {
		served, err = record.Read()
	}
	switch {
	case errors.Is(err, ErrDamaged):
		return fmt.Errorf("give the cluster's name in --addr, since %w", err)
	case served != 0 && served != found.Cluster:
		return fmt.Errorf("it belongs to cluster %s, but this gateway has served cluster %s, whose seats it could sell again. "+
			"If the new cluster is the one that you mean, give --addr %[1]s@%[3]s, or delete %s", found, served, g.Cluster, record)
	case err == nil:
		err = record.Write(found.Cluster)
	}
	if err != nil {
		g.Log.Warn("the gateway cannot remember its cluster, so after a restart it would follow a second `tutti init`: "+
			"give the cluster's name in --addr, or set XDG_STATE_HOME", "error", err)
	}
	return nil
}

// FreeGateways lets this user's gateways, once restarted, follow whichever cluster is now at some hosts.
func FreeGateways(hosts address.Cluster) error {
	dir, err := gatewaysDir(hosts)
	if err != nil {
		return err
	}
	return os.RemoveAll(dir)
}

func gatewaysDir(c address.Cluster) (string, error) {
	dir, errDir := stateDir()
	network, errNetwork := loopbackScope()
	hosts := strings.Split(c.String(), ",")
	slices.Sort(hosts)
	return filepath.Join(dir, "gateways", fileName(fmt.Sprint(network, hosts))), errors.Join(errDir, errNetwork)
}
