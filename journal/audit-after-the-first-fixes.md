# The audit after the first fixes, and what they cost

## The audit

`test/audit/run -seed N` checks the [frozen list](../lab/audit/promises.md). [At 47501fc](audit-of-47501fc.md) it found 28 promises broken. All runs were on one machine, beside other work.

| Commit | Seed | Requests | Faults | Broken |
|---|---|--:|--:|---|
| 51155d8, half way | 270111 | 5.3 million | 192 | P13 (S6), P52 and P64 (S8), and P69 (R2), whose fixes were not yet in |
| 2bb3269 | 270120 | 5.5 million | 192 | none |
| 410f17b | 270130 | 5.6 million | 192 | none |
| 410f17b, with `-tls` | 270132 | 4.9 million | 192 | none; it did not reach P78 |

In every run B3 held only but for a stock client's own timeout ([W13](w13-late-holds.md)). P74, P88, P91, P94 and P95 are not checked. Held is no proof: on six busy cores `wideflood` has
broken P64 since its fix ([S8](s08-flood-of-large-writes.md)), and the README's [known issues](../docs/known-issues.md) take routes that the audit does not.

The audit had to learn one word, `NOTAPPLIED` ([W7](w07-pipelines-sent-again.md)). Its independent author made that change, and demands of it all that is demanded of the words that it replaces.
The audit as it was before was also run at 410f17b, with seed 270131. It found only P32 broken, and every example that it printed was that word.

Of the 65 cases that first showed the bugs of 47501fc, 64 pass at 410f17b. The other is [S16](s16-overfull-followers-cannot-elect.md).

## What the fixes cost in speed

Nothing that these runs can tell from noise. The two commits ran in turn on a 32-core machine whose host was busy, and these are all the runs, in order.

| | 47501fc | 410f17b |
|---|---|---|
| Hold p99 at the full load, ms | 48, 40, 41, 28 | 33, 22, 46, 34 |
| Peak of winning writes, thousands a second | 135, 148, 137, 156 | 154, 161, 132, 152 |
| Requests that failed at that peak | 1,533, 300, 79, 1,023 | 0, 0, 185, 92 |
| Worst outage of six freezes among ten nodes, ms | 303, 278, 256 | 286, 271, 269 |

The first three come from `cd bench && go run . -runs 1 -duration 12s -systems tutti full peak-writes`, and the last from `tutti scenario freeze --nodes 10 --trials 6`.
The costs in room, in availability and in compatibility are in [each bug's file](README.md#the-bugs-of-47501fc).

## Fault tests that failed on the way

Those that a fix explains are in its file. These two have no certain cause:

- `chaos.TestSlice` failed under the race detector, with outages of up to 30 s, while it shared eight cores with `e2e/fleet` and other work. It passed with those cores to itself, and in the full suite on 32.
  Its part `lasting` also once left a cut-off client unserved for 4.16 s on a busy machine. Both look like [T4](t04-starved-clients.md), which is open.
- `resp.TestTheHeapStaysWithinWhatIsCharged` failed once on a busy machine, before the last fixes to S4, and its output was not kept. [A likely cause](s04-uncharged-memory.md#a-failure-of-the-heaps-test) was found later.

One new test, `server.TestRecordsThatCannotBeReadAreRefusedForGood`, failed once with "address already in use". It gave up its cluster's reserved ports and then used them, while other tests could take them. It now keeps them.
