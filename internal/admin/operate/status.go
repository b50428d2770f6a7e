package operate

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/brightgate/tutti/internal/admin"
)

// screenful is the most rows that a table has before it keeps only those worth a look.
const screenful = 40

// StatusOptions are the flags of tutti status.
type StatusOptions struct {
	JSON, Details, Healthy bool
	Wait                   time.Duration
	// orClosed is content with ensembles that wait only to be opened, but not with views that are withheld.
	orClosed bool
	// whole is not content with ensembles that are short of peers.
	whole bool
}

// Status prints the state of the cluster, and fails unless that is good enough.
func (o Operator) Status(ctx context.Context, options StatusOptions) error {
	// This is how a name is looked up, so without one it still shows what answers. It cannot vouch for that.
	unnamed := o.Client.Given().CheckName(ctx)
	if unnamed != nil {
		options.Wait = 0
	}
	status, err := o.await(ctx, options)
	if unnamed != nil && status != nil {
		err = fmt.Errorf("--addr has no name, so this may be another cluster than you mean. If it is yours, give --addr %s", status.Address)
	}
	switch {
	case status == nil:
	case options.JSON:
		out := json.NewEncoder(o.Out)
		out.SetIndent("", "  ")
		return cmp.Or(out.Encode(status), err)
	default:
		o.print().summary(status, o.Client.Given())
		o.print().closedPrefixes(status)
		o.print().feeds(status.Feeds)
		o.print().nodes(status, options.Details)
		o.print().ensembles(status)
		o.print().outages(status)
	}
	return err
}

// await returns the last status that it got, if any, and why that is not good enough.
func (o Operator) await(ctx context.Context, options StatusOptions) (status *admin.Status, err error) {
	err = keepAsking(ctx, options.Wait, func() (err error) {
		status, err = o.Client.Status(ctx, options.Details)
		switch {
		case err != nil:
			status = nil
		case options.orClosed && openable(status) && !status.Confirmed:
			err = errors.New("the root has not confirmed the metadata of the node that answers")
		case status.Outdated != "" && (options.orClosed && openable(status) || options.Healthy && status.Available):
			err = errors.New(status.Outdated)
		case options.whole && openable(status) && status.Survives != nil && status.Survives.Short > 0:
			err = fmt.Errorf("%s got fewer than %s, because a founder held them up. Sell nothing yet: check the network and MTU "+
				"of the node that the logs name, until `tutti status --healthy` passes", count(status.Survives.Short, "ensemble"), count(status.Peers, "peer"))
		case options.orClosed && openable(status):
		case lacksOnlyTime(status):
			err = errors.New("every ensemble is serving, but some refuse dates, since the time of day is unknown")
		case !status.Available:
			err = errors.New("not every ensemble is serving")
		case options.Healthy && status.Survives != nil && status.Survives.Lopsided:
			err = errors.New("every ensemble is serving, but one zone has most of the peers of some")
		case options.Healthy && status.Survives != nil && status.Survives.Misplaced > 0:
			err = errors.New("every ensemble is serving, but some have peers that are not where --peers-in and --leaders-in need them")
		case options.Healthy && status.Survives != nil && status.Survives.Short > 0:
			err = errors.New("every ensemble is serving, but some have too few peers")
		case options.Healthy && status.Survives != nil && status.Survives.Divided > 0 && status.Ensembles.Degraded == 0:
			err = errors.New("every ensemble is serving, but some peers do not hear each other")
		case options.Healthy && !status.Healthy:
			err = errors.New("every ensemble is serving, but a peer is not caught up, a node is set aside or a view is pending")
		}
		return err
	})
	return status, err
}

func lacksOnlyTime(s *admin.Status) bool {
	return len(s.Unavailable) == 1 && s.Unavailable[0].Reason == admin.NoTime
}
