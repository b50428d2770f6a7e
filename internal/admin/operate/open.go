package operate

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/network/address"
)

// Open lets clients use the ensembles that a restore or a loss has closed, and returns when they serve.
func (o Operator) Open(ctx context.Context) error {
	// Those that are still being founded cannot be opened.
	status, _ := o.awaitOpenable(ctx, recoveryTimeout)
	var seen uint32
	if status != nil {
		seen = status.Address.Name.Generation
		// Whoever has an earlier name knows nothing of the latest loss, and so has put nothing back.
		if given := o.Client.Given(); given.Named() && given.Name != status.Address.Name {
			return fmt.Errorf("data has been given up since the cluster was named %s, so nothing has been opened; `tutti status` says what is closed, and shows the present address", given.Name)
		}
		if err := o.mendPrefixes(ctx, status); err != nil {
			return fmt.Errorf("nothing has been opened: %w", err)
		}
		o.awaitRecording(ctx, status)
	}
	plan, err := o.do(ctx, admin.Command{Verb: admin.Open, Generation: seen})
	if err != nil {
		return err
	}
	if plan.Closed > 0 {
		if status != nil {
			status.Unavailable = slices.DeleteFunc(status.Unavailable, isClosed)
			o.print().outages(status)
		}
		return fmt.Errorf("%s cannot be opened before they have restarted, and any others are open: run this again once they have", count(plan.Closed, "ensemble"))
	}
	o.say("The cluster is open to clients.")
	if status != nil {
		o.print().address(status.Address)
	}
	o.reportRecovery(ctx)
	return nil
}

func isClosed(outage *admin.Outage) bool { return outage.Reason == admin.Closed }

// openable reports whether nothing but `tutti open` keeps any ensemble from serving.
func openable(s *admin.Status) bool {
	return !slices.ContainsFunc(s.Unavailable, func(outage *admin.Outage) bool { return !isClosed(outage) })
}

func (o Operator) awaitOpenable(ctx context.Context, patience time.Duration) (*admin.Status, error) {
	return o.await(ctx, StatusOptions{Wait: patience, orClosed: true})
}

func (p printer) address(a address.Cluster) {
	p.say("Its address, for gateways, Go clients and tutti's commands:\n  %s", a)
}

// howToOpen follows whatever has closed ensembles.
func (p printer) howToOpen(a address.Cluster, what string) {
	p.say(`%s closed to clients, since sales may be missing.
  1. Stop the gateways and applications, so that they forget what they have seen, and give them the new address.
  2. Send every lost change again, each under its own request key, as "Replay and open" in docs/operations.md says.
     Do so through a gateway that you then stop:
       tutti gateway --replay --listen 127.0.0.1:6390 --addr %s
  3. tutti open --addr %[2]s
  4. Start the gateways and applications.`, what, a)
}
