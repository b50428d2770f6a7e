# A take committed after its pool had ended

Two independent tests found it. A pool that `OF` has made ends with its last claim. A take across slots was prepared, the last claim was deleted or ran out, and the take then committed and brought the pool back.

The take depends on the pool, but marks only its own claim, so that takes need not wait for each other. Now its vote lasts no longer than the pool's firm claims do, and nothing may bring their end forward while the pool has undecided takes. That holds for plain commands and for other requests' marks (`kv/taking.go`). `TestAPoolDoesNotEndSoonerThanAnUndecidedTakeHasCountedOn` shows it.

The pool's stored form does not say whether a take had `OF`, so all are treated alike. The cost is that releasing the longest claim of such a pool waits for the takes under way. A pool from `POOL.SET` pays nothing.
