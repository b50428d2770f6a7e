//go:build !linux

package memory

// GatherHugePages does nothing here.
func GatherHugePages(uintptr) {}
