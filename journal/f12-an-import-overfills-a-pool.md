# F12: an import took from a sold-out pool that had once been raised

An independent test found it. A shared pool had been raised from 100 to 200, and was lowered again after one show's export. That show's import left it with 150 sold of 100.

**Cause.** An export says how much of a pool was used, so that one which is over its capacity can be made again. That allowance also applied to a pool that had stayed, with another capacity.

**Fix.** It applies to an outside pool only while that has the capacity of the file's line. So a sale that was stopped with `POOL.SET pool 0` can still come back, but never fuller than it was.

**Test.** `bulk.TestOnlyAPoolThatIsAsItWasExportedMayEndOverItsCapacity`.

It costs nothing.
