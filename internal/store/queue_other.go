//go:build !linux || !(amd64 || arm64)

package store

type queue struct{}

func (*queue) writeAndSync(writes ...write) [mostWrites]error {
	return writeAndSyncOnThreads(writes...)
}

func (*queue) close() error { return nil }
