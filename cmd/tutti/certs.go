package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/brightgate/tutti/internal/network/auth"
)

func certsCommand() *cobra.Command {
	var (
		dir        string
		hosts      []string
		days       uint16
		forGateway bool
	)
	cmd := &cobra.Command{
		Use:   "certs",
		Short: "Make the certificates and passwords of a cluster",
		Long: `Make a certificate authority, a certificate for nodes, and a password for each role.
To use an authority of your own, first put its ca.crt and ca.key in --dir.

Running this again renews the nodes' certificate for the same hosts, or makes one for
other --hosts. It keeps the authority, and neither changes nor adds a password.`,
		Example: "  tutti certs --dir credentials --hosts '*.tutti.example.com'",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			life := time.Duration(days) * 24 * time.Hour
			if forGateway {
				err := auth.GenerateGateway(dir, hosts, life)
				if err == nil {
					fmt.Fprintf(cmd.OutOrStdout(), "tutti gateway --ca %[1]s/ca.crt --cert %[1]s/gateway.crt --key %[1]s/gateway.key\n", dir)
				}
				return err
			}
			renewal := auth.InUse(dir)
			if err := auth.Generate(dir, hosts, life); err != nil {
				return err
			}
			if renewal {
				fmt.Fprintf(cmd.OutOrStdout(), "%s has a new node.crt and node.key. Copy those two to the nodes, which reload them. No password was made or changed.\n", dir)
				return nil
			}
			fmt.Fprintf(cmd.OutOrStdout(), `%[1]s now holds the cluster's credentials.
  nodes         everything but ca.key; tutti serve --credentials %[1]s
  operators     --ca %[1]s/ca.crt --password-file %[1]s/admin.password
  applications  ca.crt, and write.password or read.password
  nobody        ca.key: it makes new nodes, so keep it off the cluster
`, dir)
			return nil
		},
	}
	cmd.Flags().StringVar(&dir, "dir", "credentials", "`directory` to write to")
	cmd.Flags().StringSliceVar(&hosts, "hosts", nil, "names, wildcards and IP addresses that the nodes advertise (default: those of the certificate that is renewed, or else loopback)")
	cmd.Flags().Uint16Var(&days, "days", 730, "how long the nodes' certificate lasts")
	cmd.Flags().BoolVar(&forGateway, "for-gateway", false, "make only a certificate for gateways, which are reached at --hosts")
	return cmd
}
