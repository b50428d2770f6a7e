# A faster failover: terms that follow the heartbeats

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
FINAL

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
CPUNOISE

## A handover while another member exits

A candidate that had begun to confirm could add no promise (F1), so the exit of a promiser cost 450 ms (an earlier measurement), and later a quarter of a lease and a
new epoch. But F1 asks only that a confirmation be requested after the promises that it counts. So rounds of confirming are numbered, and the first retry,
after 22 ms, begins a round that covers the promises that came late. Beginning one for each late promise would double the messages of every election (reasoned only).
In the simulator the heir now serves within 30 ms of the exit (`TestAHandoverGoesOnWhenAPromiserExits`).
