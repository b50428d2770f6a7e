//go:build !linux

package memory

import "time"

// Gather does nothing here.
func (HugePages) Gather(uintptr, func(time.Duration) bool) {}
