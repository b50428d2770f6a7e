//go:build !lab

package main

import (
	"github.com/spf13/cobra"

	"github.com/brightgate/tutti/internal/server"
)

// A release has neither the lab's commands nor its fault hooks. "go build -tags lab" adds both.

func labCommands() []*cobra.Command { return nil }

func inheritFaults(*server.Config) error { return nil }
