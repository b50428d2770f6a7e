// Command fleet has the instruments for a sale on many machines: the network's floor, the
// machines' clocks, a watch on every node's views, and the tables and plot of the result.
// README.md has the procedure.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/brightgate/tutti/internal/network/auth"
)

var commands = []struct {
	name, args, about string
	run               func(context.Context, *flag.FlagSet) error
}{
	{"answer", "", "answer echoes until stopped", answer},
	{"echo", "HOST:PORT...", "send echoes at a fixed rate, and print their waits as JSON", echo},
	{"floor", "FILE...", "add up the outputs of echo", floor},
	{"clocks", "HOST:PORT...", "compare the clocks of machines that answer echoes", clocks},
	{"shop", "HOST:PORT", "run a checked sale with a Redis library, as through a gateway", shop},
	{"mixed", "HOST:PORT...", "send every kind of command, and check the history", mixed},
	{"watch", "HOST:HTTPPORT...", "check, until stopped, that no node's views go backwards", watch},
	{"report", "FILE", "turn the output of tutti bench merge --json into a table and a plot", report},
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	for _, c := range commands {
		if len(os.Args) > 1 && os.Args[1] == c.name {
			if err := c.run(ctx, flag.NewFlagSet(c.name, flag.ExitOnError)); err != nil {
				fmt.Fprintln(os.Stderr, "fleet:", err)
				os.Exit(1)
			}
			return
		}
	}
	fmt.Fprintln(os.Stderr, "usage: fleet COMMAND [flags] ...")
	for _, c := range commands {
		fmt.Fprintf(os.Stderr, "  %-24s %s\n", c.name+" "+c.args, c.about)
	}
	os.Exit(2)
}

// login reads the same variables as the commands of tutti.
func login() (auth.Client, error) {
	return auth.LoadClient(os.Getenv("TUTTI_CA"), os.Getenv("TUTTI_PASSWORD_FILE"))
}

// arguments parses a command's flags, and returns the rest, of which there must be some.
func arguments(f *flag.FlagSet) ([]string, error) {
	if err := f.Parse(os.Args[2:]); err != nil || f.NArg() > 0 {
		return f.Args(), err
	}
	return nil, fmt.Errorf("%s needs arguments: run fleet alone to see which", f.Name())
}
