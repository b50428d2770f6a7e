//go:build !linux

package main

import "os/exec"

// spawn starts a child. Only Linux can have it stopped if this process is killed.
func spawn(cmd *exec.Cmd) error { return cmd.Start() }
