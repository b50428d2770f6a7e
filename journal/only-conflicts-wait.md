# Only conflicts wait

## The problem

rueidis and ioredis pipeline all their callers on one connection. Since [W44](w44-order-across-slots.md), a connection's requests across slots ran singly if they shared a slot, and every order of a show shares its pool's.
In [the shop's sale](whole-orders.md), with 2,400 orders a second offered, rueidis won 440 to 530 a second, and the median waited over 2 s.

W44 had shown why takes and checks cannot simply be let go: the second of two baskets took a pool's last place in 41 of 300 tries.

## The options

Only the last was built.

| Option | Why not |
|---|---|
| A basket decides once the earlier ones have been answered | That is one commit for each, or about 500 a second. |
| It waits, with its marks, until the earlier ones have theirs | It is exact. But an earlier basket may need a unit that the later has marked, so later ones must be made to let go. And a quarter of the orders first wait for a seat. Each of those would stop its whole pool, which on paper allows 7,000 a second. |
| Each basket is told beforehand whether it may win or lose, and starts again if it finds otherwise | The coordinator would need no pause. But a crowd of losers finishes in random order, so most would start again and again. |
| **A basket asks before each round of writes, and says what it has found** | Chosen. Where a pool has plenty, nothing waits for longer than a read. |

## The design

`admission.Sequence` has the rules, and `overlap.go` lists them. A coordinator's `Outlook` says whether it is about to mark, commit or refuse, and what each take has left. Its sender can hold those steps back, or end them as unapplied and begin again. So the coordinator knows nothing of the order, and no basket waits while it has marks.

Commands of one slot are still ordered by slot, which costs less and lets a run share one commit. They join the sequence only while a request across slots is under way in their slot.

Two wins commute, and so do two refusals. Only a win and a refusal can be out of order, so those are what the rules compare.

## A sold-out pool

The first version was right in the simulator and useless in the sale. Once a pool had sold out, the p99 was 4.3 to 5.6 s. A trace showed why.

| Cause | Fix |
|---|---|
| A release waited for the takes before it, and the next take for the release. Each such link is six commits or more, which allows about 40 releases a second. 160 came. | Beyond 16 waiting takes, all waiting releases go with the first. |
| Our guess had been that a release may pass any 32 takes. The queue then stayed at just that length, and most releases did not pass. | The same. |
| A loser slept on the one before it, so they asked one after another. | They wake together. |
| We had losers start as soon as the winners' prepares were sent. A check does not see those yet, so they spun. | They start when the winners commit, and [wait at the leader](waiting-at-the-leader.md), with ranks in the order sent. |
| A basket that gave way kept its place in the leader's queue, and everybody waited 350 ms for that to lapse. | It leaves. |

Bursts are the one departure from the order sent: a take may get what a later release gives back. An exact form exists on paper. All takes find the pool empty under their tickets, then all releases run, and the gateway works out who would have won. It must know what each release frees, and nobody else may touch the pool. We did not build it.

## What was found afterwards

`sim.TestPipelines` runs real coordinators against a real cluster, and compares their results with a serial model. Its first 600 seeds passed, and 12,000 did not.

| Found by | Mistake |
|---|---|
| The simulator | A take went by its own vote, though an earlier one had marked after that. |
| | A handover turned a refusal or a commit down, and the basket then won by a later release. |
| | An earlier take's "nothing left" erased the note that a release had come. |
| | A failover turned down the commit of a basket that checked a fan's limit, and a later release had ended that pool by its second try. It now gives up. |
| An independent test | A pool that a take has made ends with its last claim, and checks and deletes of it changed places with that release. We had known, and thought it too rare. A vote now says when a basket relies on such a pool. |
| | A basket gave up over a check from before a release. Another kept its refusal though an earlier release had found its claim ended. |
| | Releases in a burst got no time for the takes that had been served before them. |
| The race detector's slowness | Nor did a basket that was already running beside those. |

## Results

Three runs of each on a quiet machine, with the nodes and the gateway on 16 cores:

```sh
go run -C bench ./shop -tutti /path/to/tutti -clients rueidis,ioredis -rates 2400,8000 -duration 4s
```

| rueidis, 2,400 offered: median (range) | Won a second | p99 before the sell-out, ms | After it, ms |
|---|--:|--:|--:|
| By slot, in a sale of 2 s | 484 (442–534) | 2,049 (1,821–2,057) | 4,852 (4,452–4,949) |
| By key, strictly | 801 (786–809) | 21 (20–23) | 4,557 (4,311–5,560) |
| With bursts, and waiting at the leader | 1,509 (1,479–1,520) | 17 (15–19) | 50 (50–52) |

ioredis was within a few percent in its rate, and its p99 after the sell-out was 48 to 55 ms. About 1,510 is all that can win at that rate.

**The aim of 10,000 a second was missed.** With 8,000 offered, rueidis and ioredis both won about 3,070 a second, and fell behind even before the sell-out. We blamed the connection's window, which had room for 250 orders. With room for 1,200 they won 3,107 (3,072–3,117), against 3,048 (3,040–3,108), so that was a wrong guess.
The larger window also let a thousand takes queue at one leader, where most ran out of time, so only some 200 orders of one slot now overlap.

With [the client's new window](../docs/clients.md#overload), rueidis won 2,399 a second (2,334–2,410) of 5,000 offered, and 2,881 of 8,000 with no watcher. The Go client won 3,563 (3,455–3,644) of 8,000. All had a p99 of seconds after the sell-out, while each node used only half of its three cores.
So most of the limit is not the connection's order. We have not found it. One suspect for the rest is that a pool's last units count twice while their takers mark, so that half of each round's winners give way and begin again.
"admission: let a winner wait for the marks that are on their way" tries a cure, and passes the simulator. It has not been measured, and has baskets wait with their marks, so we took it out again.
[A later entry](waves.md) found the limit, and brought that cure back.

## What is left

**R67.** A command can still run out of time behind another connection's write of its key. Baskets no longer make such queues, and `TestGateways` now excuses it only where a round trip may take 300 ms. [No design](fence-without-patience.md#what-no-design-can-do) closes the rest: the command must fail, be late or pass the write.
A write could go ahead of its own pipeline's other keys when somebody waits for it. That would close one case. But `SET {a}data` and `SET {a}ready` would then change places, rarely and in silence, and just when somebody polls the second. We kept the error.

A `POOL` command, a script, a `RESIZE` or a read of the checked key still waits for all the baskets before it in its slot, and they for it.
