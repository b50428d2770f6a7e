//go:build lab

package main

import (
	"github.com/spf13/cobra"

	"github.com/brightgate/tutti/internal/server"
	"github.com/brightgate/tutti/lab/fault"
)

func labCommands() []*cobra.Command { return []*cobra.Command{chaosCommand(), scenarioCommand()} }

// inheritFaults gives a node the hooks that its parent has asked for, if it has.
func inheritFaults(cfg *server.Config) error {
	hooks, err := fault.Inherit()
	if hooks != nil {
		cfg.Faults = hooks
	}
	return err
}
