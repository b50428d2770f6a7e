package operate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/admin/backup"
	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// RestoreOptions are the flags of tutti restore.
type RestoreOptions struct {
	admin.InitRequest
	// Given reports whether a flag was given. Any other setting comes from the backup.
	Given func(flag string) bool
	// Check has the backup checked, and nothing more.
	Check bool
	// At, unless it is zero, is the time at or before which the cut must be.
	At time.Time
}

// request returns what to create from a backup.
func (o RestoreOptions) request(b *backup.Backup) admin.InitRequest {
	req := o.InitRequest
	req.Ensembles, req.Peers = cmp.Or(req.Ensembles, b.Ensembles), cmp.Or(req.Peers, b.Peers)
	req.LeastGeneration, req.Restoring = b.LeastGeneration(), b.ID()
	for _, f := range b.Files {
		req.Needs += int64(table.LeastNeeds(f.Keys, f.Bytes))
	}
	if saved := b.Settings; saved != nil {
		req.LeastVersion = saved.Version
		inherit(o, "lease", &req.Lease, saved.Lease)
		inherit(o, "heal-after", &req.HealAfter, saved.HealAfter)
		inherit(o, "resume-after", &req.ResumeAfter, saved.ResumeAfter)
		inherit(o, "resume-with-majority", &req.ResumeWithMajority, saved.ResumeWithMajority)
		inherit(o, "peers-in", &req.PeersIn, saved.PeersIn)
		inherit(o, "leaders-in", &req.LeadersIn, saved.LeadersIn)
	}
	if len(b.Feeds) > 0 {
		// Before that, a feed would use the numbers again that its source had used after the backup.
		req.LeastVersion = max(req.LeastVersion, compat.V4)
	}
	return req
}

func inherit[T any](o RestoreOptions, flag string, setting *T, saved T) {
	if !o.Given(flag) {
		*setting = saved
	}
}

// Restore creates a closed cluster from a backup. Run again, it finishes a restore that was interrupted.
func (o Operator) Restore(ctx context.Context, dir string, options RestoreOptions) error {
	b, err := backup.OpenAt(ctx, dir, options.At)
	if err != nil {
		return err
	}
	defer b.Close()
	req := options.request(b)
	if req.LeastVersion > compat.Release.Newest {
		return fmt.Errorf("the backup needs cluster version %d, and this release knows %v: use a newer one", req.LeastVersion, compat.Release)
	}
	o.print().describeBackup(b, options.At)
	if options.Check {
		return nil
	}
	if b.Settings == nil {
		o.say("It is from a release that saved no settings, so --lease, --heal-after and --resume-after are init's defaults unless you have given them.")
	}
	cluster, err := o.restoring(ctx, req)
	if err != nil {
		return err
	}
	bar := o.print().newBar("keys", b.Total().Keys)
	err = b.Load(ctx, cluster.Ensembles, cluster.Import, bar.show)
	if bar.end(); err == nil {
		err = o.restoreUsers(ctx, b.Users)
	}
	if err == nil {
		err = o.restoreFeeds(ctx, b, cluster)
	}
	if err == nil {
		_, err = o.do(ctx, admin.Command{Verb: admin.FinishRestore, Backup: b.ID()})
	}
	if err != nil {
		return fmt.Errorf("the restore was cut short, and clients are refused; run %s, which goes on with it or says that it had finished (if your link to the nodes is slow, from a machine nearer to them): %w", commandToResume(b), err)
	}
	o.say("Restored. Every key has a new version, above all that the old cluster used.")
	status, err := o.awaitFounding(ctx)
	if err == nil {
		o.print().howToOpen(status.Address, "The cluster is")
	}
	return err
}

// describeBackup is given the time that was asked for, or zero.
func (p printer) describeBackup(b *backup.Backup, at time.Time) {
	p.say("The backup is whole: %s, taken %s.", contents(b.Manifest), backup.Stamp(b.Started))
	for _, file := range b.Skipped {
		p.say("Warning: %s is damaged, so older files were read in its place. Check the disk.", file)
	}
	if !at.IsZero() {
		p.say("That is the last cut at or before %s, and %v earlier.", backup.Stamp(at), at.Sub(b.Started).Truncate(time.Millisecond))
	}
	p.warnOfClosedSlots(b.Manifest)
	for _, c := range b.Jobs.List {
		p.say("Warning: the prefix %[2]q was closed for its %[1]s. A restore leaves it closed. %[3]s", c.Name(), c.Prefix, wayOut(string(c.Prefix), c.Name(), c.Stage == kv.Replaying))
	}
}

// commandToResume names the cut, since "10 minutes ago" and the latest cut both move on.
func commandToResume(b *backup.Backup) string {
	if b.OneOfMany {
		return fmt.Sprintf("the command again with --at %s at its end", backup.Stamp(b.Started))
	}
	return "the same command again"
}

// restoring returns the cluster into which a backup is to be loaded, which it creates unless an earlier run has.
func (o Operator) restoring(ctx context.Context, req admin.InitRequest) (*admin.Transfer, error) {
	cluster, err := o.Client.Transfer(ctx)
	if err != nil && !rpc.Refused(err) {
		errCreate := o.create(ctx, req)
		if errCreate == nil {
			return o.Client.Transfer(ctx)
		}
		// The nodes of an earlier run may only have been starting.
		if cluster, err = o.Client.Transfer(ctx); err != nil {
			err = errCreate
		}
	}
	switch {
	case err != nil:
		return nil, err
	case cluster.Restoring == 0:
		return nil, fmt.Errorf("these nodes already belong to cluster %s, which may have made sales of its own, so nothing has been changed. "+
			"If you ran this restore before and it was cut short, it had finished: see \"tutti status\". A restore takes the place of init, on new nodes", cluster.Cluster)
	case cluster.Restoring != req.Restoring:
		return nil, errors.New("the cluster is part-way through restoring another backup or cut: finish that, with --at and the time that it printed, or start again with empty data directories")
	}
	return cluster, sameSettings(cluster.Leaders, req)
}

// sameSettings refuses to go on with a restore whose cluster is not the one that req asks for.
func sameSettings(cluster *admin.Leaders, req admin.InitRequest) error {
	var begunWith []string
	compare := func(flag string, has, asked any) {
		if has != asked {
			begunWith = append(begunWith, fmt.Sprintf("--%s %v", flag, has))
		}
	}
	compare("ensembles", cluster.Ensembles, req.Ensembles)
	compare("peers", cluster.Peers, req.Peers)
	compare("lease", cluster.Lease, req.Lease)
	compare("heal-after", cluster.HealAfter, req.HealAfter)
	compare("resume-after", cluster.ResumeAfter, req.ResumeAfter)
	if cluster.ResumeWithMajority != req.ResumeWithMajority {
		begunWith = append(begunWith, fmt.Sprint("--resume-with-majority=", cluster.ResumeWithMajority))
	}
	compare("peers-in", strconv.Quote(string(cluster.PeersIn)), strconv.Quote(string(req.PeersIn)))
	compare("leaders-in", strconv.Quote(cluster.LeadersIn), strconv.Quote(req.LeadersIn))
	if len(begunWith) > 0 {
		return fmt.Errorf("the cluster that is being restored has other settings, and nothing has been changed. Give %s to go on with it, or restore onto new nodes", strings.Join(begunWith, " "))
	}
	return nil
}
