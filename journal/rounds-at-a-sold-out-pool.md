# Rounds at a sold-out pool

## The problem

With 7,000 orders a second offered to five nodes on 16 cores, the p99 was 17 ms until the hottest show sold out, and 4 s afterwards. The nodes were busy for only 55% of the time.
We had blamed the seat map, since one run without it had won 4,497 a second with a p99 of 21 ms, and one with it 3,495 with 2 s. That was a wrong guess: the map only made the collapse more likely.

A trace of every step at the pool showed the cause. [Units come back in bursts](waiting-at-the-leader.md), and the losers are refused once a burst has been taken. We call that a *round*.
A release waited for at most 30 ms, and a sweep for 40. Once a round took longer, the next burst came before the pool was empty, and **nobody was refused for 4 s.**
Meanwhile 1,200 takers each asked again every 30 ms, and renewed their places in five slots. That made 200,000 steps a second, so rounds took longer still.

## What was tried

On six busy cores we sold 2,400 orders a second with the Go client, and stopped the shop for a second after the sell-out. With no sell-out, that costs a longest wait of 2.0 s.
Each line has the changes above it. The figures are of single runs.

| Change | Longest wait, s |
|---|--:|
| None | 5.0 |
| Releases wait until no taker does or the horizon has moved, and sweeps unless a watched key is due | 13.6 in a run with no stop at all |
| A connection may have 2,048 requests waiting, and not 256 | 3.2, 3.6 |
| Each wait is as long as all before it, up to 240 ms | 13.8, 6.3, 6.0 |
| Waiting steps are kept in the order of their turns, and a pool's line has 512 places | **1.8, 1.6** |

So neither the right rule nor fewer requests sufficed. The leader also went through all its waiting steps at each write, and with 2,700 of them it did little else. The last two changes were not timed apart.

The simulator has no processors, and so shows the first change by itself. In `TestOrdersAtASoldOutShowAreAnsweredWithinAFewCommits`, a hold ends and another is released every 4 ms.

| Syncs of up to | Before: p50; p99, ms | Now |
|---|--:|--:|
| 4 ms | 26; 66 | 34; 62 |
| 12 ms | 89; 176 | 98; 148 |
| 24 ms | 456; 1,094 | 222; 421 |

If releases do not go when the horizon moves, the first line is 21; 164. Takers then never all leave, and a release goes only when its time is up, in the middle of a round.

## Only reasoned about

| Option | Why not |
|---|---|
| A gap that doubles whenever it runs out | It finds the length of a round by spoiling several. The takers' progress says the same for nothing. |
| A release marks its claim early, and only its vote waits | It would shorten a round from four commits to three. But the leader must remember which marks cannot be decided yet. |
| The pool's ensemble decides the order, in the write that takes | A pool would never be undecided, and its leader would have half the writes. But an order with two pools still needs all this, and tickets, cancels and verdicts assume that the request's key is the home. |

## What is left

A loser waits for the rest of one round and all of the next, which is about eight commits. That follows from the promise that a hold is gone for any command that starts after its time.

A release whose own marks are in a winner's way in another slot waits until the round's limit, which is 150 to 700 ms by the time that commits take, and the pool's takers with it.
Where the pool or its claims are watched, sweeps still come every 40 ms, so slow rounds are spoiled by them.
