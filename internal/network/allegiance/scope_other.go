//go:build !linux

package allegiance

// loopbackScope is the same for every process, since there are no network namespaces.
func loopbackScope() (string, error) { return "", nil }
