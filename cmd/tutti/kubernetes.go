package main

import (
	"context"
	"fmt"
	"net"

	"github.com/spf13/cobra"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/admin/kube"
	"github.com/brightgate/tutti/internal/admin/operate"
	"github.com/brightgate/tutti/internal/server"
)

// kubernetesCommand has the steps that deploy/kubernetes would otherwise need a shell and kubectl for.
func kubernetesCommand() *cobra.Command {
	return groupCommand("kubernetes", "Steps that the manifests in deploy/kubernetes run", initOnceCommand(), prepareCommand(), listeningCommand())
}

func initOnceCommand() *cobra.Command {
	var name string
	req := admin.InitRequest{Ensembles: admin.DefaultEnsembles, Peers: admin.DefaultPeers}
	cmd := namelessCommand(&cobra.Command{
		Use:   "init",
		Short: "Create a cluster and publish its address in a ConfigMap, unless that exists",
		Args:  cobra.NoArgs,
	}, func(ctx context.Context, o operate.Operator, _ []string) error {
		maps, err := kube.InPod()
		if err != nil {
			return err
		}
		return o.InitOnce(ctx, req, maps, name)
	})
	addInitFlags(cmd.Flags(), &req)
	cmd.Flags().StringVar(&name, "config-map", "tutti-cluster", "`name` of the ConfigMap")
	return cmd
}

func prepareCommand() *cobra.Command {
	var data string
	cmd := &cobra.Command{
		Use:   "prepare",
		Short: "Move a removed node's data directory aside, so that a new pod can join on the same volume",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			aside, err := server.SetAsideIfRemoved(data)
			if aside != "" {
				fmt.Fprintf(cmd.OutOrStdout(), "The node that had this volume has been removed. Its directory is now %s.\n", aside)
			}
			return err
		},
	}
	cmd.Flags().StringVar(&data, "data", "", "the node's data `directory` (required)")
	cobra.CheckErr(cmd.MarkFlagRequired("data"))
	return cmd
}

func listeningCommand() *cobra.Command {
	var listen string
	cmd := &cobra.Command{
		Use:   "listening",
		Short: "Succeed if the pod's gateway accepts connections",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			conn, err := new(net.Dialer).DialContext(cmd.Context(), "tcp", listen)
			if err != nil {
				return err
			}
			return conn.Close()
		},
	}
	cmd.Flags().StringVar(&listen, "listen", defaultGatewayAddr, "the gateway's `address`")
	return cmd
}
