package main

import (
	"context"
	"errors"
	"slices"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/admin/operate"
)

func feedCommand() *cobra.Command {
	return groupCommand("feed", "Manage feeds, which record every change under some prefixes", addFeedCommand(), listFeedsCommand(), removeFeedCommand())
}

func addFeedCommand() *cobra.Command {
	var f admin.Feed
	var size byteSize
	cmd := &cobra.Command{
		Use:   "add NAME",
		Short: "Start a feed, or change how much one keeps",
		Long: `Start a feed, or change how much one keeps.

Programs read it with XREADGROUP at a gateway, as the stream feed:NAME. This returns once every
ensemble records. Each node reserves --max-memory of its memory and of its disk, and a feed that
has filled that loses its oldest entries.`,
		Example: "  tutti feed add seats --prefix hall: --keep 6h --max-memory 1GiB",
		Args:    cobra.ExactArgs(1),
	}
	cmd.Flags().StringArrayVar(&f.Prefixes, "prefix", nil, "record the keys that start with this `text`; repeat the flag for more, or give '' for all keys")
	cmd.Flags().DurationVar(&f.Keep, "keep", 0, "how long an entry is kept, if there is room (default: as it is, or 6h for a new feed)")
	cmd.Flags().Var(&size, "max-memory", "the room for entries on each node (default: as it is)")
	cmd.MarkFlagRequired("prefix")
	return operatorCommand(cmd, func(ctx context.Context, o operate.Operator, args []string) error {
		if slices.ContainsFunc(f.Prefixes, func(prefix string) bool { return !utf8.ValidString(prefix) }) {
			return errors.New("a feed's prefix must be UTF-8")
		}
		if cmd.Flags().Changed("keep") && f.Keep == 0 || cmd.Flags().Changed("max-memory") && size == 0 {
			return errors.New("a feed's time and memory cannot be zero, or without a limit")
		}
		for i, prefix := range f.Prefixes {
			f.Prefixes[i] = prefixOf(prefix)
		}
		f.Name, f.MaxMemory = args[0], int64(size)
		return o.AddFeed(ctx, f)
	})
}

func listFeedsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the feeds, and how far each group of readers is behind", Args: cobra.NoArgs}
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	return operatorCommand(cmd, func(ctx context.Context, o operate.Operator, _ []string) error { return o.ListFeeds(ctx, *asJSON) })
}

func removeFeedCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "remove NAME", Short: "End a feed, and delete its entries and its groups", Args: cobra.ExactArgs(1)}
	return operatorCommand(cmd, func(ctx context.Context, o operate.Operator, args []string) error { return o.RemoveFeed(ctx, args[0]) })
}
