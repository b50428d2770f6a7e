# A fence that refuses nothing

The rules for unsent writes that are described here have been replaced by [a fence without patience](fence-without-patience.md).

## The problem

[The second fence](fence-that-waits.md) had a command wait for another connection's unsent write for as long as that took. Nothing bounds that time, so the gateway had to guess which writes were stuck, and refuse those. It had four signs, and an independent test found them wrong in both directions: a sound caller was refused ([S66](s66-steady-reader.md)), and sound callers were stalled ([S67](s67-scripts-stall-a-slot.md), [S68](s68-dead-ensemble-at-the-fence.md)). That was the third round of such regressions from 0.3.0.

## The design

The promise about hang-ups needs only the wait for launched writes. Waiting for an unsent one helps just a caller that gives up without a sign, so it must never cost much.

- An unsent write is waited for only under a key that both commands name, and only until 250 ms after it was taken in. Then it is passed. It is never refused, and only its caller's hang-up stops it.
- A write that was sent, and must wait for its caller to take replies before it is sent again, is *recalled*: it counts as unsent again.
- A launched write is always waited for under its keys, and in its whole slot once its caller has hung up.
- While its caller is there, commands on other keys wait for it only if it is *prompt*: an ordinary run in one slot. A node may keep a costly run for a second, and a request across slots depends on other ensembles.

This deleted the test for deafness, the table of stuck requests, the record of silent ensembles and an error.

## The options

Only the chosen design was built.

| Option | Why not |
|---|---|
| Tell deafness by the socket's progress | Others would wait for as long as a slow reader likes. |
| Wait for no unsent write | A read would pass the second command of a pipeline during a stall of 50 ms. |
| Count the 250 ms from the later command's arrival | One write behind unread replies would slow every read of its key without end. |
| Delete `Depth` and `Grace` too | A bulk load always has young writes, so every command on its key would take 250 ms. Pipelines on one key would run one after another. |
| Delete every sign of being stuck | Ten baskets a second that want a dead ensemble would always delay their sound pool. So one sign is left, that a node has reported the outage. It only ends a wait sooner. |

My first guess was that unsent writes were the whole cause. But a flood of scripts also has many runs launched, and a write that a node has turned down stayed listed as launched. Only the refusals had bounded that.

## What it cost

A caller that gives up without hanging up is no longer protected if its write is still unsent after 250 ms, or if the later command does not name its key and the write is unsent, costly or across slots. 0.3.0 protected none of these. They belong to [W13](w13-late-holds.md).

Five nodes, two gateways and the load shared four cores. The last column is from one run each, and the others are the independent test's.

| Load | 0.3.0 | Second fence | Now |
|---|---|---|---|
| Refusals of 601 commands whose caller reads 30 MB/s | 0 | 346 to 447 | 0 |
| Mean hold beside 50 × 50 scripts in its slot | 4 ms | 1,300 ms | 11 ms |
| Longest take from a pool whose baskets want a dead ensemble | 0.06 s | 1.59 s | 0.15 s |
| Longest of those baskets | 1.41 s | 2.86 s | 1.44 s |
| Median read of a key that is written behind a dead slot's read | 1 ms | 800 ms | 2 ms |

The longest of those last reads takes 256 ms.

## The simulation

Its runs now have a pace, and are recalled. After each sweep it checks that nobody is held up unless some write is young or launched. It passed 60,000 seeds. Two planted bugs about refusals are gone, and four are new.
