package operate

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/protocol/compat"
)

// releaseGroup is the nodes that run one release.
type releaseGroup struct {
	// Release is empty for nodes that do not answer. Their range is the one that they last had.
	Release string       `json:"release"`
	Knows   compat.Range `json:"cluster_versions"`
	Nodes   []string     `json:"nodes"`
}

func groupByRelease(nodes []*admin.NodeStatus) (groups []releaseGroup) {
	for _, n := range nodes {
		i := slices.IndexFunc(groups, func(g releaseGroup) bool { return g.Release == n.Version && g.Knows == n.ClusterVersions.Range })
		if i < 0 {
			i, groups = len(groups), append(groups, releaseGroup{Release: n.Version, Knows: n.ClusterVersions.Range})
		}
		groups[i].Nodes = append(groups[i].Nodes, n.Name)
	}
	return groups
}

// ShowUpgrade prints the nodes' releases, the cluster's version and the next step. It needs no root.
func (o Operator) ShowUpgrade(ctx context.Context, asJSON bool) error {
	status, err := o.Client.Status(ctx, false)
	if err != nil {
		return err
	}
	groups := groupByRelease(status.Nodes)
	if asJSON {
		return json.NewEncoder(o.Out).Encode(struct {
			admin.Upgrade
			Groups []releaseGroup `json:"groups"`
		}{status.Upgrade, groups})
	}
	o.say("The cluster is at version %d. %s", status.Upgrade.Version, nextStep(status.Upgrade))
	if !status.Confirmed {
		o.say("That version may be out of date, since the root has not confirmed the metadata of the node that answered.")
	}
	var rows []string
	for _, g := range groups {
		rows = append(rows, row(cmp.Or(g.Release, "NOT ANSWERING"), g.Knows, someOf(g.Nodes)))
	}
	o.print().table(row("RELEASE", "KNOWS", "NODES"), rows)
	return nil
}

func nextStep(u admin.Upgrade) string {
	const wayBack = "Until the upgrade is finalized, nodes can go back to their earlier release."
	switch {
	case u.Stage == admin.Rolling:
		return fmt.Sprintf("Version %d waits for a newer release on %s.\n%s", u.Target, someOf(u.WaitingFor), wayBack)
	case u.Stage == admin.Rolled:
		return fmt.Sprintf("Every node knows version %d; to go on to it: tutti upgrade finalize\n%s", u.Target, wayBack)
	case u.Stage == admin.Finalizing:
		return whyNotFinalized(u)
	case len(u.WaitingFor) > 0:
		return fmt.Sprintf("These nodes need a newer release to take part in it: %s.", someOf(u.WaitingFor))
	case u.Unfinished():
		return "The nodes run different releases, which have the same formats, so there is nothing to finalize."
	}
	return "No node knows a newer one, so there is nothing to finalize."
}

func whyNotFinalized(u admin.Upgrade) string {
	waits := "It ends by itself once the root has heard from every node; see `tutti status`."
	if len(u.WaitingFor) > 0 {
		waits = fmt.Sprintf("It ends by itself once these run the new release, are in reach and have room on their disks: %s.", someOf(u.WaitingFor))
	}
	return fmt.Sprintf("Version %d is being finalized, so there is no way back.\n%s", u.Target, waits)
}

// Finalize takes the cluster to the newest version that its nodes know, and returns when it is there.
func (o Operator) Finalize(ctx context.Context) error {
	status, err := o.Client.Status(ctx, false)
	if err != nil {
		return err
	}
	target := status.Upgrade.Target
	if status.Upgrade.Stage == admin.Finalized {
		o.say("The cluster is at version %d. %s", target, nextStep(status.Upgrade))
		return nil
	}
	if _, err := o.do(ctx, admin.Command{Verb: admin.Finalize, Version: target}); err != nil {
		return err
	}
	progress := admin.Upgrade{Target: target}
	err = keepAsking(ctx, patience, func() error {
		status, err := o.Client.Status(ctx, false)
		if err == nil && status.Upgrade.Version < target {
			progress.WaitingFor, err = status.Upgrade.WaitingFor, errors.New("the upgrade has not finished yet")
		}
		return err
	})
	if err != nil {
		o.say("%s", whyNotFinalized(progress))
		return err
	}
	o.say("The cluster is now at version %d. Releases that do not know it can no longer run here.", target)
	return nil
}
