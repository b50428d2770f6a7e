//go:build !linux

package allegiance

import "errors"

// loopbackScope is the same for every process, since there are no network namespaces.
func loopbackScope() (string, error) { return "", nil }

func bootID() (string, error) { return "", errors.ErrUnsupported }
