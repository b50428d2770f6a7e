# One order of waiting

**Problem.** Who got a marked key next was decided by turns of 300 ms, two kinds of lull and their rests, stillness, head starts, and a limit of 150 ms on waiting with marks. Each had been added for one starvation, and they starved each other:
[R22](r22-stalls-on-slow-disks.md), [R25](r25-guard-on-a-busy-pool.md), [R26](r26-readers-of-a-busy-pool.md), [R42](r42-read-of-many-busy-slots.md) and [L31](l31-reads-among-baskets.md).

## The options

| Option | Verdict |
|---|---|
| Longer limits, which grow with the time of a write | Tried earlier. It is no argument for progress, and does nothing for pools. |
| Take slots in ascending order, and keep the marks alive | It cannot livelock. But a request waits for busy slots one by one: 30 of them, at three syncs of 15 ms each, are past a gateway's patience. It remains only for leaders of 0.3.0. |
| A queue, ranked by the time of day | A client's clock may be wrong, and a node may not know the time. |
| A queue in which requests wait at the node | Replies leave a shared connection in order, so a waiting step holds up the one that would free it. |
| **A queue, ranked as in a bakery, in which requests ask again** | Chosen, and the only one that was built. |

## The rules

A request that waits has a *place* at each key that it needs, which says what others must not do there: mark it for a write, guard it, take from it, or change it at all. Only those behind it give way. A plain command is over in an instant, so it gives way to nothing but a read across slots.

- **The rank** is one more than the last at any of its keys. A coordinator takes the highest that its slots report, and uses that in all of them, with its random id to break ties. So there is one order, and no clock.
- **It waits without marks.** It asks by checks, which write nothing and wait for no commit, and prepares when every slot has said that it would succeed. Only one that is ahead can spoil that, and there are only so many.
- **A read across slots** takes places instead of guards, so it writes nothing. An absent key's stamp used to change with deletes of other keys. With a place it changes only with its own.
- **A plain command** on a shared connection comes again as `TUTTI.AGAIN number command`. A client sends that only on a socket whose refusal has shown that the node knows it. Without it, all of a connection's commands for one key share a place.

Time is now used only to tell who has gone.

- Places and marks lapse 350 ms after their request was last heard from, counted from the commit of the writes that could have delayed its answer. A coordinator renews them every 100 ms, but only while it gets on, and all its slots and its home answer. Otherwise one dead ensemble would hold keys in sound ones.
- For the same reason, a request that needs an overdue mark gone has no place anywhere.
- A user who may only read could claim to be first for ever. Its places rest for about 0.75 s once they have held writers up for 0.2 s beyond six syncs. That is the one case in which a sound read can lose its turn.

## What it gave

These are 3 s in the simulator, with syncs of 15 ms, and one run of each.

| The victim, and its crowd | Before: done, failed, longest | The crowd's requests | After | The crowd's requests |
|---|---|--:|---|--:|
| A guard on a pool, among 24 takers | 8, 3, 1.4 s | 2,078 | 61, 0, 0.16 s | 1,502 |
| Eight `POOL.GET`s, among 24 takers | 336, 2, 1.4 s | 1,980 | 5,189, 0, 0.07 s | 1,413 |
| An `MGET` of 30 busy slots | 7, 1, 1.4 s | 2,257 | 82, 0, 0.08 s | 1,763 |
| An `MSET` of the same | 15, 0, 0.26 s | 1,451 | 47, 0, 0.08 s | 1,407 |
| 32 writers of three random keys in 40 | longest 1.19 s | 358 | longest 0.41 s | 369 |

The crowd pays for the turns that its victims now get. With syncs of 1 ms, two guards that never let up leave a pool a third of its takes. On real processes that shared four cores, one hot key served 540 to 590 requests in 4 s where it had served 620, and the random keys 1,600 where they had served 1,800.

## Wrong guesses

- **The pause between two tries was still a third of the wait so far.** The random keys fell from 3,253 requests to 774 with syncs of 1 ms. A key is idle until the next one asks, which lengthens the others' waits, and so their pauses. It now goes by the number ahead, the leader's syncs and the round trip, and gave 3,284.
- **Any live coordinator renewed its marks.** A seed then kept marks for 1.4 s. A renewal now needs an answer since the last, or a prepare that has begun.
- **With leaders of 0.3.0, a request let all its marks go too.** Without a queue that is a race, and one hot key fell from 532 requests to 206. With both releases among the leaders, 54 of 116 failed. Keeping the lower slots gave 914, and no failure in 311.

An independent test then found [S63](s63-reads-of-guarded-absent-keys.md) and [S64](s64-old-gateways-in-the-queue.md).

## Checks

The simulator demands that marks go within about a second. Five of 100,000 fresh seeds broke that. In those that were traced, clients' links were slow or losing steps, and the coordinator was alive. In seed 199815914 it renewed its marks and committed. In 199797955, 199809508 and 300031542 it sent one renewal again for up to a second, since no answer came. The promise is for a coordinator that fails. So once a request has met such a link, the second starts again whenever its renewal reaches a node, until a second after its deadline. For any other request the check is as it was.

Three more seeds (281195862, 281215833 and 281239793) found a bug. A part that has never been prepared has the number of a reservation. If its slot was in the home's ensemble, a renewal found that mark, and took it for a prepare that had begun. So a request whose next step was held up kept its own key marked. `TestARequestThatGetsNowhereDoesNotKeepItsReservation` shows it.

Seed 281261653 still fails the check. With a lease of 1 s, a coordinator freezes for 0.94 s, wakes, and renews its marks once. The check counts from the first mark.

Every seed with a market ends in a *crush* (`lab/sim/crush.go`). Rivals never let up, and one more request must be answered before each has got through twelve times. That bound has no time in it. The planted bugs are in `lab/mutants/bugs_queue.go`.
