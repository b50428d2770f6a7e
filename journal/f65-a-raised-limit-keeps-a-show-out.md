# F65: after a fan's limit had been raised, a deleted show could not be imported

**Who found it.** An independent test.

**How it showed.** Ann had 4 tickets under `MAX 6` at the export, and then bought 4 of another show under `MAX 8`. After a delete, the import said that her pool had too few left, and nothing but editing the file got past that.

**Cause.** The import judges a pool by the capacity with which the first take made it. Later limits are not stored.

**The fix that was undone (F203).** In d6bd483b the refusal asked for the present limit, as `--max 8`. But nothing stored tells `MAX` from `OF`, so the flag lifted every shared pool that takes had made. An independent test gave it for a fan's limit, and a car park of 5 places then had 8 sold. A refusal is better than that.

**Fix.** A pool that takes have made stores the highest `MAX` over its capacity by which it has granted a claim, and an import goes by that. Recording only how the pool was made would not have said what the limit is. No flag is needed, and a car park that only `OF` has used stays at its capacity.

At first we noted that limit by the claim's key. A further independent test moved a claim between two pools under one name, which lifted both, and an import then overfilled the car park (F261). It is now noted by the pool's key.

**Tests.** `bulk.TestAnImportGoesByAPoolsRaisedLimitOnlyIfATakeFromItHasHadThat` and `bulk.TestATakeLiftsNoOtherPoolThatItsClaimsKeyIsUsedFor`.

**Cost.** A byte or two in such a pool, from cluster version 4 on.

**What stays open.** A restore makes these pools afresh from their claims, which come in any order, so it forgets that limit. The next take with it mends the pool. `bulk.TestKnownF65ARestoreForgetsThatALimitWasRaised` shows the refusal.
