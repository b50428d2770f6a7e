package main

import (
	"fmt"
	"regexp"
	"runtime"
	"runtime/debug"
	"strings"

	"github.com/spf13/cobra"
)

// release is the newest section of CHANGELOG.md.
const release = "0.6.0"

func versionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version of this binary",
		Args:  cobra.NoArgs,
		Run: func(cmd *cobra.Command, _ []string) {
			fmt.Fprintf(cmd.OutOrStdout(), "tutti %s %s %s/%s\n", version(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
		},
	}
}

// version is the release, with the commit beside it if the go command knew that.
func version() string {
	info, ok := debug.ReadBuildInfo()
	if !ok {
		return release
	}
	return withCommit(info.Main.Version)
}

// withCommit takes the module's version, which names the commit whether the build came from a checkout or from go install.
func withCommit(moduleVersion string) string {
	commit := regexp.MustCompile(`-(?:.*\.)?\d{14}-([0-9a-f]{12})`).FindStringSubmatch(moduleVersion)
	var notes []string
	if commit != nil {
		notes = append(notes, commit[1])
	}
	if strings.HasSuffix(moduleVersion, "+dirty") {
		notes = append(notes, "modified")
	}
	if notes == nil {
		return release
	}
	return fmt.Sprintf("%s (%s)", release, strings.Join(notes, ", "))
}
