# A faster failover: terms that follow the heartbeats

Many of these rules have since been [replaced](few-rules.md).

**Problem.** A frozen or killed leader's seats were out for 413 ms at worst (an earlier measurement), and the goal became 250. Nearly all of that
was the lease. A shorter one had taken hiccups for deaths ([lease-length.md](lease-length.md)), and would shorten every timeout that scales with it.

Unless noted, figures are from an otherwise idle 32-core virtual machine, whose host has other tenants, with 40 nodes. Old and new code ran in turn.

## Options

| Option | Outcome |
|---|---|
| Prepare the election while the lease runs out | *Reasoned only.* A promise already stops the old leader's writes, so promising early is a shorter lease by another name. Only the poll can overlap for free, and it takes about 4 ms. |
| Take closed connections for a death | *Reasoned only.* A middlebox can forge a reset while the leader goes on serving reads, so it is unsafe. It would do nothing for a freeze either. |
| Let a leader without a lease confirm reads by a round | *Reasoned only.* It does not shorten the successor's wait, which is for the longest lease that the old leader may have. |
| **Keep the period for timeouts, and let each supporter choose a shorter term** | Chosen. The echo carries the term, so safety does not depend on the choice. |

No design can both replace a frozen leader within 250 ms and sit out a pause of 250 ms, since the two look alike until the pause ends. So the
first such pauses do cause elections. The rest of the design makes those cheap, and makes them stop.

- **Hiccups lengthen terms,** to the whole period at most, which is the old behaviour. A machine that limps lengthens only its own.
- **A node that hears nobody accuses nobody.** Its own pause, or a burst of loss on its way in, ends no support.
- **A replaced leader asks its successor what became of its writes,** and so need not answer `TIMEOUT`.
- **A busy node sends heartbeats twice as often.** That takes 22 ms off the term for the same tolerance of 131 ms. An idle node sends what it did.
- **A confirmation no longer waits for a sync,** and a peer that turned a poll down speaks again as soon as it is free.

## What we measured

`tutti scenario freeze --quiet 1s --pause 1s --watch 1s --trials 6`, from the freeze until the Go client has written every ensemble:

| Code | Writes/s | Median of each run, ms | Worst |
|---|---|---|---|
| af427d5 | 20,000 | 407, 457, 421 | 489 |
| Terms of 175 ms; `StartWithin` of 220 ms (about 529a07e) | 20,000 | 260, 258, 279 | 295 |
| Brisk heartbeats; `StartWithin` of 200 ms (about 31bd554) | 20,000 | 283, 237, 296, 248, 253, 245 | 388 |
| The same at peak, with seven trials (about 46cf3fc) | about 14,500 | 427, 230, 243, 232, 237, 226 | 463 |
| As kept, with seven trials | 14,000 | 276, 238, 226 | 418, 255, 241 |
| The same with `--kill`, and four trials | 14,000 | 250, 190, 192 | 318, 204, 199 |

20,000 writes/s was well above this machine's peak, which we had not checked. A traced build showed where the time goes at peak: the term ends 153 ms after
the last heartbeat, and then the poll takes about 4 ms, the promises 7, the confirmations 4 and the seal 9. The last of 100 elections ends at 180 to 200 ms.

**Wrong guesses.**

- *The lease is all that matters.* The Go client may not give up a write before its `StartWithin` has passed, which was 250 ms. It is now 200, and is what the median waits for.
- *Only the leader's lateness lengthens its term.* A follower's own stall of 60 to 80 ms looked like a hiccup of all its neighbours, and held its elections up
  until 190 to 240 ms. A node now doubts its own ears after 55 ms of silence, not 88.
- *The latest round trip is enough.* On a link whose delay varies from 25 to 100 ms the lease lapsed in the simulator. The worst of two periods counts now.
- *The pauses caused no elections,* said the first run. The CPU noise before them had lengthened every term. Each noise now has a cluster of its own.

**The run with a median of 427 ms** is the design at work: the host stalled several nodes for 100 to 130 ms, and terms went to their longest.
Twice in twelve runs of 20 s at 20,000 writes/s, a healthy node lost all its leaderships; we did not trace those, but the host was seen to stall one node for 166 ms.
So a hiccup that the shortest term would have taken for a death is now remembered for six minutes, not 22 s.

## The noises

`tutti scenario lease --quiet 3s --leases 350ms --writes 14000`, three runs each. The measurement was copied into af427d5.

| Noise | Longest hold at af427d5, ms | At about 1680c63 | Elections now (before: none) | Failed or unknown now (before: none) |
|---|---|---|---|---|
| None | 101, 36, 26 | 45, 26, 27 | 0, 0, 0 | 0, 0, 0 |
| CPU | 664, 806, 357 | **1,079, 884, 1,035** | 6, 0, 14 | 0, 0, 4 |
| Disk | 48, 33, 35 | 42, 47, 46 | 0, 0, 0 | 0, 0, 0 |
| Network | 239, 232, 237 | 246, 260, 238 | 0, 0, 0 | 0, 0, 0 |
| Pauses | 301, 286, 280 | 329, 260, 320 | 367, 529, 408 | **42, 45, 49** |

The first few pauses each cost a node its leaderships. Writes that the Go client had sent in the first 50 ms of such a pause are given up as unknown
when the successor is found, before the old leader wakes to refuse them. That is the price of giving up on a frozen leader in under 250 ms.

**The CPU noise** leaves a backlog, and the longest wait is mostly that. To see which change made it worse, a trial build turned them off, three runs each:

| | Longest hold, ms | Elections |
|---|---|---|
| As kept | 1,536, 708, 814 | 138, 0, 0 |
| `StartWithin` of 250 ms | 1,423, 528, 744 | 32, 0, 0 |
| No brisk heartbeats | 1,129, 859, 1,021 | 95, 0, 0 |
| Neither, and every term a whole period, as before | 1,182, 721, 453 | 0, 0, 0 |

The runs differ more than the variants do, so no cause was found. But the new code is probably somewhat worse here, and is not shown to be as good.

**Still missed.** In the first of the last three runs of the freeze, the host took about 90 CPU-seconds from the machine. A healthy node lost 51 leaderships, and later failovers took
400 ms. So "no election on a healthy fleet" does not hold where a node can stall for 131 ms without warning; there, `--lease 700ms` restores the old tolerance.
We made no run of 30 minutes. An idle node of 40 takes 0.034 cores (`tutti scenario idle --nodes 40 --lease 350ms`, on a shared machine).

## Rolling restarts and rebalances

Slow handbacks had been reverted because of the weakness described below ([rebalance.md](rebalance.md)), so we tried them again. We also paced the seals that a returning node is
due in every ensemble, to 1,000 a second from each leader's node, unless a quorum needs it. `tutti scenario restart --quiet 2s --writes 36000`, where the quiet longest wait was 11 to 31 ms:

| | Longest wait, ms | Hold p99.9, ms | All five restarts, s |
|---|---|---|---|
| Neither | 121, 120, 122 | 50, 40, 41 | 10 |
| Handbacks ten times slower | 111, 95, 69 | 55, 40, 27 | 14 |
| **And paced seals (kept)** | 102, 72, 70 | 40, 28, 26 | 14 |
| Seals at 400 a second, and a leaving node's handovers three times slower | 69, 89, 99 | 30, 21, 35 | 18 |

No run had an election or a failed request. The goal of 1.5 times the quiet longest is missed, at 4 to 5 times, and slowing things further does not help, so some other cause remains.

We tried nothing new for the rebalance. `tutti scenario rebalance --nodes 100 --add 20 --quiet 4s` gave 5.0, 2.7 and 2.1 times the quiet p99, against a goal of 1.5. It also gave
9, 0 and 40 elections, and five failed requests in the last run; earlier runs with long terms had one election or none. 120 nodes saturate that machine, and short terms suit that badly.

## A handover while another member exits

A candidate that had begun to confirm could add no promise (F1), so the exit of a promiser cost 450 ms (an earlier measurement), and later a quarter of a lease and a
new epoch. But F1 asks only that a confirmation be requested after the promises that it counts. So rounds of confirming are numbered, and the first retry,
after 22 ms, begins a round that covers the promises that came late. Beginning one for each late promise would double the messages of every election (reasoned only).
In the simulator the heir now serves within 30 ms of the exit (`TestAHandoverGoesOnWhenAPromiserExits`).

## A failure that we could not explain at first

With these changes, `chaos.TestSlice` failed once in `lasting` and in `lags`: ensembles took no write for 4 to 6 s, though no answer was wrong. Four packages' tests were sharing
four cores of a busy machine. Run again to look for the cause, both passed, with short terms and with every term a whole period. Failures like it were later [traced](bugs.md) to clients that were short of CPU.
