# F163: giving an import up deleted another show's sales

An independent test found it. A fan's limit had a capacity from `POOL.SET` in the file, but takes had made it at the target. The import closed it, and the delete that gave the import up removed it with another show's claim. Besides, subscribers and `SCAN` saw pools that an import had closed.

**Cause.** The fix of F11 took a pool that was not lasting for an absent one. `Closures.Find` looked only at prefixes.

**Fix.** An import makes only a pool that is absent. If takes have made it, the import is refused until the operator gives it a capacity. Keeping that of the takes would have undone a lowering, as in F11. `Find` asks about the closed pools too.

**Tests.** `bulk.TestAnImportClosesNoPoolThatTakesHaveMadeHere` and `bulk.TestAScanShowsNoPoolThatAnImportHasClosed`.

**Cost.** A subscriber or a scan whose prefix only starts with a closed pool's key is kept out too.
