# F185: a pool that takes had made escaped the import's question

An independent test found it. A pool had one show's prefix, and its only claim was another show's. That show moved first, and the claim was refunded. The first show's import then brought it back unasked.

**Cause.** The import asked only if the pool was there, but a pool that takes have made ends with its last claim.

**Fix.** If takes had made the pool, the import names a missing claim outside the prefix even where the pool is absent, and needs `--other-claims write`.

**Test.** `bulk.TestAnImportAsksAboutAClaimWhosePoolMayHaveEndedWithIt`.

**Cost.** Such a show needs the flag in an empty cluster too.

## A wrong `skip`

The same test gave `skip` by mistake, in a new cluster, for an absent pool outside the prefix. The other show's places were then sold again. Such a pool looks the same after its last refund, when `skip` is right.

| Option | What came of it |
|---|---|
| Always refuse. | Not built. No show could be put back without undoing its neighbours' refunds. |
| Refuse unless this cluster has exported the file. | Built first. The test of [F161](f161-refunded-claims-came-back.md) then failed, since a show that had moved away and back was refused. |
| **Refuse unless it has exported the file, or remembers a delete that found keys there.** | Chosen. A pool cannot have ended where its show has never been. A restore keeps that memory. |

A second independent test passed that refusal by killing an import that had `write`, and taking it up with `skip` (F211). Only a first run compares, and a later one would find the pools that the first had half made. So the closure now notes that choice.

**Tests.** `bulk.TestSkipTakesAnAbsentPoolForEndedOnlyWhereItsShowHasBeen` and `bulk.TestAWrongSkipIsRefusedInARunThatTakesAnImportUpAgain`.

**Cost.** If a show follows its neighbour to a new cluster, and one of their pools has ended there, it needs `write`.

**What stays open.** Where the show has been, a wrong `skip` is still believed. The neighbour may have left, or never have come, and the keys are then just as after its refund. `bulk.TestKnownF185AWrongSkipIsNotRefusedWhereTheShowHasBeen` shows that.
