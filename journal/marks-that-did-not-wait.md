# New forms of marks did not wait for the cluster's version

**Who found it.** A review, before any release.

**How it showed.** Three fixes had changed what is stored at cluster version 1. [S79](s79-new-leader-holds-dates.md) and [W93](w93-claim-before-its-pools-version.md) each added a field to the end of a mark, and [W94](w94-claim-taken-and-deleted.md) gave a meaning to a longer form of a varint. No failure is known to have come of it.

**The cause.** Each fix argued that 0.3.0 can read the bytes. The rule is stricter: a new form gets a new tag, and waits. No test noticed, since the samples of formats treated an entry's value as opaque.

**The fix.**

| What was stored | Now | Until the upgrade is finalized |
|---|---|---|
| That a take has been placed | It is not stored. Only subscribers need it, and their leader remembers which parts it has seen placed. Any other take counts as not placed, which is always safe. | W93 stays fixed. |
| How long a mark holds its date back | It is a field of two new forms of a mark, from version 2 on. | No date is held back, so [L21](l21-date-jumps-under-a-mark.md) is as in 0.3.0. |
| That a claim was deleted and taken again | It is a flag in the same forms. | With the same amount, that leaves the pool's version alone, as in 0.3.0. |

Neither loses data or sells twice: a marked key never ends, and the pool's sums are right. A mark that needs neither field keeps its old form, and so does every mark in a backup.

Keeping the dates in the leader's memory at version 1 was not built again. That was the first fix of L21, and its heir had to hold every date for 11 s, which is worse than 0.3.0.

**Tests.** `formats.TestMarksAndClaimsAreStoredInTheFormsOfTheClustersVersion` compares version 1 with bytes that the code of 0.3.0 has made, and fails without the fix. `sim.TestKnownL21AJumpOfTheClocksEndsHalfAHoldUntilTheUpgradeIsFinalized` and `sim.TestKnownW94ARetakeLeavesItsPoolsVersionUntilTheUpgradeIsFinalized` show what waits.

## What else does not wait

A search of the encoders that have changed since 0.3.0 found these. That release ignores each of them.

| Form | What waiting would do |
|---|---|
| Two fields after a saved reply, once data has been given up ([W81](w81-replies-that-outlive-a-loss.md)). At version 1 that takes a loss which 0.3.0 has accepted. | After a restore, a resend could be told that it has a seat which was lost. Or else that restore would have to end the way back. |
| The era after a handshake's verdict ([W71](w71-unknown-nodes-at-new-machines.md)) | Seats could be sold twice after a recovery. |
| The file `store/ECHO` ([L23](l23-the-end-of-the-log.md)) | Damage to the end of a log could lose writes. |
| Ranks, positions, reservations and requests for a place, in spare fields of a basket's steps | These go over the client port. A gateway of 0.3.0 may run at any cluster version, so both sides must work without them anyway. |
