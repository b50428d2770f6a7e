package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/brightgate/tutti/internal/admin/operate"
)

func resolveCommand() *cobra.Command {
	return operatorCommand(&cobra.Command{
		Use:   "resolve [ID apply|release]",
		Short: "Decide the requests across slots whose decisions were lost",
		Long: `Decide the requests across slots whose decisions were lost.

Such a request is decided in one slot. If that slot's data is given up while it is under way,
Tutti cannot tell whether it took effect, and its keys serve nobody, in any slot.

Without arguments, this lists those requests, with what each would still change. Look each up
in your own records. "apply" makes those changes, and "release" leaves the keys as they were.
Apply only a request that succeeded: any other may never have reached some of its keys.`,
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
		return o.Resolve(ctx, args[0], args[1] == "apply")
	})
}
