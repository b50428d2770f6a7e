// Package upgrade shows that the data directories and backups of every release open whole. Its samples were
// made by the releases' own binaries, and are never made again. To add that of a new release:
//
//	go test -tags sample ./lab/e2e/upgrade -run TestMakeSample -binary /path/to/tutti -release 0.4.0 -port 61300
//
// A data directory is bound to its address, so each sample needs ports of its own, outside those that the kernel hands out.
package upgrade
