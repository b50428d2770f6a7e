package allegiance

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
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
	all, err := loopbackDir(gatewaysDir)
	dir := filepath.Join(all, fileName(g.Listen))
	var records []Record
	if err == nil {
		records = hostRecords(dir, g.Cluster)
	}
	for _, record := range records {
		served, errRead := record.Read()
		switch {
		case errors.Is(errRead, ErrDamaged):
			return fmt.Errorf("give the cluster's name in --addr, since %w", errRead)
		case served != 0 && served != found.Cluster:
			return fmt.Errorf("it belongs to cluster %s, but this gateway has served cluster %s, whose seats it could sell again. "+
				"If the new cluster is the one that you mean, give --addr %[1]s@%[3]s, or delete %s", found, served, g.Cluster, dir)
		}
		err = cmp.Or(err, errRead)
	}
	if err == nil {
		err = writeAll(records, found.Cluster)
	}
	if err != nil {
		g.Log.Warn("the gateway cannot remember its cluster, so after a restart it would follow a second `tutti init`: "+
			"give the cluster's name in --addr, or set XDG_STATE_HOME", "error", err)
	}
	return nil
}

// FreeGateways lets this user's gateways, once restarted, follow whichever cluster is now at some hosts.
func FreeGateways(hosts address.Cluster) error {
	all, err := loopbackDir(gatewaysDir)
	if err != nil {
		return err
	}
	gateways, err := os.ReadDir(all)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	for _, g := range gateways {
		for _, record := range hostRecords(filepath.Join(all, g.Name()), hosts) {
			err = errors.Join(err, os.RemoveAll(record.path))
		}
	}
	return err
}

// gatewaysDir has a directory for each address on which a gateway has listened.
const gatewaysDir = "gateways"

// hostRecords returns a gateway's records. Each host has its own, so that none is forgotten when the list changes.
func hostRecords(dir string, c address.Cluster) (records []Record) {
	for host := range strings.SplitSeq(c.String(), ",") {
		records = append(records, Record{filepath.Join(dir, fileName(host)), host})
	}
	return records
}
