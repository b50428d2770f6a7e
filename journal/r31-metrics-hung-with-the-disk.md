# R31: `/metrics` hung with the disk

**Found by** an independent test of disks, which froze the filesystem of a growing node. Its scrapes timed out, so the page for a stalled disk could not fire.

**Cause.** Each scrape measured the free space. That waits for any file that is being made, and for `statfs`.

**Fix.** `Store.FreeBytes` returns the last measurement, and does no I/O. It was the only metric that touched the disk.

**Test.** `store.TestTheFreeBytesAreToldWhileTheDiskHangs`.

**Cost.** `tutti_disk_free_bytes` is up to a second old. It stands still while the disk hangs, and until the node has joined a cluster.
