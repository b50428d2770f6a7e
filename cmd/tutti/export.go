package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/brightgate/tutti/internal/admin/operate"
)

func exportCommand() *cobra.Command {
	var prefix string
	var at time.Time
	cmd := &cobra.Command{
		Use:   "export BACKUP --prefix PREFIX",
		Short: "Write some keys of a backup as JSON Lines",
		Long: `Write some keys of a backup as JSON Lines, to standard output.

They are those of one instant, as a restore would make them, with their timers and guards.
A pool comes with all its claims, if it or any of them starts with PREFIX. This needs no cluster.`,
		Example: "  tutti export /backups/friday --prefix 'seat:e01:' --at 19:30 > e01.jsonl",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return operate.Operator{Out: cmd.ErrOrStderr()}.Export(cmd.Context(), cmd.OutOrStdout(), args[0], prefix, at)
		},
	}
	cmd.Flags().StringVar(&prefix, "prefix", "", "export the keys that start with this `text`; '' is all")
	cmd.MarkFlagsOneRequired("prefix")
	addAtFlag(cmd, "export", &at)
	return cmd
}

func addAtFlag(cmd *cobra.Command, verb string, at *time.Time) {
	cmd.Flags().Func("at", verb+" the last cut at or before this `time` (default: the latest)", func(text string) (err error) {
		*at, err = operate.ParseMoment(text, time.Now())
		return err
	})
}
