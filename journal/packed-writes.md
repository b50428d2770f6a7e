# Packed writes

**Problem.** By an earlier measurement, 87% of an order's replicated bytes are bookkeeping. On 200 machines, the hot pool's leader filled its link of 20 MB/s at 3,000 orders a second. A take's prepare and its apply are about 420 bytes each, and go to four followers. The aim was half.

Little of that is news to a follower that is in step. It has the pool's key and nearly all its value, and at the apply it has the claim under its mark. The attempt's id comes twice in each write, and every entry has 12 bytes of checks.

## Options

| Option | Why, or why not |
|---|---|
| Shorter stored forms for marks, parts and remnants | By a count of their fields, they would save about a quarter. Every reader of those forms, and backups, would need two of each for ever. Not built. |
| No remnants | An earlier trial saved 14%, but a verdict after a loss could then tear an order. |
| Fewer writes for forgets and discharges | Those already ride on later writes. |
| A compressor on each link | It would run four times for each write, and need a window for each of 200 links. It also lets one user guess another's value, byte by byte, from the lengths of encrypted packets. Not built. |
| A compressor on each write, with the old values as its dictionary | That still searches a secret for what a fan has typed into the same order. Not built. |
| **References to whole fields** | Chosen. |

A packed write (`table/pack.go`) names a stored key by four bytes of its hash. It leaves a field out only if the whole of it equals the key's old value, a value under its mark, another key of the write, or the attempt's id. Only the sums and times of pools are compared piece by piece. One digest of the leader's table afterwards replaces all the checks.

The follower rebuilds the leader's very records, so nothing on disk changes. A write that it cannot rebuild counts as lost, like a damaged one. A follower under repair lacks the old values, so it gets whole writes. Packing waits for cluster version 4.

## Which writes to pack

Unpacking cannot prefetch, and a cool ensemble's followers then wait for memory. Three rules were built. The p50s are from [the runs on full cores](a-cheaper-seat-map.md), where no packing gave 45 ms (37–57).

| Rule | The hot leader's bytes | Cost |
|---|--:|---|
| Every write with a record (f9473298) | 39%, counting only the packed writes of the next rule | p50 of 61 ms (47–85) |
| While an earlier write is uncommitted (6f18ee90) | 48 to 51% | p50 of 50 ms (38–69). Near the peak, packing and unpacking took 4% of all CPU. |
| **While the ensemble makes over 200 writes a second** | 39% | Packing and unpacking took 1.3% of all CPU at 2,000 orders a second, and spare the checks of a whole write. |

I had expected the second rule to find just the hot ensembles. But a hot pool's first write after each commit went whole, and near the peak commits are so slow that cool ensembles often qualified.

## Result

These are the bytes of all writes that the hottest pool's ensemble sent to each follower, in a sale of 1,500 orders a second for 6 s. They were counted by a patch in `Replicate`, in one run each.

| | Request keys of their own | With the pool's tag |
|---|--:|--:|
| 0.5.0, MB | 3.92 | 5.21 |
| Packing alone | 1.52, or 39% | 2.52, or 48% |
| With [late parts](the-pool-decides.md) too | 0.96, or 24% | 1.31, or 25% |

Packing leaves the disks their records as they were. It takes a tenth of the time under the hot lane's lock, which is [that leader's next limit](a-full-lane.md).

Two tests of the simulator failed once writes were shorter. A leader whose link was full of small writes was set aside, because its neighbours did not count the packets' headers. They now do. And two seeds drained so many nodes that replacing a lost one would have given a zone a majority. The root rightly refused, and the checker now expects that.
