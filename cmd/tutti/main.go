// Command tutti runs, operates and tests a Tutti cluster.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"strings"
	"syscall"
	_ "time/tzdata" // The image has no time zones, and an unknown TZ is taken for UTC without an error.

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/brightgate/tutti/internal/server"
)

// exitRefused is EX_CONFIG, which tells a supervisor that a restart will not help.
const exitRefused = 78

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal asks for an orderly stop. A second one has its usual effect.
	context.AfterFunc(ctx, stop)
	err := rootCommand().ExecuteContext(ctx)
	signOff(err)
	if err != nil {
		if _, final := errors.AsType[server.Refusal](err); final {
			os.Exit(exitRefused)
		}
		os.Exit(1)
	}
}

func rootCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "tutti",
		Short: "A sharded compare-and-set store that never sells a seat twice",
		Long: `Tutti is a sharded compare-and-set store that never sells a seat twice.

Every flag is also an environment variable, unless its help says otherwise:
--memory-limit is TUTTI_MEMORY_LIMIT.`,
		SilenceUsage:      true,
		SilenceErrors:     true,
		PersistentPreRunE: func(cmd *cobra.Command, _ []string) error { return flagsFromEnvironment(cmd.Flags()) },
	}
	cmd.AddCommand(
		serveCommand(),
		gatewayCommand(),
		initCommand(),
		statusCommand(),
		topCommand(),
		okToStopCommand(),
		upgradeCommand(),
		rebalanceCommand(),
		drainCommand(),
		removeCommand(),
		recoverCommand(),
		resolveCommand(),
		preferCommand(),
		setCommand(),
		userCommand(),
		feedCommand(),
		backupCommand(),
		restoreCommand(),
		exportCommand(),
		importCommand(),
		deleteCommand(),
		openCommand(),
		guardCommand(),
		benchCommand(),
		certsCommand(),
		kubernetesCommand(),
		demoCommand(),
		devCommand(),
		versionCommand(),
	)
	cmd.AddCommand(labCommands()...)
	return cmd
}

// groupCommand returns a command that only holds others. It fails if a word after it is none of them.
func groupCommand(use, short string, members ...*cobra.Command) *cobra.Command {
	cmd := &cobra.Command{Use: use, Short: short, Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() }}
	cmd.AddCommand(members...)
	return cmd
}

// notFromEnvironment annotates a flag that no variable may set, as when that means something else to another command.
const notFromEnvironment = "not from the environment"

func onlyAsFlags(cmd *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(cmd.Flags().SetAnnotation(name, notFromEnvironment, nil))
	}
}

// serviceLink matches what Kubernetes sets in every pod for a Service with a name such as tutti-http.
var serviceLink = regexp.MustCompile(`^\w+_PORT=(tcp|udp|sctp)://`)

// flagsFromEnvironment sets each flag that the command line left alone.
func flagsFromEnvironment(flags *pflag.FlagSet) error {
	var errs []error
	flags.VisitAll(func(f *pflag.Flag) {
		if _, skipped := f.Annotations[notFromEnvironment]; skipped {
			return
		}
		name := variableOf(f)
		// A file of settings may have been written on Windows.
		if value := strings.TrimRight(os.Getenv(name), "\r\n"); value != "" && !f.Changed && !serviceLink.MatchString(name+"="+value) {
			if err := flags.Set(f.Name, value); err != nil {
				errs = append(errs, fmt.Errorf("%s: %w", name, err))
			}
		}
	})
	return errors.Join(errs...)
}
