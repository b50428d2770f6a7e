package devcluster

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/brightgate/tutti/internal/base/durable"
)

// terminateStandIn stops a process that somebody else has started on the node's directory, as with the command in nodes.json.
func (n *Node) terminateStandIn(ctx context.Context) {
	if pid := n.holder(); pid > 0 {
		_, _ = syscall.Kill(pid, syscall.SIGTERM), syscall.Kill(pid, syscall.SIGCONT)
	}
	_ = Until(ctx, 20*time.Millisecond, func() error {
		if n.holder() > 0 {
			return errors.New("the directory is in use")
		}
		return nil
	})
	if pid := n.holder(); pid > 0 {
		_ = syscall.Kill(pid, syscall.SIGKILL)
	}
}

// holder returns the id of the process that has locked the node's directory, or zero.
func (n *Node) holder() int {
	f, err := os.Open(filepath.Join(n.Data, durable.LockFile))
	if err != nil {
		return 0
	}
	defer f.Close()
	lock := syscall.Flock_t{Type: syscall.F_WRLCK}
	if syscall.FcntlFlock(f.Fd(), syscall.F_GETLK, &lock) != nil || lock.Type == syscall.F_UNLCK {
		return 0
	}
	return int(lock.Pid)
}
