package main

import (
	"github.com/spf13/pflag"

	"github.com/brightgate/tutti/internal/auth"
)

const defaultAddr = "127.0.0.1:7379"

// connection is the flags of every command that talks to a running cluster.
type connection struct {
	addrs            []string
	ca, passwordFile string
}

func (c *connection) addFlags(flags *pflag.FlagSet) {
	flags.StringSliceVar(&c.addrs, "addr", []string{defaultAddr}, "HOST:PORT of some of the cluster's nodes, comma-separated")
	flags.StringVar(&c.ca, "ca", "", "connect with TLS, trusting the certificate authority in this `file`")
	flags.StringVar(&c.passwordFile, "password-file", "", "`file` with the password; TUTTI_PASSWORD may hold the password instead")
}

func (c *connection) credentials() (auth.Client, error) { return auth.LoadClient(c.ca, c.passwordFile) }
