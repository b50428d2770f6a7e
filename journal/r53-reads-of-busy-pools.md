# Reads of busy pools ran out of time

An independent test of the fix for [L3](l3-guard-on-a-pool.md) found it. While 96 connections took from 12 pools, an `MGET` of their capacities took 780 ms instead of 30, and 9 of 31 failed.

Since that fix each take changes its pool's version. Every read waited for undecided takes, and the two looks of a read across slots compared versions, so they never agreed.

`GET`, `MGET`, `EXISTS`, `STRLEN` and `TYPE` show no version, and now pass takes (`kv/capacity.go`). Any other command waits, so a new one is right by default.

| What the looks compare | Verdict |
|---|---|
| The capacity. | Wrong. It can change and change back between them. |
| A second version in the pool. | It needs a new stored form, so no cluster at version 1 would gain. |
| The lesser of the pool's version and the last write that made or resized any pool of the ensemble. | Chosen. The leader keeps that in memory, starting from the last write that it inherits. |

The cost is one more lookup for each write of a pool. Looks at a busy pool still differ needlessly if another pool of its ensemble is made or resized between them.

The tests are `TestReadsOfACapacityDoNotWaitForTakes` and `TestAReadAcrossSlotsNoticesAPoolThatHasChangedAndChangedBack`.
