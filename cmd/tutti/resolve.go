package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/brightgate/tutti/internal/admin/operate"
)

func resolveCommand() *cobra.Command {
	var yes bool
	cmd := operatorCommand(&cobra.Command{
		Use:   "resolve [ID apply|release]",
		Short: "Decide the requests across slots whose decisions were lost",
		Long: `Decide the requests across slots whose decisions were lost.

Such a request is decided in one slot. If that slot's data is given up while it is under way,
Tutti cannot tell whether it took effect, and its keys serve nobody, in any slot.

Without arguments, this lists those requests, with what each would still change. Look each up
in your own records. "apply" makes those changes, and "release" leaves the keys as they were.
A caller is answered before those changes are made, so most such requests have succeeded.
When in doubt, apply: a seat that is sold by mistake can be refunded. A release that may undo
a sale changes nothing without --yes.`,
		Args: func(_ *cobra.Command, args []string) error {
			if len(args) == 0 || len(args) == 2 && (args[1] == "apply" || args[1] == "release") {
				return nil
			}
			return errors.New(`give no arguments, or a request's id and then "apply" or "release"`)
		},
	}, func(ctx context.Context, o operate.Operator, args []string) error {
		if len(args) == 0 {
			return o.ListUnresolved(ctx)
		}
		return o.Resolve(ctx, args[0], args[1] == "apply", yes)
	})
	// --yes lets a release go ahead that may undo a sale; there is no gain to measure. It is off because only the shop's
	// own record can show that the request did not succeed. See journal/f31-a-verdict-releases-a-sale.md.
	cmd.Flags().BoolVar(&yes, "yes", false, "confirm that the request's caller was not told that it succeeded")
	return cmd
}
