package operate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/admin/backup"
	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/protocol/meta"
)

// Backup copies a live cluster's keys to a new directory.
func (o Operator) Backup(ctx context.Context, dir string) error {
	cluster, err := o.Client.Transfer(ctx)
	if err != nil {
		return err
	}
	if cluster.Restoring != 0 {
		return errors.New("the cluster is being restored, so a backup of it would be incomplete")
	}
	m := &backup.Manifest{Cluster: cluster.Cluster.String(), Ensembles: cluster.Ensembles, Peers: cluster.Peers}
	bar := newBar(o, "ensembles", m.Ensembles)
	err = backup.Save(ctx, dir, m, cluster.Clock(ctx), cluster.Cut, bar.show)
	if bar.end(); err == nil {
		o.say("Saved %s to %s in %v.", contents(m), dir, m.Finished.Sub(m.Started).Round(time.Millisecond))
	}
	return err
}

func contents(m *backup.Manifest) string {
	total := m.Total()
	return fmt.Sprintf("%s (%s) of cluster %s", count(total.Keys, "key"), humanize.IBytes(uint64(total.Bytes)), m.Cluster)
}

// Restore checks a backup and, unless that is all, creates a cluster from it. Ensembles and
// Peers default to those of the backup. Run again, it finishes a restore that was interrupted.
func (o Operator) Restore(ctx context.Context, dir string, req admin.InitRequest, checkOnly bool) error {
	b, err := backup.Open(ctx, dir)
	if err != nil {
		return err
	}
	o.say("The backup is whole: %s, taken %s.", contents(b.Manifest), b.Started.Format(time.RFC3339))
	if checkOnly {
		return nil
	}
	cluster, err := o.Client.Transfer(ctx)
	resumed := err == nil
	if err != nil && !rpc.Refused(err) {
		cluster, err = o.createClosed(ctx, b, req)
	}
	switch {
	case err != nil:
		return err
	case cluster.Restoring == 0:
		return fmt.Errorf("these nodes already belong to cluster %s, which is open to clients and may have made sales of its own, so nothing has been changed. "+
			"If you ran this restore before and it was cut short, it had finished: see \"tutti status\". A restore takes the place of init, on new nodes", cluster.Cluster)
	case cluster.Restoring != b.ID():
		return errors.New("the cluster is part-way through restoring another backup: finish that, or start again with empty data directories")
	case resumed:
		if err := sameFlags(cluster.Leaders, b, req); err != nil {
			return err
		}
	}
	bar := newBar(o, "keys", b.Total().Keys)
	err = b.Load(ctx, cluster.Ensembles, cluster.Import, bar.show)
	if bar.end(); err == nil {
		_, err = o.do(ctx, admin.Command{Verb: admin.FinishRestore, Backup: b.ID()})
	}
	if err != nil {
		return fmt.Errorf("the restore was cut short, and clients are refused unless it had finished; run the same command again, which goes on with it or says so (if your link to the nodes is slow, from a machine nearer to them): %w", err)
	}
	o.say("Restored. Every key has a new version, above all that the old cluster used.")
	return o.awaitFounding(ctx)
}

// sameFlags refuses to go on with a restore whose cluster is not the one that req asks for.
func sameFlags(cluster *admin.Leaders, b *backup.Backup, req admin.InitRequest) error {
	if from, err := strconv.ParseUint(b.Cluster, 16, 64); err == nil {
		switch successor := cluster.Cluster.Line() == meta.ClusterID(from).Line(); {
		case successor && req.Rehearsal:
			return errors.New("this restore was begun without --rehearsal, so the old cluster's clients would take the result for its successor. " +
				"Nothing has been changed. To rehearse, stop these nodes and restore onto new ones")
		case !successor && !req.Rehearsal && cluster.Lease != 0: // The nodes of earlier releases may know no successors.
			return errors.New("this restore was begun with --rehearsal, or by a release that had no such flag, so the old cluster's clients would not follow it. " +
				"Nothing has been changed. Give --rehearsal to go on with it, or make a real restore onto new nodes")
		}
	}
	var begunWith []string
	compare := func(flag string, has, asked any) {
		if has != asked {
			begunWith = append(begunWith, fmt.Sprintf("--%s %v", flag, has))
		}
	}
	compare("ensembles", cluster.Ensembles, cmp.Or(req.Ensembles, b.Ensembles))
	compare("peers", cluster.Peers, cmp.Or(req.Peers, b.Peers))
	if cluster.Lease != 0 {
		compare("lease", cluster.Lease, req.Lease)
		compare("heal-after", cluster.HealAfter, req.HealAfter)
		compare("resume-after", cluster.ResumeAfter, req.ResumeAfter)
	}
	if len(begunWith) > 0 {
		return fmt.Errorf("the cluster that is being restored has other settings, and nothing has been changed. Give %s to go on with it, or restore onto new nodes", strings.Join(begunWith, " "))
	}
	return nil
}

// createClosed creates a cluster that refuses clients from its first moment.
func (o Operator) createClosed(ctx context.Context, b *backup.Backup, req admin.InitRequest) (*admin.Transfer, error) {
	req.Ensembles, req.Peers = cmp.Or(req.Ensembles, b.Ensembles), cmp.Or(req.Peers, b.Peers)
	req.LeastGeneration = b.LeastGeneration()
	req.Restoring = b.ID()
	if from, err := strconv.ParseUint(b.Cluster, 16, 64); err == nil && !req.Rehearsal {
		req.RestoredFrom = meta.ClusterID(from)
	}
	if err := o.create(ctx, req); err != nil {
		return nil, err
	}
	return o.Client.Transfer(ctx)
}
