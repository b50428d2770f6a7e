# The bad day, line by line

## The problem

The first full runs of [the bad day](../bench/README.md#the-bad-day) missed nearly every line. On 16 quiet cores at 3,000 orders a second, the p99 was 3.9 s when near and 12 s when far, and a lost zone's longest wait was 14 s. But the cluster was overloaded before any fault, so those figures said nothing of which mechanism was wrong.

The benchmark now judges each line at a rate that the servers carry, and looks for the peak separately. Unless noted, the figures here are single runs on six cores of a busy machine, with 5,000 seats and no TLS.

## It was the sell-out, and not the zone

The hottest show sells out at half time, which is just when the zone is lost. With 400 orders a second and far zones:

| Longest wait after the loss, s | Go client | rueidis, pipelined |
|---|--:|--:|
| No show sells out | 0.25 | 0.35 |
| The hottest does | 1.7 | 6.2 |

Without the sell-out an order's median is 48 ms, which is two commits of 20 ms and little else, and its p99 was 65 to 85. So leaders and gateways were where they should be, and the window was not to blame. Both had been our first guesses.

**At the pool's leader,** releases are put off until the takers have been answered, so that the pool is surely empty now and then. But a release ended that round after three quarters of its time to start, which is 150 ms. A round takes about six commits. With commits of 20 ms it just fitted, until any hiccup made a queue. Then nobody was told "too few" for 2.7 s, while one or two takers won in each round.

| Option | Outcome |
|---|---|
| Give a request that waits five times as long to start, and a round 900 ms | The longest wait after the loss fell from 2.6 s to 0.69. But such a request would sit out a failover for a second. And a release whose own marks are in a taker's way would stop a near pool for 900 ms. Tried, and not committed. |
| End the round when no taker has left for a while | Takers who lose by a seat leave all the time, so it would not end that deadlock. Not built. |
| Refuse in hindsight, once an instant is known at which the pool was empty | It needs no rounds, but changes the argument for atomicity. Not built. |
| **The release comes again for the same round, which may last for 16 commits** | Chosen. In the simulator, with commits of 60 ms, orders ran out of time before, and now wait for at most 0.71 s. On real processes a pool of connections waits for at most 0.83 s. |

An independent test then found that a request which exchanges a claim waited in the line as a taker, and was put off as a release at its turn. Everybody's p90 went from 4 ms to 117 or more. A taker is no longer put off.

**At a gateway, a pipelined connection is still slow** once commits take 60 ms: the longest wait was 4.9 to 7.6 s at 600 orders a second. Its orders must get the results of the order sent, so a wave's winners commit one after another, its losers wait for them, and all later replies wait for those. Letting every release go in a burst changed nothing (6.4 s). In the simulator the p99 is 1.8 s on one connection, and 2.7 s on three or twelve, which a known issue's test shows.

## Hot rows in the leaders' zone

With `--leaders-in`, a cell has one or two nodes that may lead. Eight hot rows stayed on those.

| Option | Outcome |
|---|---|
| Let a hot ensemble leave the zone | Every read of the hottest rows would cross zones, against the operator's word. Not built. |
| Found such a fleet without cells | A third of the ensembles would still have one member in the zone, and every node would have 14 neighbours in place of 4. Not built. |
| The root picks a cool node | It knows nobody's heat, [for good reasons](steward.md). |
| **The hot leader listens to others of its zone, and the root gives one of them its seat** | Chosen. The rows were spread after 4.0 to 6.1 s, in three runs. |

The two nodes share a zone, so the list keeps to the rules for zones. A copy costs more than a handover, so it takes ten times the heat, and the taker counts as an eighth hotter. It waits for any other change of members, and needs room.

Two things were wrong at first. The giver went by its steady heat to decide on a copy. Its first decision has a partial second in that, so it gave half to its partner, and then neither was hot enough. And a leader that a move would retire handed over at once, to another zone. The rows then took 4.4 to 10.6 s to be back in their own.

The price is that such moves wear the cells down, and that peers are uneven until the next rebalance.

## Busy is not sick

On 200 machines the hottest pool's leader was late, was set aside, and handed the pool to a peer that fared no better, until four of five were aside ([an earlier measurement](where-the-time-goes.md)). The allowance for load counted a write as one read, and went by the last round, in which an overloaded node gets little done. It now goes by heat, and by the highest in the window. At 12,000 writes and as many reads a second that is 56 ms, where it was 11. This has run only in the simulator.

A node that woke under the full load was set aside within 3 s in most runs, because its repairs make it late. It then led nothing for ten more, and in one run a kill meanwhile left three nodes with the work of five, and seats out for 4.7 s. Its neighbours give it no leadership during those repairs anyway, so they no longer hold that lag against it.

## Why a request costs so much on 15 nodes

At 400 orders a second, the servers' cores were busy for 4,000 to 6,000 µs a request, and at 4,000 offered for 1,660. A profile at the lower rate has nothing that belongs to a larger fleet:

| Share of the servers' samples | % |
|---|--:|
| System calls | 51 |
| Go's scheduler and its monitor, with their own system calls | 30 |
| Syncing and what follows it, likewise | 25 |
| Heartbeats | 3 |

An order is about 16 writes on five peers each. Five nodes share each sync and each packet among many of those. Fifteen nodes at the same rate have a third as many in each, so nearly every write has its own sync, packet and wake-up. The cost falls by itself as the load rises. The benchmark's relay runs on the load's cores, and is no part of it.

## What still limits the p99

[The results](../docs/performance.md#the-bad-day) are from 16 quiet cores. The peak when near rose from 1,428 to 5,376 orders won a second, mostly by changes to the gateway and to overload that other entries describe.

At 1,500 orders a second those cores were three quarters busy, for the reason above, although they carry five times as many. A near order's median is then 24 to 37 ms, of which distance explains 4. We take the rest to be waits for a processor and for the one disk that all 15 share, but did not separate those. On a pipelined connection each reply also waits for those before it, which about doubles the p99. When far, two commits take 40 of the 75 ms. At 400 to 600 orders a second, the Go client's p99 before the sell-out was 63 to 78 ms, and that of pipelined rueidis 75 to 127. After the sell-out a round of the pool takes six commits, so no client meets the aim.

## A failover's milliseconds

We counted each kind of message in every millisecond, on five nodes with 4,096 ensembles, under 25,000 writes and 625,000 reads a second on seven cores. Each row is seven freezes.

| Median, ms | From the term's end to the last election | From then to the end of the longest wait | Together | Longest wait, least to most |
|---|--:|--:|--:|--:|
| Before | 65 | 47 | 109 | 256 to 362 |
| The client moves its backlog sooner; two runs | 86, 79 | 18, 12 | 100, 98 | 252 to 331, and 269 to 422 |
| And the poll and the prepares go early | 46 | 20 | 66 | 242 to 343 |

The worst of each of the last three runs came 160 ms after the previous victim had woken. That node still gave the longest term, and was behind.

At the full load on 16 cores we have one usable pair of runs, since the host was overloaded during the other two. It is from before a node's repairs were excused. A first freeze cost 277 ms before and 253 after. Two later ones, in runs in which a woken node had been set aside, cost 902 and 692 ms before, and 364 and 409 after. So the aim of 300 ms is met for one fault on a sound cluster, and is not shown for one that follows another. On the overloaded host, two runs of three before the change and one after it collapsed at a freeze, and did not recover.

**The client** had 30,000 to 40,000 calls waiting for the frozen node. Each took a lock and a map twice, to note an outage and to end it, and none left until all had been looked at. Its share of the processors now goes to the backlog earlier, which is why the elections got longer. Sending the backlog past the connections' windows gained nothing.

**The poll** was two fifths of the elections' time. It changes nothing, and nor does a Prepare that a peer only keeps, so both now go in the last interval of the term. A kept Prepare is a message that the network has delayed, so the argument for safety stands as it was. We rejected skipping the poll, since a node that has merely lost touch would then unseat leaders, and [a shorter term](failover.md).

A test found that a leader which stalled for 170 ms now lost its place. It woke without a lease, read the Prepare, and promised, although its followers were still bound. It is no longer sent one.

The simulator used to check that nobody says yes to a poll while a lease counts on it. That is now allowed in the last interval, so it checks the promises themselves too.
