package operate

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/base/wait"
)

// ListUnresolved prints the requests across slots that wait for a verdict.
func (o Operator) ListUnresolved(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	u, err := o.Client.Unresolved(ctx)
	if err != nil {
		return err
	}
	for _, r := range u.Requests {
		evidence := "nothing shows whether it took effect"
		switch {
		case r.Needs == "apply":
			evidence = "a part of it has been applied, so only the verdict apply is accepted"
		case r.Needs == "release":
			evidence = "a part of it is not waiting, so only the verdict release is accepted. If all the keys below are in slots that were given up, " +
				"it may still have taken effect elsewhere: go by your own record, and replay them"
		case r.CommitSurvives:
			evidence = "a copy of its commit survives, so it very probably took effect"
		}
		o.say("Request %s: %s.", r.ID, evidence)
		if r.Unchecked {
			o.say("  A release before 0.5 began it, so its verdict CANNOT BE CHECKED, and the wrong one applies it in part. First read its other keys, which your own record names.")
		}
		for _, c := range r.Changes {
			line := fmt.Sprintf("  %s: %s -> %s", c.Key, cmp.Or(c.Old, "(nil)"), cmp.Or(c.New, "(nil)"))
			if c.Timer != "" {
				line += "; " + c.Timer
			}
			o.say("%s", line)
		}
	}
	if len(u.Requests) > 0 {
		o.say(`These keys serve nobody until you decide. No verdict that has been checked applies a request in part, outside the slots that were given up.
If its caller was told that it succeeded, or a part has been applied: tutti resolve ID apply
Otherwise: tutti resolve ID release`)
	}
	if u.Unheard > 0 {
		return fmt.Errorf("%s did not answer, and may have requests across slots that wait for a verdict; once they have leaders: tutti resolve", count(u.Unheard, "ensemble"))
	}
	if len(u.Requests) == 0 {
		o.say("No request across slots waits for a verdict.")
	}
	return nil
}

// Resolve gives one of them its verdict, and returns when its keys are free.
func (o Operator) Resolve(ctx context.Context, id string, apply bool) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for given := false; ; wait.For(ctx, pollEvery) {
		u, err := o.Client.Unresolved(ctx)
		if err != nil {
			return fmt.Errorf("not every ensemble has answered, so see `tutti status`, and run this again: %w", err)
		}
		switch listed := slices.ContainsFunc(u.Requests, func(r admin.UnresolvedRequest) bool { return r.ID == id }); {
		case listed && !given:
			if err := o.Client.Resolve(ctx, id, apply); err != nil {
				return err
			}
			given = true
		case listed || u.Unheard > 0:
		case given:
			o.say("Request %s is settled.", id)
			return nil
		default:
			return fmt.Errorf("no request %q waits for a verdict; `tutti resolve` lists those that do", id)
		}
	}
}
