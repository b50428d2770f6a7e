// Package fulldisk runs clusters on small filesystems that really fill. Its tests mount them, so
// they need root on Linux, and are skipped otherwise. Flags choose the kind and size of the disks:
//
//	go test ./lab/e2e/fulldisk -v -fs ext4 -mib 1024 -overwrite 30s
package fulldisk
