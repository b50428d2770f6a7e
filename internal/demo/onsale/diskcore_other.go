//go:build !linux

package onsale

// LeaveDiskCore does nothing here.
func LeaveDiskCore() (core int, left bool) { return 0, false }
