# A fence that waits

The rules for unsent and stuck writes that are described here have been replaced by [a fence that refuses nothing](fence-that-refuses-nothing.md).

## The problem

[The first fence](admission.md) had commands wait for a second at most, and then refused the writes in their way. [Tails](s46-tails-of-pipelines.md), visits to slots and two timers were added to refuse fewer. Independent tests still had plain pipelines refused ([S46](s46-tails-of-pipelines.md), [R60](r60-writes-after-a-pause.md)), and an audit found writes that it did not cover ([W67](w67-pools-and-flushes.md), [W74](w74-other-keys-of-a-slot.md), part of [W13](w13-late-holds.md)).

One list served two needs. A write that is on its way must always be waited for, which takes one commit. One that has not been sent matters only if its caller gives up without a sign, and waiting for it can take seconds.

## The design

- A write is listed as *taken* when it is read, and as *launched* just before its caller's socket is last asked. Nothing moves it between those times.
- A command waits for the launched writes of its keys, and of its slot unless their callers are seen to be there. That alone keeps the promise about hang-ups.
- It also waits for the taken writes of its keys, wherever they are in a pipeline.
- Its time does not run out meanwhile. A write that leaves hands on when the cluster last answered it, as turns already did within a connection. In a dead slot nobody is answered, so nobody gains time.
- Only a write that is [stuck](fence-held-by-stuck-writes.md) in another's way is refused. Its caller takes no replies, or it shares a slot with its connection's request across slots which has been told of an outage, has run for a second, or names an ensemble that has just let a command time out. Otherwise one sick slot or client would stop the healthy ones.

## Why some taken writes are still passed

One caller has pipelined five seconds of takes from a pool, and another reads the pool. The gateway cannot tell whether the reader is the writer, which has given up. It can wait, and then one client stops all others. It can refuse the takes, which was S46. Or it can let the read pass. There is no fourth way, so the fence waits wherever the wait is bounded or is about just the key that was asked for, and passes in three cases. A hang-up stops the write in all of them.

| Case | Why |
|---|---|
| The write is under 100 ms old, and the later command comes from a connection that writes too. | Otherwise 500 pipelines of `INCR` and `GET` on one key run one after another. An independent test had measured that as a fall to a thirteenth. |
| Its connection has at least 16 earlier writes of that key unanswered. | This is the pool above. A seat, a claim and a request's key are written once, and so are always waited for. No read of a counter can say which write applied anyway. |
| One of the two does not name the key, as with a script or a scan, and the write is a second old or has 16 of its connection's ahead of it. | One script at the end of a long pipeline would hold up its whole slot. |

The rejected options were reasoned about and not built.

| Option | Why not |
|---|---|
| Take a tail out of the fence again at its caller's next reply | A caller gives up during a stall, the replies resume, and its read passes. |
| Fence only the next 16 commands of each connection | A hold at the end of a stalled pipeline would be passed, which the first fence prevented. |
| Wait for a second, and then pass | Every command on a busy pool would take that second, and gain nothing by it. |

## What it cost

Five nodes of 0.3.0 with 16 ensembles, three gateways and the load shared four cores of a busy machine. Each figure is from one run of 2 s, so they are rough. They are commands a second.

| Load: connections × pipeline | 0.3.0 | First fence | Now |
|---|---|---|---|
| `INCR` and `GET` of one key, 500 × 16 | 50,300 | 32,900 | 29,300 |
| The same, 20 × 400 | 9,800 | 8,300 | 10,100 |
| The longest `GET` of that key beside them | 9 ms | 19 ms | 151 ms |
| `MSET` of two shared keys, 20 × 20 | 103 | 394 were refused | 96 |
| `INCR` of one key, 500 × 1 | 39,400 | 32,900 | 33,600 |
| Holds in one slot, 200 × 1 | 22,300 | 25,600 | 21,200 |
| Reads of other keys of that slot beside them, 16 × 16 | 157,600 | 72,700 | 40,200 |
| `POOL.TAKE`, 8 × 1, beside a pipeline of 1,500 baskets on the pool | 613 | 1,372 | 2,176 |
| Reads of all slots, 8 × 16, beside 32 writers | 49,800 | 50,400 | 51,100 |

All but the last load were also run while their leader was stopped for 1.5 s. Nothing was refused, and about as many writes got `TIMEOUT` as with 0.3.0.

A read of a key that is written deep in another's pipeline now takes as long as that pipeline needs to get there, which can be seconds.

Wide loads of writes are where both fences cost most, since each write takes one lock for the whole gateway several times. With 100 pipelines of 400 `SET`s of random keys, 0.3.0 served 156,100 a second, the first fence 69,000, and this one 48,800.

## Three mistakes on the way

- Each waiting command had its own timer for clearing its way. With 100 pipelines of `SET` and `DEL` over all slots, those timers took a third of the processor and most of the lock. Only 19,700 commands a second were served, and thousands failed. One sweep for all gives 44,300, and none fails.
- Those who had waited for a stuck write were given 0.4 s to spare. In an outage they handed that on to each other, and answers took up to 2.6 s. Now time comes only from an answer.
- A write whose caller had hung up was passed at once. But it might be behind a command that was itself waiting at the fence, and then it had no time to hand on, so its waiters failed on a healthy cluster. The simulator found that in one seed of 5,000. Such a write now fails in its turn.

## The simulation

The simulator's callers now hang up, and its gateway pauses and then does what is due in any order. It checks that no command passes a write of its slot after a hang-up, that a taken write is passed only in the three cases, and that without faults every waiting caller is served, however slow the cluster. Fifteen planted bugs in the fence are caught. The wait of reads after a pause is outside the package, and is tested in the gateway's.
