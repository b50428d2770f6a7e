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
