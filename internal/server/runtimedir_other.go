//go:build !linux

package server

import (
	"log/slog"

	"github.com/brightgate/tutti/internal/protocol/core"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

func openToken(dir string, _ quorum.NodeID, log *slog.Logger) (*core.Token, error) {
	log.Warn("ignoring --runtime-dir, which works only on Linux", "dir", dir)
	return nil, nil
}

// openLogbook has nothing to open, since only on Linux does the oscillator outlive a process.
func openLogbook(string, quorum.NodeID) (*core.Logbook, error) { return nil, nil }
