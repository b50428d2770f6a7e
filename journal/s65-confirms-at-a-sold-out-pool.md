# Confirms waited behind the crowd at a sold-out pool

An independent test of [the queue](one-order-of-waiting.md) found it. While 300 takers waited for holds that ended at 100 a second, a fifth of the confirms ran out of time.

A take that found the last units undecided shunned every mark in its pool, and a confirm is one. It now shuns only takes that would leave too little for it, so confirms pass, and so do as many takes as there is room for. Such takers also give way to a `POOL.GET` that came later, or that would wait with them, and the confirms behind it. `TestConfirmsAndReadsOfASoldOutPoolDoNotWaitBehindItsTakers` shows it.

The first in so long a queue is always nearly out of time. It then left its marks for the cluster to settle, and a read of the pool waited for that. So a request now stops waiting while an eighth of its time is left.

**Still open, as in 0.3.0.** Nobody is refused because of a take that may be undone. If units come back more often than a take can be decided, the pool is never surely empty, so the takers that get none run out of time instead of being told "too few". `TestKnownS65TakesOfAPoolThatIsNeverSurelyEmptyRunOutOfTime` shows that.

## An attempt at the takes

A second test found such timeouts about three times as common as in 0.3.0. In its load, 40 fans take one to four units from a pool of 20, confirm or abandon them, and release them, while one client polls `POOL.GET`. Syncs take 40 ms.

The guess was that [a refusal](w48-late-refusal.md) now needs the pool to be surely empty twice, a commit apart. So a taker reserved its request's key before it waited, which makes one such moment enough. If its turn came instead, it prepared under that reservation.

| Takes that ran out of time | Simulator | Real nodes, two runs |
|---|--:|--:|
| 0.3.0 | | 7%, 7% |
| The queue as it is | 30% | 47%, 38% |
| Reserving first | 19% | 17%, 31% |
| That, and the first in the queue ask every few milliseconds | 16% | |
| That, and everybody asks every 8 ms | 12% | |
| Reserving first, and small takes pass larger ones that cannot be served | 17% | |
| Reserving first, and takers do not give way to `POOL.GET` | 20% | |

Without the polling client, 0.3.0 had 22% and 25%, the queue 36% and 39%, and reserving first 24% and 28%. With equal amounts as well, they had about 28%, 23% and 17%. So much of the difference is the price of turns, which keep large takes, scripts and exact reads from starving.

It is in a4978434 and 7795ed6d, and was not kept. It closes only about half of the gap, and each waiting taker would keep a mark at its home for over a second, for which `DBSIZE` waits there.

No rule of waiting can remove the rest. A unit is free from its return until its take's decision. If units return more often than that, there is no instant at which "too few" is true. Counting a take from its prepare would give such instants, but a backup could then contradict the refusal. A whole fix must decide the request in the pool's own slot. A caller gets that today by giving the request's key the pool's tag, if it has no keys elsewhere.

## The second attempt

The guess was right, but the first attempt had a hole. It reserved only for a request that had no rank yet. After a take has succeeded, the next skips its check, and the busy prepare gives it a rank at once. So those takers never reserved first.

These runs had the same kind of load on five real nodes, for 15 s each. Four to seven clusters shared three cores, so the figures are rough.

| Takes that ran out of time | With the polling client | Without |
|---|--:|--:|
| 0.3.0, six runs | 5% to 10% | 12% to 23% |
| Before | 37%, 45% | 40%, 42% |
| Takers race, with no turns among them | 35%, 43%, 52% | 40%, 44%, 45% |
| No reservations, which brings W48 back | 12%, 15% | 9%, 10% |
| The first attempt | 30%, 39% | 35%, 38% |
| That, with a rank or without | 10%, 10%, 13%, 29% | 9%, 11%, 16%, 18% |
| **Its last form**, with seven clusters at once | 14%, 17%, 30% | 17%, 19%, 32% |

So blaming the turns was a wrong guess. With syncs of 5 ms, hardly any take ran out of time, before or after. Two more things were needed.

- `DBSIZE` must not wait for reservations. One goes with the write that decides its request, so it hides nothing that has been answered.
- A taker now waits with a mark, which could deadlock with a read of its request's key and its claim. So whoever needs a reservation gone has no place in any queue.

The cost is one more write for a take that must wait and then wins, and its request's key cannot be read meanwhile.

**It is not in the product.** The code and its tests are in a3230f5c and f3c9c0b1. They pass the simulator, but change how baskets wait, and have had no independent test on real processes. Earlier changes there caused new bugs, and this one gives no wrong answer. Whoever takes S65 up should begin with that test.

Even with it, the pool that is never surely empty remains, and timeouts are still about twice as common as in 0.3.0 if somebody polls. At a gateway, `POOL.GET` still waits for such takes (R67): 11 of 37 failed, against 14 of 23 before.
