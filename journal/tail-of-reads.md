# What made the read p99

## The problem

At the full on-sale, the read p99 was 5 to 7 ms, against an aim of 2. [Frames](frames.md) were expected to halve it, and did not move it.

## It was the generator's lag

An open loop counts each wait from when the request fell due, and reports by itself how late the generator was. That figure had not been set beside the
read p99. On 32 quiet cores, with five nodes on 0 to 15, single runs of 14 s gave these p99s in ms:

| | Generator's lag | Reads | Holds |
|---|--:|--:|--:|
| Load on cores 16 to 31 | 4.9 | 5.9 | 7.8 |
| The same cluster, load on 16 to 30 | 0.5 | 1.8 | 4.4 |
| An earlier build on another host, load on 16 to 31 | 4.2 | 5.4 | 8.1 |
| There, with the data in memory | 0.5 | 2.1 | 4.0 |

The last row pointed to the disk, which the generator never uses. The virtual disk has one queue, and `/proc/interrupts` shows all its interrupts on core 31.
They and the kernel's workers keep that core 45% busy. A thread of the generator that is put there waits, and so do the requests that it has yet to make.

So `tutti bench` now leaves such a core in an open loop (`onsale/diskcore_linux.go`). **That mends the measurement, and makes no node faster.** It also has seven
workers there in place of eight. A comparison with an earlier release is fair only if that one's generator is kept to cores 16 to 30 too, as in [the results](short-path.md#results).
A node's threads would suffer likewise on that core, but a node does not choose its cores.

## Reads that did wait for a disk

Since frames, no read waits behind another request. Two ways were left in which one waited for the commit of somebody else's key.

| | Why | Now |
|---|---|---|
| A free seat | A leader dates deletes by 64 classes of keys, and an absent key waited for the last in its class. Usually the old entries in `undo` let a read pass. But a sweep overflows those, and on a stalled disk the writes soon time out, so just then most classes had a delete. | It waits only if an uncommitted write has deleted that key. The old entries say so, and beyond them a map of hashes, which exists only during an overflow. |
| Any key, during a handover or a backup's cut | One write that was held back parked all the ensemble's reads behind it. | A read that need not follow its sender's writes passes them. |

A read of a hold whose time is up still waits for the write that ends it, so no hold ends later than was promised. Neither change was timed on stalled disks.
The simulator shows both, in `TestOnlyTheReadsOfDeletedKeysWaitForTheDeletes` and `TestAReadPassesTheWritesThatAHandoverHoldsBack`.

## Wrong guesses

Each of these was tried with the generator on core 31, whose lag would have hidden a small gain.

| Guess | Trial | Read p99; hold p99, ms |
|---|---|--:|
| (None) | | 5.9; 7.8 |
| Moves to huge pages | None are made | 6.1; 7.6 |
| Frames that wait for a sync | They leave at once. The hold p50 falls from 2.4 to 2.0 ms, for 12% more CPU | 6.1; 7.8 |
| Goroutines that wait for a lane | [A loop for each](short-path.md#a-loop-for-each-shard) | 6.5; 8.8 |
| The generator's collector | It ran once in 14 s, for 13 to 24 ms, and all seconds were alike | |
| The kernel's slices of 2.8 ms | Slices of 0.1 and 0.5 ms for nodes and generator, on five busy cores | No better |
