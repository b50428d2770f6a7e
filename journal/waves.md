# A sold-out pool on one connection

## The problem

With rueidis at its defaults and 2,400 orders a second, the p99 was 53 ms, where 512 connections had 20. At 6,000, or between distant zones, it rose to seconds once the hottest show had sold out, while the nodes had time to spare.
Replies leave in order, so every show waited with that one.

A busy machine hid every difference. So `sim.TestAShopOnOneConnection` plays the shop's sale through a real sequence, real coordinators and a simulated cluster, whose commits take 2.5 ms and whose processors are never busy.

    go test ./lab/sim -run TestAShopOnOneConnection -v -shop-rate 12000 -stream 2

Before the sell-out its p99 is 8 to 11 ms at any rate, which is the two commits of a winner and one of a loser behind it. After the sell-out it was 200 ms at 4,000 a second, and 800 at 12,000.

## What a trace showed

| Cause | Change |
|---|---|
| Any delete may end a claim, and any checked key may be that claim's pool. So the release of a seat waited for the checks of its row. With 50 orders in line, most releases share a row with one, and all later takes wait for that release. | A vote says whether it ends a claim. Only then does the release begin again, behind those checks. |
| Four more takes started than there were units. They took places at the leader, gave way and started again, several times in each commit. | Only as many start as there are units, and one that finds too few for the others always gives way. |
| A winner's units counted twice: as taken at the pool, and as needed at the gateway. Half of the winners gave way with their marks made. | A winner waits for the earlier ones, if all of those are marking. It stops as soon as one is held up, since that may need its units. |
| Losers started at the first winner's commit, and found the others undecided. | They start when no earlier take is marking. |
| A burst reached only the first 190 orders. | It reaches 512, as many as may wait at a leader. |
| The losers of one seat went one commit after another. | An order starts once the earlier one is sure to be refused. If that refusal is turned down, it may only be repeated for the same clause. |
| Holds end all the time. Losers that wait at the gateway have no place at the leader, so each batch of them found one new unit, gave way to the first, and came again. | A take judges its pool by the time at which its request reached the gateway. |
| A loser that must check again, since an earlier take has found units, learnt that only when its turn to be refused came. With another gateway's releases they went one by one. | They are woken at once. |

These are the p99 after the sell-out, in ms, of one run each. Each of the first rows leaves one change out of the five that were made together. Those marked * were run while refusals could pass earlier takes, which is described below.

| | 4,000 a second | 12,000 |
|---|--:|--:|
| Before | 206 | 802 |
| The first five changes | 41 | 194 |
| The same * | 47 | 87 |
| Without the vote on claims * | 124 | 651 |
| Without the wait for marks * | 62 | 163 |
| Without the losers' wait * | 41 | 161 |
| Without that, and with the short burst * | 41 | 205 |
| With only the vote on claims * | 111 | 363 |

The last three changes were run on three streams of random numbers.

| Median (range) | 6,000 a second | 12,000 | Before the sell-out, at 12,000 |
|---|--:|--:|--:|
| The first five | 91 (63–147) | 218 (202–301) | 12.3 (9.5–12.6) |
| Orders start behind a sure refusal | 90 (79–119) | 182 (173–207) | 10.6 (10.6–10.9) |
| A take goes by its request's time | 47 (43–52) | 138 (113–153) | 10.6 (10.6–10.9) |
| Losers check again together | | 113 (112–136) | |

On three connections, the last took the p99 at 12,000 from 158 ms (142–176) to 94 (77–96).
A burst now also counts the takes that are settled but unanswered towards its 16, as the promise does. At 4,000 a second that gave 42 ms (37–43) for 48 (46–50).

## What lost

| Option | Result |
|---|---|
| In a crowd, every release goes at once, as it does from a pool of connections | We expected most from this. With all else equal it gave 49 and 281 ms against 47 and 87, since the pool is then seldom surely empty. It is "admission: let a crowd's releases go at once, and its refusals pass earlier takes". |
| In a crowd, a refusal need not wait for earlier takes | It is in the same commit. It gains nothing at 4,000 or on three connections, and a third to a half at 12,000 on one. But an earlier take could then win after a later one was refused, so we kept the promise. |
| A burst does not wait for takes that are behind a conflict | 44 and 91 ms, against 47 and 87. |
| Likely losers take a place at the leader with their first check | 199 and 284 ms at 6,000 and 12,000, against 90 and 182. A place counts as a taker's only once its take has had to wait, so all still found the one new unit. |

Our first runs showed 20 ms before the sell-out, and no gain from anything. The test's gateway was late for one verdict in twenty, by up to seven commits, which is right for finding bugs and wrong for timing.

## Holds that end during a wave

A trace with 24 orders in each commit showed a further cause. Once holds began to end, the takes of a wave won one by one, a commit apart, and each had all the losers check again.
The leader put its sweeps off only while a taker had a place there. But a wave's losers wait at their gateway, so between two of their checks it swept, and one more unit came back.
**A pool now counts as sold out for a second after any take has found too few.**

These are the p99 after the sell-out in ms, on three to five streams of random numbers. The first column is `TestHoldsThatEndComeBackTogetherForOneConnection`, which `-stream` varies.

| Median (range) | One connection, 1,200 a second, commits of 20 ms | 16 connections | Three, 600 a second, commits of 60 ms |
|---|--:|--:|--:|
| Before | 737 (635–783) | 739 (596–749) | 2,232 (2,115–3,433) |
| **Sweeps wait while the pool is sold out** | 398 (342–474) | 769 (602–780) | 2,085 (1,685–3,041) |
| Also, the gateway adds its own marked units back to what a check has found | 599 (359–674) | 698 (633–876) | 2,130 (1,981–2,769) |
| Also, a take may be 10 s old and not 1 | the same | the same | the same |

Real processes gained far more, since a seat map makes every sweep prompt. With rueidis at its defaults and 4,800 orders a second for 8 s, three runs in turn on a quiet machine had
a p99 of **438, 1,087 and 723 ms before, and 106, 85 and 100 after.** They won 2,809 to 2,973 orders a second before, and 3,071 to 3,080 after.

Two more things ended claims, or failed to. A page that polls `POOL.GET APPROX` ended them one by one again, and took the first column to 649 ms. So that read now goes by the horizon while a pool is sold out, which gives 373 to 422.
And an independent test found that a watched pool in the same ensemble showed an ended claim for up to 1.4 s, since the leader looked only for keys that had yet to end. It now sweeps for those too, and the longest delay is 41 ms.
A subscriber of the sold-out pool itself still has it swept every 40 ms, so polling is the better way to show what is left of a busy pool.

We expected more from the second idea, since counting marked units twice lets only half of the remaining takes start in each commit. It did shorten the moment of the sell-out, from 171 ms to 66 at worst.
But the estimate then errs upwards, and a take too many costs three commits where one too few costs one. Neither of the last two was kept.

Several connections gain nothing. Each believes that all the units are its own, and they give way to each other for up to a dozen rounds. Only the pool's leader could put them in one order,
and that is the design in which [the pool's ensemble decides](rounds-at-a-sold-out-pool.md#only-reasoned-about).

## What limits it

A loser that comes just behind a release waits for that release's two commits, for the two of the take that it serves, and for its own. The release first waits for the wave before it. That is nine or ten commits where a winner needs two,
so **the aim of twice the p99 before the sell-out cannot be met in the order sent.** A wave also grows with its orders, since those that want one seat or share a fan go one after another.

| Connections, before the last change | 1 | 3 | 16 | 512 |
|---|--:|--:|--:|--:|
| The p99 after the sell-out at 6,000 a second, ms | 47 | 82 | 57 | 21 |
| At 12,000 | 138 | 142 | 119 | 27 |

On 3 and 16 connections, up to 19 of about 12,000 requests got `NOTAPPLIED`, since another connection took the units that had been left for them.
Real processes agree. On the far bad day, 600 orders a second go through three gateways, and a commit takes 60 ms once a zone is lost. The longest wait was then 2.5, 5.6 and 6.0 s in three runs on a busy machine, where a pool of connections has under a second.
