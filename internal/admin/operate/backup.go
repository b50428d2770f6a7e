package operate

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/admin/backup"
	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/protocol/compat"
)

// Backup copies a live cluster's keys to a new directory.
func (o Operator) Backup(ctx context.Context, dir string) error {
	cluster, m, err := o.describeCluster(ctx)
	if err != nil {
		return err
	}
	bar, began := o.print().newBar("ensembles", m.Ensembles), time.Now()
	cut := func(ctx context.Context) (backup.Cut, error) {
		defer refreshSettings(m, cluster)
		return cluster.Cut(ctx)
	}
	err = backup.Save(ctx, dir, m, cluster.Clock(ctx), cut, bar.show)
	if bar.end(); err == nil {
		o.say("Saved %s to %s in %v.", contents(m), dir, time.Since(began).Round(time.Millisecond))
		o.print().warnOfClosedSlots(m)
	}
	return err
}

// describeCluster returns the cluster, and all that a backup has of it but its keys.
func (o Operator) describeCluster(ctx context.Context) (*admin.Transfer, *backup.Manifest, error) {
	cluster, err := o.Client.Transfer(ctx)
	if err != nil {
		return nil, nil, err
	}
	if cluster.Restoring != 0 {
		return nil, nil, errors.New("the cluster is being restored, so a backup of it would be incomplete")
	}
	if cluster.Version > compat.Release.Newest {
		return nil, nil, rpc.Refuse("%v", compat.Release.Check(cluster.Version))
	}
	m := &backup.Manifest{Cluster: cluster.Cluster.String(), Ensembles: cluster.Ensembles, Peers: cluster.Peers, Closed: cluster.Closed}
	m.Settings = &backup.Settings{Lease: cluster.Lease, Version: cluster.Version, Generation: cluster.Generation}
	m.Users, err = o.usersToSave(ctx)
	return cluster, m, err
}

// refreshSettings fills in those that can change. It follows a cut, since the node that described the cluster may be cut off from the root.
func refreshSettings(m *backup.Manifest, cluster *admin.Transfer) {
	m.Settings.HealAfter, m.Settings.ResumeAfter, m.Settings.Zoning = cluster.HealAfter, cluster.ResumeAfter, cluster.Zoning
	m.Settings.ResumeWithMajority, m.Feeds = cluster.ResumeWithMajority, cluster.Feeds
}

// warnOfClosedSlots keeps an operator from replaying only what was sold after the backup's time.
func (p printer) warnOfClosedSlots(m *backup.Manifest) {
	if len(m.Closed) > 0 {
		p.say(`Warning: this backup was taken before "tutti open" had followed a restore or a loss of data, so it may lack sales from before its own time.
After restoring it, put back all that was sold in these slots, however long ago: %v`, m.Closed)
	}
}

func contents(m *backup.Manifest) string {
	total := m.Total()
	feeds := ""
	if total.FeedBytes > 0 {
		feeds = fmt.Sprintf(" and the feeds (%s)", size(total.FeedBytes))
	}
	return fmt.Sprintf("%s (%s)%s of cluster %s", count(total.Keys, "key"), size(total.Bytes), feeds, m.Cluster)
}
