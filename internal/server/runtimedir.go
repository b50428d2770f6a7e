package server

import (
	"errors"
	"io"
	"log/slog"
	"os"

	"github.com/brightgate/tutti/internal/protocol/core"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// errUnknownFilesystem may pass, and so is no refusal.
var errUnknownFilesystem = errors.New("cannot tell the filesystem")

// openRuntimeDir locks the directory that holds the node's token (core.Token). Two nodes that wrote
// to one token could vouch for each other's peers.
func openRuntimeDir(path string, owner quorum.NodeID, log *slog.Logger) (*core.Token, io.Closer, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, nil, refusal("cannot make the runtime directory: %v", err)
	}
	lock, err := lockDir(path, "runtime", "--runtime-dir")
	if err != nil {
		return nil, nil, err
	}
	token, err := openToken(path, owner, log)
	if errors.Is(err, errUnknownFilesystem) {
		return nil, nil, errors.Join(err, lock.Close())
	} else if err != nil {
		return nil, nil, errors.Join(refusal("cannot use the runtime directory %s: %v", path, err), lock.Close())
	}
	return token, lock, nil
}
