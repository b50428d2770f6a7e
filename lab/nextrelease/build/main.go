// Command build builds package nextrelease's release. Run it from the repository's root, with flags for go build.
package main

import (
	"log"
	"os"
	"os/exec"
	"slices"

	"github.com/brightgate/tutti/lab/nextrelease"
	"github.com/brightgate/tutti/lab/overlay"
)

func main() {
	if err := build(os.Args[1:]); err != nil {
		log.Fatal(err)
	}
}

func build(flags []string) error {
	dir, err := os.MkdirTemp("", "tutti-next-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	index, err := overlay.Write(".", dir, nextrelease.Changes)
	if err != nil {
		return err
	}
	cmd := exec.Command("go", slices.Concat([]string{"build", "-buildvcs=false", "-pgo=off", "-overlay", index}, flags, []string{"./cmd/tutti"})...)
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	return cmd.Run()
}
