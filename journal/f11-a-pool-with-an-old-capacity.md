# F11: an import let fans take from a pool at a capacity that it no longer had

An independent test found it. A pool outside the prefix had been lowered from 200 to 100, and was sold out. While it was imported into another cluster, up to ten more takes won.

**Cause.** The pool's own line came last, so its first claim made it, with the capacity of that old take. No closure covered it.

**Fix.** Each batch carries the lines of its outside pools. The first claim makes the pool from its line, and adds it to the ensemble's closure in the same write. It opens with the prefix, so later sales can be replayed into it too. A restore keeps it closed, and a delete that gives the import up removes it.

| Option | Verdict |
|---|---|
| Make it with the file's capacity, and leave it open. | Fans take the places whose claims have not been written yet. |
| Write the pool and all its claims at once. | One write cannot hold a large pool. |
| Mark the pool's own entry. | Every read of a pool would pay, and `status` would not know of it. |
| **List it in the closure.** | Chosen. It ends with the closure, in the same write. |

A pool that takes have made is not listed. Any take can make it, even before the import, and there may be one for every fan. Its claims are taken from what is left, so the import stops rather than pass a limit.

**Test.** `bulk.TestAPoolThatAnImportMakesIsClosedUntilItsPrefixOpensAndGoesWithItsDelete` kills the import at each order.

**Cost.** The names of the pools that one import makes outside its prefix may come to 256 KiB in an ensemble. A file with more is refused.
