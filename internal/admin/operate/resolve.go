package operate

import (
	"cmp"
	"context"
	"errors"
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
		evidence := "its caller may have been told that it succeeded"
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
Only if your own record shows that its caller was NOT told that it succeeded: tutti resolve ID release --yes
Otherwise, and when in doubt: tutti resolve ID apply`)
	}
	if u.Unheard > 0 {
		return fmt.Errorf("%s did not answer, and may have requests across slots that wait for a verdict; once they have leaders: tutti resolve", count(u.Unheard, "ensemble"))
	}
	if len(u.Requests) == 0 {
		o.say("No request across slots waits for a verdict.")
	}
	return nil
}

// Resolve gives one of them its verdict, and returns when its keys are free. A release that may undo a sale must be confirmed.
func (o Operator) Resolve(ctx context.Context, id string, apply, confirmed bool) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for given := false; ; wait.For(ctx, pollEvery) {
		u, err := o.Client.Unresolved(ctx)
		if err != nil {
			return fmt.Errorf("not every ensemble has answered, so see `tutti status`, and run this again: %w", err)
		}
		i := slices.IndexFunc(u.Requests, func(r admin.UnresolvedRequest) bool { return r.ID == id })
		switch listed := i >= 0; {
		case listed && !given && !apply && !confirmed && u.Requests[i].Needs == "":
			return errors.New("nothing has changed, because the caller may have been told that this request succeeded, and releasing it would then undo a sale. " +
				"When in doubt, give the verdict apply. Only if your own record shows that it did not succeed, run the command again with --yes")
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
