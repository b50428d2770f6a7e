# The memory limit

**Problem.** `--memory-limit` had no default, so a cluster that kept growing was killed by the kernel, all five nodes alike. And it counted keys and
values plus 80 bytes for each key, which was a guess.

**What keys cost.** The table now adds up the capacity of its own allocations as they change. `go test ./internal/kv -run Footprint -v` compares that
with the live heap after writing, overwriting and deleting:

| Values | Keys and values alone, as a part of the heap | The new count |
|---|---|---|
| 1 byte | 0.18 to 0.28 | 1.00 to 1.01 |
| 30 bytes | 0.33 to 0.48 | 1.00 |
| 900 bytes | 0.65 to 0.80 | 1.00 |
| mixed, 8 to 5,000 bytes | 0.77 to 0.86 | 1.00 |
| 33,000 bytes | 0.80 | 1.00 |
| 1 MB | 0.99 | 1.00 |

No constant for each key fits all of those, so we did not try a better one. During a repair the larger of the two tables is counted, though they
may differ in more than that.

**The default** is half of what is left after 256 MiB. The collector is also told to stay within 85% of the memory. The limit of the control group
comes from `automemlimit`, which reads both versions; we checked each against made-up files of limits, not under a limit that the kernel enforced.

One node was given the settings that 1 GiB leads to (`--memory-limit 384MiB`, `GOMEMLIMIT=870MiB`), filled as fast as one client could, and then overwritten:

| Values | Keys counted when growth stopped, MiB | Peak resident memory, MiB |
|---|---|---|
| 30 bytes | 431 | 873 |
| 900 bytes | 437 | 862 |
| 33,000 bytes | 385 | 867 |
| 1 MB | 409 | 895 |

Each is one run. The keys pass the limit by up to 14%, since fullness is judged at ticks and many tables grow at the same moment. A container of
less than about 512 MiB has too little left for the buffers of a busy node, whatever the limit.

## Counting what the keys will take

**Problem.** Overwrites of the same size took a full node 15 to 26% past its limit, and about 30% of the keys then had to go before it took new ones.
A page that has only been filled has used up some of its spare third, and an overwrite gives that back. Deletes freed nothing until a page was half empty.

| Option | |
|---|---|
| Refuse overwrites past the limit | A full cluster must go on confirming, and counters must go on counting. Not built. |
| Give pages less spare room on a full node | Each write would copy more, just when the node is in trouble. Not built. |
| Count the larger of what pages take and what they will | It never counts too little, but a fifth of the keys may still have to go. Not built. |
| **Count from the sizes of keys and values alone** | Overwrites change nothing, every delete counts at once, and all peers agree. |

A small entry counts as 1.4 times its key and value, plus 26 bytes. So a formula does fit, where a constant for each key did not.
`go test ./internal/protocol/kv -run NeedsIs -v` shows that overwritten tables take 0.92 to 1.07 of that. In the simulator, overwrites had taken a full node from 1.10 to 1.28 MB, and now leave it where it is.

The price is that the count is too low for pages from which keys have been deleted, until those shrink. They took up to 1.48 times their count.
Shrinking a page at 1.75 times its live bytes, and not at twice, made that 1.33. It was left out, since its cost to writes was not measured.

**Followers with less room than their leaders.** With six leaders and messages of 10 ms, a follower with a limit of 4 MiB was promised 23. Leaders subtracted what they had written since its last heartbeat *arrived*,
but that heartbeat knew nothing of the round trip before. They now count from the heartbeat before it, which keeps the follower within the margin of 16 MiB.
That covers round trips up to the 44 ms between heartbeats. Its price is that a burst near the limit is told to try again a little sooner.
