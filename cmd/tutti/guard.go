package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/brightgate/tutti/internal/admin/operate"
)

func guardCommand() *cobra.Command {
	return operatorCommand(&cobra.Command{
		Use:   "guard PREFIX",
		Short: "Protect earlier sales from blind writes",
		Long: `Protect earlier sales from blind writes.

A key that CAS.SET or CAS.DO writes is guarded: a plain DEL, SET or PEXPIRE of it gets GUARDED.
This guards the keys that start with PREFIX and have no guard, since a release before 0.5.0
or a plain SET wrote them. It changes no value, timer or version, so it may run during a sale,
and may be run again.

A guard lasts until its key is deleted or ends. So choose a prefix that no lock or counter has.`,
		Args: func(_ *cobra.Command, args []string) error {
			if len(args) != 1 || args[0] == "" {
				return errors.New("give the one prefix with which your seats' keys start, such as 'hall:'")
			}
			return nil
		},
	}, func(ctx context.Context, o operate.Operator, args []string) error { return o.Guard(ctx, args[0]) })
}
