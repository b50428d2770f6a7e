package store

import "sync/atomic"

// A fuse turns the first failure into an error for every call from then on. A second sync could succeed
// after the kernel has thrown the data away.
type fuse struct{ err atomic.Pointer[error] }

// blow does nothing if err is nil.
func (f *fuse) blow(err error) {
	if err != nil {
		f.err.CompareAndSwap(nil, new(err))
	}
}

func (f *fuse) check() error {
	if err := f.err.Load(); err != nil {
		return *err
	}
	return nil
}
