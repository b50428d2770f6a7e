package operate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// LossOptions is what an operator has vouched for.
type LossOptions struct {
	// Confirmed says that the lost machines are off, and that their data may be given up.
	Confirmed bool
	// KeepPasswords is as in root.Refounding.
	KeepPasswords bool
}

// AcceptLoss says what restarting the ensembles that have lost most of their disks may cost,
// and restarts them if that is confirmed.
func (o Operator) AcceptLoss(ctx context.Context, opt LossOptions) error {
	status, err := o.undividedStatus(ctx)
	if err != nil {
		return err
	}
	var ids []quorum.EnsembleID
	var generation uint32
	for _, outage := range status.Unavailable {
		if outage.Reason == admin.DataLost {
			ids = append(ids, outage.Ensembles...)
			generation = max(generation, outage.Generation)
		}
	}
	if len(ids) == 0 {
		return errors.New("no ensemble has lost a majority of its disks, so there is nothing to give up; `tutti status` says what to do about anything that is unavailable")
	}
	o.print().atRisk(status, ids)
	if slices.ContainsFunc(status.Nodes, func(n *admin.NodeStatus) bool { return n.Zone != status.Nodes[0].Zone }) {
		o.say("They restart on the nodes that are left, even if that gives one zone a majority, or breaks --peers-in. To avoid that, start new nodes first.")
	}
	if !opt.Confirmed {
		return errors.New("nothing has changed; once you have made sure of that, and accept the loss, run the command again with --yes")
	}
	if slices.Contains(ids, quorum.Root) {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		if err := o.Client.RefoundRoot(ctx, opt.KeepPasswords); err != nil {
			return err
		}
	}
	ids = slices.DeleteFunc(ids, func(id quorum.EnsembleID) bool { return id == quorum.Root })
	if _, err := o.do(ctx, admin.Command{Verb: admin.AcceptLoss, Ensembles: ids, Generation: generation, Spared: status.Spared()}); err != nil {
		return err
	}
	o.say("Restarted %s from what survives.", count(len(ids), "ensemble"))
	if len(ids) == 0 {
		o.reportRecovery(ctx)
		return nil
	}
	status, err = o.awaitOpenable(ctx, recoveryTimeout)
	if status == nil {
		return fmt.Errorf("their slots are closed, and the cluster has a new address, which `tutti status` shows: %w", err)
	}
	o.Client.Rename(status.Address.Name)
	if err := o.mendPrefixes(ctx, status); err != nil {
		o.say("Warning: %v. `tutti open` tries again.", err)
	}
	o.awaitRecording(ctx, status)
	status.Unavailable = slices.DeleteFunc(status.Unavailable, isClosed)
	o.print().outages(status)
	o.say("The cluster has a new name. Under the old one, clients can still use all other slots, but never these.")
	o.print().address(status.Address)
	if err := o.ListUnresolved(ctx); err != nil {
		o.say("%v", err)
	}
	o.print().howToOpen(status.Address, "These slots are")
	return nil
}

func (p printer) atRisk(s *admin.Status, ids []quorum.EnsembleID) {
	var lost slot.Runs
	ensembles := 0
	for _, e := range s.Details {
		if e.ID != quorum.Root && slices.Contains(ids, e.ID) {
			lost, ensembles = lost.With(e.Slots[0], e.Slots[1]), ensembles+1
		}
	}
	p.say(`Most of the disks of %s are lost. Each would restart from its surviving peers, or empty
if it has none. Any acknowledged write to these slots may be lost: a sold seat may show as free,
and a released one as held. Versions handed out before are never used again.
If the lost disks still exist, do not go on: start their nodes on them instead, which loses nothing.

Slots: %s
`, count(ensembles, "ensemble"), cmp.Or(lost.String(), "none"))
	if slices.Contains(ids, quorum.Root) {
		var known []string
		for _, n := range s.Nodes {
			known = append(known, n.Name)
		}
		p.say(`The root has lost most of its disks too, and would restart from the metadata that the other nodes
hold. That is safe only if the lost nodes never run again from their old data directories.
They know of these nodes: %s.
If the cluster has had any other, start that first. It may have the newest data, and is refused afterwards.
They may not have heard that a password was revoked, so named users lose all of theirs, unless you give
--keep-passwords. To give one back: tutti user rotate
`, strings.Join(slices.Compact(known), ", "))
	}
	var gone []string
	for _, outage := range s.Unavailable {
		if outage.Reason == admin.DataLost {
			gone = append(gone, outage.WaitingFor...)
		}
	}
	slices.Sort(gone)
	gone = slices.Compact(gone)
	for _, n := range s.Nodes {
		if n.OldDisk {
			p.say("The disk of %s is an old copy, and counts as lost. If its newer one still exists, start it on that instead.", n.Name)
			gone = slices.DeleteFunc(gone, func(name string) bool { return name == n.Name })
		}
	}
	if len(gone) == 0 {
		return
	}
	p.say(`First make sure, at the machines themselves, that each of %s is switched off or wiped.
One that is only paused, or out of reach, may still be selling the same seats.
`, strings.Join(gone, ", "))
}
