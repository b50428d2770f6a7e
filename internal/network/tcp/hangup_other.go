//go:build !linux && !darwin

package tcp

// hungUp cannot tell on this system, where a hang-up is noticed only by reading up to it.
func hungUp(uintptr) bool { return false }
