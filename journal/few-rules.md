# Who leads, in fewer rules

**Problem.** To fail over in 250 ms and route around a sick machine in 2 s, the mechanisms that move a leadership had grown from 19 to 70. An independent review found that ordinary noise
now moved them: five nodes with busy neighbours made up to 5,500 handovers, and 40 healthy VMs set a node aside 14 times in ten minutes (earlier measurements). The aim was a healthy fleet
that moves nothing, failover in 300 ms, and 40 mechanisms. [protocol.md](../docs/protocol.md#who-leads-and-why) has the result. Options without figures were only reasoned about.

## One penalty

A failed candidate, a failed heir, a peer that could not fetch, a leader that could not seal and a predecessor each had a record and a timer of their own. They had one thing in common: a member
had the others' attention, and then somebody else had it. So that alone now earns a *rest*, and nobody asks why it happened. It also covers a case that no rule had, a preferred leader that keeps losing its lease.

The price is that a member which handed over in good order rests too. A restarted node gets its leaderships back after 2.8 s at the earliest, not 1.4, and peers can disagree about the order,
which costs a turn.

A handover no longer waits for its heir's acknowledgement, and never gives up. Writes commit in order, so holding new ones back costs nothing while the old ones wait. Three more rules went with that.
A replaced leader no longer asks its successor about its writes. That had no measured gain, and the usual term now outlasts the time for which a client waits.

## One verdict

| Option | Verdict |
|---|---|
| Each node publishes its time for a commit, and compares it with its neighbours' | A quorum hides lost packets, which clients feel. |
| A stuck leader simply steps down | It cannot tell its own fault from everybody's. The race of probes stays. |
| Neighbours count each other's accusations, and withhold support | Three could force elections on a node that most found well. Removed. |
| **A neighbour tells only the accused, which counts and steps aside by itself** | Chosen. A node that hears no heartbeats gets no support anyway. |

Four measures became one, the mean round trip, with one ping behind the data in each round. Stuck and slow nodes share one probation. There is no budget that a sick node could find full:
the median makes the accused a minority, and nodes on probation come back early if half are aside.

**Wrong guess: timing would show lost packets.** On 40 two-core VMs at full load, a machine that lost 10% had a mean lag of 22 ms. A healthy but slow one had 19, and the rest about 9.
Only one round in twenty showed a long stall, so no threshold separates them. The kernel counts repeated packets, and there the difference is 8% against under 1%. With that count the machine was set aside after 2.3 s.
Judging each round's count alone was too jumpy, since an idle link sends six packets in a round. Over 16 rounds, with a margin of 2%, a simulated fleet that loses 1% everywhere set a node aside in 3 of 12 half hours;
with 3%, in none of 40.

**The constants were fitted to recorded lags.** We logged every round of every link on 40 VMs, through faults and overload, and replayed that. Three bad rounds at three times the norm set aside one merely slow machine,
and one in overload. Four at four times spared the first. Demanding that they span eight rounds spared the second too, but then a root whose leader had a slow disk missed its 2 s in the simulator (seed 114322). The span is six.

### Means against means

That judge compared one node's rounds with the others' fading peaks, and it had two faults. Beside pauses of 30 ms on every node, a delay of 10 ms was found after up to a minute, or never.
And six seeds in 360,000 left an ensemble with a thin link out for 6.0 to 6.9 leases, where 5.7 are allowed. We guessed that one ping was diluted among four heartbeats. The traces showed three more causes: an old peak in the norm,
a verdict that was read only once a round, and time given to handovers that could not commit.

So lag is now judged as loss already was, by its mean over the window against the others' means. The verdict is read as accusations arrive.

| Rule for lag | 10 ms behind such pauses is found in | Set-asides in 32 simulated quarter hours of heavy noise on every node |
|---|---|--:|
| Rounds against peaks (f0aa786) | 2.1 to over 60 s | 15 |
| A round is bad only if the mean is too; four of those | 2.6 to 3.3 s | |
| The mean, and four bad rounds that span six | 1.8 to 2.4 s | 80 in eight hours of 1% loss alone |
| The mean, and six bad rounds | 1.8 to 2.4 s | 147 |
| The mean, and eight | in time, but short pauses were not | 64 |
| **Six, and a norm that is never below its own average** | under 3 s | 9 |

The heavy noise is pauses of 60 ms in each second or 120 ms in every two, or a loss of 1 or 2%, on three and five nodes. Most of the set-asides are on three. The median of a few neighbours' windows is often nearly zero, so it was the norm that was noisy.
Replayed on the recorded lags of 40 VMs, the second rule found every machine that the old one had found and we had made sick, and left four others alone.

**Two simplifications failed an independent review** (155c8af). We gave nodes that are set aside no vote, since with two sick nodes of five all three others must agree. But on three nodes one vote then set all three aside, and one node on probation
shielded a sick leader. We also let stuck and slow nodes resign by one rule, with no grace. Then a stuck node with 100 leaderships took 2.2 s to leave, not 1.0, and a slow one lost writes that a handover would have saved. Both are undone, and have scripts.
Half a lease of grace still left 109 writes with an unknown outcome in eight trials on a thin link, against 15 before, and seed 1012165 still failed. Its trace showed the real cause: the link trickled out writes that had long
timed out, and each commit counted as progress, so the leader was never found stuck. Such commits no longer count, and the grace is a whole lease again.

The vote also failed four seeds of 150,000, with nodes that stayed aside. They are in `sim.TestSeedsThatOnceFailed`.

The slowest simulated failover after restarts took a term and a turn, 307 ms. A turn is now a fifth of the lease, not a quarter.

## Fixed terms against adaptive ones

| Term | Result |
|---|---|
| Always 219 ms (a trial build; one line of `lease/term.go`) | Beside busy neighbours as good as the next: hold p99 42 to 87 ms against 49 to 77, and no election in either. But no lease holds once round trips pass 110 ms. |
| 219 ms, or more for 0.7 s after a long round trip (26871d4) | At the peak of writes on one machine, 205 to 1,211 elections in three runs of five. 19f91e9 had none in five. |
| **And twice a node's own longest gap, for 11 s** | Kept. |

We had taken the second for enough. But at the peak, every node stalls for 130 to 270 ms about every 6 s, at 19f91e9 too, and the old rules had hidden that by lengthening all terms for minutes. We suspect
checkpoints and the collector, and have not traced it. Removing those stalls is the real remedy. Only the node that stalled gets longer terms now, so its own failover in the next 11 s takes up to 130 ms more.

## Results

Five nodes on five cores, at half of their capacity, with programs that take each core for a quarter of the time. Four runs each, in turn:

| | Hold p99, ms | Set aside; handovers; failed | Connections opened |
|---|---|---|---|
| af427d5 | 34, 41, 47, 52 | none | 12 |
| Before this work (two runs, earlier that day) | 68, 137 | 2 and 2; 1,857 and 3,671; 0 and 134 | 149, 229 |
| 26871d4 | 49, 49, 62, 77 | none | 54 to 73 |

That is 1.26 times af427d5, against a goal of 1.1. At 155c8af it was 1.28 times, 58 to 97 ms against 50 to 65, and again nothing moved. Without the noise it was 1.9 times, so the gap is not these rules' doing. Pauses of 25 ms on every node moved nothing. A freeze cost 228 to 260 ms, also 30 s after other nodes' pauses. Pauses of 200 ms do cause elections.

Forty two-core VMs under the full load had their CPUs nearly full, and a quiet hold p99 of 36 to 70 ms, depending on the hosts. At 2a706e8, **30 minutes passed with no election and no node set aside,** as did 14 s of too many writes.
Two earlier fleets, with earlier constants, set aside five machines that we had not touched, in 13 minutes. Three of those really lagged by 40 to 300 ms for 3 s, one was twice as slow as the rest, and one fell behind in overload.
[The rehearsal](runs/rehearsal.md#with-the-present-rules) has the figures for lag.

**Failover at full load misses its 300 ms:** 328 to 588 ms in 20 trials, with a median of 400. Each election and the client's search take about eight round trips after the term, of 15 to 25 ms on those machines, where
a row waits up to 170 ms with no fault at all. A shorter term would undo the calm, so what is left is to save round trips.

At 5fcd9a4, with the present judge, another 40 VMs had a quiet hold p99 and p99.9 of 50 and 76 ms, and no election or set-aside in 200 healthy seconds. From 3 s into a fault on one machine they were 58 and 88 ms with 10% loss,
64 and 97 with 100 ms of delay, 79 and 140 with short pauses, and 60 and 89 with a lack of CPU. The first two were set aside within 1.7 s. Four freezes cost 315 to 399 ms. **But 14 s of too many writes set four nodes aside,** whose syncs
then took 43 to 129 ms, and caused 51 elections with half a lease of grace. So overload is not calm on every fleet. The remedy is not another rule: once nodes [sent fewer packets](the-wait.md#fewer-packets), the same flood moved nothing on a third fleet.

| `tutti scenario` | Measured | Goal |
|---|---|---|
| `restart --writes 36000`: longest wait | 20 and 21 ms, against 12.6 and 6.4 quiet | twice quiet |
| the same, when one node exits during another's handovers | 23 ms | 100 |
| `rebalance --nodes 40 --add 8`: hold p99 | 1.44 and 1.45 times quiet | 1.5 |
| `cutoff --writes 300`: a link that is cut | 223 ms | 500 |

## The count

An independent reviewer counted as before, at the first version: **57 mechanisms for 70, 30 of them dampers for 39, and 104 constants for 133.** The goals were 40 and 80. A second reviewer counted 58, 29 and 107 at 155c8af.
Since then two ways of leaving a source have become one, and the norm has gained a memory. The page has 28 rules, because each holds about two mechanisms. The client has 11 of the 57. We tried to simplify two of its rules, and put both back:

- A fixed breadth of search, in place of eagerness and its limiter, sent more polls than `client.TestFrozenLeader` allows.
- Races for a path at a fixed pace were followed by collapses of `chaos.TestSlice` on half a core, 2 in 43. We blamed the races, but then saw 1 in 64 with the old pace, and 2 in 64 before this work. So that was not shown.

To see what else could go, we switched eleven mechanisms off, one at a time, and ran the simulator's scripts and fixed seeds:

| Without | What failed |
|---|---|
| Passing over a follower that trails | A handover waits for it |
| Ending probations when half are aside | Three nodes of five are aside at once |
| Keeping a leader of last resort | Nothing at first; with no grace, nobody leads |
| Doing without a source that is set aside, or silent (two mechanisms then, and one now) | A stuck leader keeps its ensemble out for over 2 s |
| Prolonging support while deaf; terms for distance | Paused nodes replace each other; no lease holds over a long link |
| Longer pauses between seals, the pace of probes, and tokens kept for first choices | Nothing. They bound work, which the simulator does not charge for, so that is no evidence, and they stay |

So we found no way to 40 that keeps the outcomes which the tests demand.

From the page alone, the second reviewer predicted six faults, two of them with a time that was off by 0.1 s. The first predicted four of five. The fifth, a deaf leader that is set aside as it heals, showed a rule that the page had left out.

## What reviews and seeds found

- **Candidates fetched from a stuck leader for ever** if two other members were slow or dead, since they avoided all suspects or none.
- **A node never returned** while its first ensemble had no majority, or if an earlier test had been left unfinished (seed 273509).
- **One slow node hid the next,** by raising the norm. Leaving the accused out of it then let a judge accuse everybody for ever (seed 380262).
- **A node with many leaderships resigned before it had handed them over,** and a handover on slow disks timed writes out.
- **Seven deliberate bugs were no longer caught,** and three deleted tests had also guarded outcomes. Five of those bugs are caught again, one only together with another, and one had become harmless.
- **Not a bug in the system:** seed 201632 reported an election without a quorum. A voter had consented to `--resume-after` and then been given an old disk, and the checker forgot the consent with it.
