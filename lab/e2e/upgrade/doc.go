// Package upgrade shows that the data directories and backups of every release open whole, and that later releases can be
// reached node by node. Its samples were made by the releases' own binaries, and are never made again. To add that of a new release:
//
//	go test -tags sample ./lab/e2e/upgrade -run TestMakeSample -binary /path/to/tutti -release 0.5.0 -port 61320
//
// A data directory is bound to its address, so each sample needs ports of its own, outside those that the kernel hands out.
package upgrade
