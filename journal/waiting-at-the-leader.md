# Waiting at the leader, and losers at a sold-out pool

## The problem

A coordinator that met a mark asked again after a pause of 0.4 to 45 ms, with a new ticket each time. Keys stood idle in the pauses. And a refusal counts only under a
ticket, so a taker had to find its pool surely empty twice in a row. In [the shop's sale](whole-orders.md) at 2,400 orders a second, the p99 of the show that sold out was 179 ms (an earlier measurement).
With units coming back every 5 ms, takers ran out of time ([S65](s65-confirms-at-a-sold-out-pool.md)).

## Waiting

[Frames](frames.md) let a request wait at its leader without holding up another.

| Option | Verdict |
|---|---|
| The prepare waits | It has marks elsewhere, so two orders can deadlock. |
| The check waits for as long as it takes | Its ticket locks the request's key meanwhile, against a read that may be ahead of it in the queue, and holds back subscribers of that key. The coordinator would also need a sign that the leader lives. |
| **The check waits for at most 30 ms, under the ticket that it has** | Chosen. A longer wait takes a new ticket in between, which is the round that there was before, so renewals and the way out of a deadlock are unchanged. |

A waiter has a place from its first wait, though only where it waits. Without one, a unit that came back would wake the whole crowd, and each would mark its seats for nothing.
Every change of a pool concerns all its waiters. So once one has run and must still wait, those of a later rank that wait for the same thing are not run.

The first version ticked a leader every 5 ms while anybody waited, as for plain commands. That took `TestOverlappingBasketsDoNotLivelockOnSlowDisksAndLinks` over the simulator's limit of events. A step now needs a tick only when its time is up.

## No rule of waiting gives "too few"

A unit is free from the instant at which its return can be seen until its next taker has all its keys. If returns come more often than that, no order of events has an instant at which the pool is empty. We looked for a way round that on paper, and found none.

| Option | Why not |
|---|---|
| Refuse in hindsight, once the takes that were under way have committed | A release is answered, somebody then reads the winner's seat as free, and the winner marks it. The refusal must follow the winner and precede the release, which is a cycle. |
| Have winners read a position at the pool | It shortens the time for which a unit is free from two commits to one, and no more. |
| Takers stand by with their seats marked, and get a unit in the write that returns it | Losers would hold seats, and a release is under way for two commits all the same. |
| Round the timers of claims up | Holds would end late, and not with their seats. |
| Releases queue behind takers | Each release is then behind only some of them. It goes when those have won, and so keeps the pool undecided for the rest. |

So returns must be kept from being seen for a while. [The protocol](../docs/protocol.md#waiting) has the two rules. The one for timers narrows no promise, since a key need only be gone for a command that *starts* after its time.
The first version put off only prepares, in a list of their own, and so left out `CAS.DEL`. Now every release is treated as if it had met a mark, which keeps its connection's order. That has a price: at a pool where takers wait, a release waits for the burst before it.

## Results

`TestLosersAtASoldOutPoolAreRefusedWithinAFewCommits` has syncs of up to 8 ms, a unit back every 5 ms, and ten takes for each. These are its times, in ms, with no watcher and with one.

| Units come back by | A refusal's p50 | Its p99 | A release's p50 |
|---|--:|--:|--:|
| Their timers | 43, 41 | 80, 78 | |
| Releases, with bursts at most 8 syncs apart | 31, 41 | 98, 157 | 30, 32 |
| **Releases, at most 16 syncs apart** | 28, 29 | 52, 121 | 33, 32 |

Once every release went that way, the longest wait beside releases across slots rose from about 90 ms to 215–400, and we first blamed noise and then the sweeps.
The cause was the simulator's callers, one in five of which finds no room to wait. Such a release goes through between two bursts. A real one does so only near its deadline, or on a
connection that has too many waiting. With room, the longest wait was 39 to 107 ms on five streams. The test now has both cases, and holds the first to 20 syncs.

The winner of a returned unit used to make its client believe that the pool had plenty, so the takes behind it skipped their checks and marked their seats. A pool now has plenty only if 256 more such takes would fit.

On a quiet machine of 32 cores, five nodes and a gateway had 16. These are three runs of each, in turn, of the commit that brought both changes and of its parent.

```sh
go run -C bench ./shop -tutti /path/to/tutti -clients rueidis-pool -rates 2400,7000 -duration 7s -settle 5s
```

| At 2,400 orders a second, ms: median (range) | Before | After |
|---|--:|--:|
| A winning hold's p50 | 8.2 (8.0–8.3) | 8.1 (7.8–8.4) |
| Its p99 | 41 (38–62) | 15 (14–17) |
| The longest | 233 (195–236) | 48 (36–50) |
| The hottest show's p99 before it sold out | 16 (15–33) | 15 (15–18) |
| And after | 175 (161–192) | 23 (20–25) |
| A payment's or a release's p99 | 14 (14–14) | 14 (13–15) |

Both were overloaded at 7,000 a second, and won about 3,000 and 3,150.

## What is left

- A sweep is put off for only 40 ms, since an expiry must wake a subscriber within 100 ms. In a watched ensemble whose takes need longer than that, holds that end all the time still make losers wait.
- The horizon is not held against anybody else, such as a read of a key that is due in the pool's ensemble, and a script's release is not put off. A steady stream of those still makes losers wait.
- A request whose key another copy has locked, or that needs an overdue mark gone, still asks again after pauses.
