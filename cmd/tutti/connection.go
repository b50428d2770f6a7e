package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/admin/operate"
	"github.com/brightgate/tutti/internal/network/auth"
)

const defaultAddr = "127.0.0.1:7379"

// connection is the flags of every command that talks to a running cluster.
type connection struct {
	addrs                  []string
	ca, user, passwordFile string
}

func (c *connection) addFlags(flags *pflag.FlagSet) {
	addAddrFlag(flags, &c.addrs)
	// --ca turns on TLS, without which no password is sent; its cost to a command was not measured. It is off because a
	// cluster without credentials does not speak TLS. Give it whenever the nodes have --credentials. See journal/tls.md.
	flags.StringVar(&c.ca, "ca", "", "connect with TLS, trusting the certificate authority in this `file`")
	flags.StringVar(&c.user, "user", "", "log in with this `name` from \"tutti user list\"; a role's own password needs none")
	flags.StringVar(&c.passwordFile, "password-file", "", "`file` with the password; TUTTI_PASSWORD may hold the password instead")
}

// addAddrFlag leaves the commas to address.ParseCluster. A StringSlice would read the value as CSV, and drop all but its first line.
func addAddrFlag(flags *pflag.FlagSet, addr *[]string) {
	flags.StringArrayVar(addr, "addr", []string{defaultAddr}, "the cluster's `address`, NAME@HOST:PORT,HOST:PORT; NAME@ may be left out for init, restore and status, and at a cluster of \"tutti dev\"")
}

func (c *connection) credentials() (auth.Client, error) {
	credentials, err := auth.LoadClient(c.ca, c.passwordFile)
	if err == nil && c.user != "" && credentials.Password == "" {
		err = errors.New("--user, or TUTTI_USER, needs a password: give --password-file, or set TUTTI_PASSWORD")
	}
	credentials.User = c.user
	return credentials, err
}

// reread leaves a pipe alone, which would block, and takes no password from a file that is half written.
func (c *connection) reread() (auth.Client, error) {
	for _, file := range []string{c.ca, c.passwordFile} {
		if info, err := os.Stat(file); err == nil && !info.Mode().IsRegular() {
			return auth.Client{}, fmt.Errorf("%s can be read only once", file)
		}
	}
	credentials, err := c.credentials()
	if err == nil && c.passwordFile != "" && credentials.Password == "" {
		err = fmt.Errorf("%s is empty", c.passwordFile)
	}
	return credentials, err
}

// operatorCommand gives cmd the flags of a connection, and has it run with a client of that cluster.
func operatorCommand(cmd *cobra.Command, run operation) *cobra.Command {
	return namelessCommand(cmd, func(ctx context.Context, o operate.Operator, args []string) error {
		if err := o.Client.Given().CheckName(ctx); err != nil {
			return err
		}
		o.Client.NeedsName = true
		return run(ctx, o, args)
	})
}

type operation func(ctx context.Context, o operate.Operator, args []string) error

// namelessCommand is operatorCommand for the commands from which a name comes.
func namelessCommand(cmd *cobra.Command, run operation) *cobra.Command {
	var conn connection
	conn.addFlags(cmd.Flags())
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		credentials, err := conn.credentials()
		if err != nil {
			return err
		}
		client, err := admin.NewClient(conn.addrs, credentials)
		if err != nil {
			return err
		}
		defer client.Close()
		defer rememberHosts(conn.addrs, slog.New(slog.DiscardHandler))()
		return run(cmd.Context(), operate.Operator{Client: client, Out: cmd.OutOrStdout(), Reread: conn.reread}, args)
	}
	return cmd
}
