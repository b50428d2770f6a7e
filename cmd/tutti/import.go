package main

import (
	"context"
	"errors"
	"os"

	"github.com/spf13/cobra"

	"github.com/brightgate/tutti/internal/admin/operate"
	"github.com/brightgate/tutti/internal/protocol/bulk"
)

func importCommand() *cobra.Command {
	var options operate.ImportOptions
	cmd := &cobra.Command{
		Use:   "import FILE",
		Short: "Write the keys of an export, or of a CSV file",
		Long: `Write the keys of an export, or of a CSV file that has the columns key and value.
FILE may be - for standard input.

The whole file is checked first, and nothing is written if a line is bad, if one of its keys holds
something else, or if its prefix has other keys. Every key gets a new version, and a duration
gets the time that it had left.

The prefix refuses clients until the import has finished. If this is interrupted, run it again,
and it goes on where it stopped. Once it has finished, the same file writes nothing more.

An export lacks what was sold after its backup, so its prefix stays closed even then. Put those
sales back through "tutti gateway --replay", and run "tutti open --prefix". A CSV file's keys are
guarded, and its prefix opens at once.`,
		Example: "  tutti import e01.jsonl\n  tutti import seats.csv --prefix 'seat:e02:'",
		Args:    cobra.ExactArgs(1),
	}
	flags := cmd.Flags()
	flags.Func("prefix", "the `text` with which a CSV file's keys start (default: all that they have in common)", func(text string) error {
		options.Prefix = &text
		return nil
	})
	// --merge adds a file to keys that are in use; there is no gain to measure. It is off because clients are refused those keys
	// meanwhile. Give it to add rows to a show. See journal/one-show.md.
	flags.BoolVar(&options.Merge, "merge", false, "let the prefix have other keys, which are kept, but closed to clients meanwhile; a CSV file then needs --prefix")
	// --again is off because a command that is repeated by mistake would undo refunds; there is no gain to measure. Give it to put
	// back keys that have been lost since. See journal/jobs-that-are-remembered.md.
	flags.BoolVar(&options.Again, "again", false, "write the missing keys although this file has been imported before")
	flags.Func("other-claims", "the `choice`, write or skip, for other shows' claims that are missing from a shared pool (default: refuse the import)", func(text string) error {
		options.Others = map[string]bulk.OtherClaims{"write": bulk.WriteOthers, "skip": bulk.SkipOthers}[text]
		if options.Others == bulk.Ask {
			return errors.New("give write or skip")
		}
		return nil
	})
	onlyAsFlags(cmd, "prefix", "merge", "again", "other-claims")
	return operatorCommand(cmd, func(ctx context.Context, o operate.Operator, args []string) (err error) {
		file := os.Stdin
		if args[0] != "-" {
			if file, err = os.Open(args[0]); err != nil {
				return err
			}
			defer file.Close()
		}
		info, err := file.Stat()
		if err != nil {
			return err
		}
		return o.Import(ctx, file, info.Size(), options)
	})
}
