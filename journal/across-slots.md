# One request across slots

**Problem.** An order has seats in several rows, counts against a fan's limit, and may take standing room. With writes confined to a slot, that took 39 commands and a recovery daemon (earlier measurements).
`CAS.DO` is to do it in one call: strictly serializable with every other command, with no recovery in the application, and at no cost to keys that it does not touch.

## What others do

| | Commit point | Who cleans up | What we took, and what we left |
|---|---|---|---|
| Percolator, as TiKV's and other accounts describe it | Replacing the lock on a primary key | Whoever next meets a stale lock | The client coordinates, and all state is ordinary rows. But it needs an oracle for timestamps and many versions of a key, and gives only snapshot isolation. A lock that nobody meets stays for ever. |
| CockroachDB's parallel commits (its RFC) | A staged record and all the intents, written at once | A recovery that looks at every intent, and prevents the missing ones | One round of writes in place of two. But our reply has a version from each slot, and must be saved where the request is named, so the home cannot be written before the votes. Keys stay marked for two rounds either way. |
| DynamoDB (summaries of its 2023 paper) | A coordinator's ledger | A service that scans the ledger | Whole requests in one shot, a token that makes them repeatable, updates in place, and reads that write nothing, by reading twice. It orders by the coordinators' clocks, and aborts on any conflict, so in a stampede all may lose. |

## The protocol

The *home* is the slot of the request's key. A *part* is the clauses of one slot.

1. **Open**, a read at the home. It returns the saved reply if there is one. Otherwise it returns a *ticket*: the leader's epoch, and a time ten seconds ahead on the ensemble's elapsed clock. Meanwhile each slot is *checked*, by a read, unless the request looks like a confirm or a release.
2. **Prepare**, a write in each slot. It runs the clauses, rolls them back, and replaces each key with a *mark*. That holds the old entry, and either a count of guards or the one new entry. A hidden entry lists the part's keys.
3. **Decide**, a write at the home. If the ticket is live and neither an abort nor a reply is stored, it stores a *commit*, which lists the parts, together with the reply. The caller is answered now.
4. **Apply** in each slot, which also applies the other parts in that ensemble, and then **forget** at the home.

A leader that has had a part for 350 ms asks its home. The home answers "apply" if a commit lists the part. Otherwise it answers "release", having first stored an abort if the ticket is still live.
A leader that has had a commit for that long tells each part to apply, and forgets the commit when all have answered. These messages have no state of their own: the entries are their queue.
At first only a leader took them in, and the simulator found marks that stayed for as long as the link between two leaders was cut, though both served. The followers of both now pass a message on, and its answer returns the same way.

So the caller waits for one read and two writes. A basket on *k* slots costs 2*k* + 2 writes, and a refusal one more than its marks.

## Why it is safe

Each ensemble is linearizable, and answers only once what it has read is committed. Nothing below depends on a clock's being right.

1. **An attempt has one fate.** The home answers "release" only in a state in which Decide fails. Such a state lasts: an abort is stored until the horizon has passed the ticket, the horizon never goes back, and an epoch never returns. So an attempt that has been forgotten cannot commit.
2. **A part is released only if no commit will ever list it.** The cluster does so by (1). The coordinator does so only for a part that it has put in no Decide, or after a Decide that was certainly not applied, or that was turned down. Turning one down stores an abort, in case an earlier copy is still on its way. Every prepare has a new number, so a late release never hits a later prepare of the same slot.
3. **A commit outlives its marks.** It has no timer, and a part leaves its list only when its apply is committed. A late question about such a part gets "release", and finds nothing to release.
4. **So at the instant of the commit, every key of the request is marked,** and is as its prepare found it, since nothing else can write a marked key. That instant is the request's place in the serial order, and lies within the call.
5. **Nobody sees the state before it afterwards, or the state after it before.** A key with a writing mark cannot be read at all. A guarded key can, but is not seen to end. A pool's sums cannot be read while any of its claims is marked, and a take answers only if the answer is the same however those end.
6. **A refusal** is a read of one slot, at which the clause failed. It is saved by the same Decide, which gives way to any reply that is there. So two copies of a request get one answer.
7. **A resend after an unseen commit.** If Decide's answer is lost, the cluster may apply and forget the commit before the coordinator asks again. Then "aborted" would be a lie. The coordinator believes it only while the reply would still be saved, and otherwise reports an unknown outcome.
8. **A backup** is one instant, so by (3) and (4) each mark in it belongs to a request that has either a commit in it, or had not taken effect. The restore settles each key by that.
9. **Watchers** are sent a change when what clients see of a key changes, which a mark and a release do not. Snapshots, `SCAN` and `DBSIZE` wait for the parts that were there when they came, and a feed's progress stays before its oldest part. A later part cannot have been answered before they began.

The versions in the reply must be known before the commit, so a key gets the seq of its *prepare*. A release gives the old version back. In both cases a read takes the entry for committed although the write that stored it may not be yet.
That is safe only because the fate is already final. It rules out an obvious saving: Decide must not apply the home's own part in the same write.

**When the home's disks are lost,** (1) and (3) fail. An independent audit cut the power, gave up the home's data, and saw 75 acknowledged sales released in intact slots, and sold again: a missing commit was taken for an abort.
A ticket now names its generation, and a home that has nothing stored for an older one answers "apply". No answer is always right, since the acknowledged request and the aborted one leave the same marks.

| Option | |
|---|---|
| Release | It loses a sale in a slot that is neither listed nor closed. |
| Say nothing until `tutti open` | That only postpones the choice, and the marks would block a replay. |
| Reply only after the applies | Every request would wait for a third write. |
| **Apply** | The part's guards held, and its keys have not changed since. But a request that was refused, or never decided, can take effect in part. That was W30, and [the operator now decides](w30-lost-decisions.md). |

The mirror of that is a saved reply that outlives its writes, so that a replay is told "applied" and writes nothing. A reply now has the generation in its sender's name for the cluster, and a sender with a later name gets an error that says what to do.

**Users.** Every step names the keys that it touches, so prefixes are checked as for any command. A part or a commit is found only by its attempt's random 128-bit id. The cluster's own messages go between nodes, and need no user.

## Why it makes progress

This is how release 0.3.0 did it. [One order of waiting](one-order-of-waiting.md) has replaced all of it, except that no step waits at a node.

- **No deadlock.** All slots are prepared at once. If one is busy, the coordinator releases those after it, asks that one until it is free, and then prepares the rest. So it waits only while holding lower slots, and the lowest busy slot rises with each round.
- **No step waits at a node.** Replies leave a connection in order. The first design parked a prepare behind the mark, where it could hold up the reply to the very Decide that would free it. The same goes for plain commands on the Go client's shared connections. So those get `TRYAGAIN`, and come again after about 0.4 ms or a third of their wait so far. Only a stock client's own connection waits at the node.
- **Guards and takes are counts,** so a hot key's entry does not grow with the requests under way. But then they may never all be gone. A request that needs them gone, such as `POOL.GET` or the write that closes a sale, starts a *lull*, in which the key takes no new ones. After a lull the key stays open for three times as long.

- **A read across slots** reads twice, and then guards its keys. A user who may not write cannot guard, and with 41 busy keys failed ten times of ten. Such a read now has the leaders hold writes of its keys back for 10 ms, in memory, and for at most a quarter of the time.

An independent test found three more ways to starve. A guard on a pool gave way to the lull that it had asked for. A request that waited for long with marks was aborted, and then wasted its turn, so it now lets them go after 150 ms.
And 200 requests for one key, which had come together, polled together every 30 ms: 106 ran out of time. With random pauses all finish, in 0.5 s.

### Turns

Freedom from deadlock was not enough. An `MSET` at a gateway once ran out of time during a rolling restart, and we blamed the starved machine. But the simulator showed the same with no fault and syncs of 1 ms, for a request on four keys that three others each kept wanting.
A freed key went to whoever asked first, and the oldest asked least often. Now a leader keeps a busy key for the oldest request that has asked for it, in memory and for at most 300 ms. A turn only makes a prepare answer "busy", so the argument for safety is untouched.

| Step | What it gave |
|---|---|
| A turn at the slot that is waited for | The longest wait fell from the timeout of 1.4 s to 0.41 s. With syncs of 15 ms, some still timed out. |
| Marks that must go after 150 ms become turns | 1.07 s with those syncs, but 4 seeds of 12 failed. Two requests that began together each seemed the older at some leader. |
| Whoever has a turn keeps it against one up to 20 ms older | Worse: 11 of 16 failed. Dropped. |
| A random head start of up to 32 ms, and short pauses at each new slot | None of 40 failed. |
| A plain write that meets a mark where there is a turn gets a lull | Without it, one had waited 0.79 s for a gap. |
| After waiting for two slots, a request queues at all. One that finds an older ahead of it lets its marks go. | On real nodes with syncs of 5 ms, an `MGET` of 20 busy keys took 0.18 s. It had taken 0.96 s, with 2 of 12 refused. Their writers' p99 is 0.22 s, against 0.04 s without it. |

The price is that a key is idle until the next request asks: the simulated crowd got a quarter less done. A plain read still has no turn, and must find a gap. In the simulator it waited 0.17 s at most.

## Options that lost

| Option | Why not |
|---|---|
| Write a pending record at the home first | A third write in the caller's wait. |
| Write it alongside the prepares | A question can overtake it. The abort must then be kept for ever, or for a time that rests on clocks. The ticket costs a read, and also finds a saved reply before anything is marked. |
| Wait-die, by the age of requests | It needs the age of every guard and take, so marks would grow with the load. |
| `POOL.GET` waits only for the takes that it has found | A plain take may finish meanwhile, and be ordered before one of those. The sums would then have the later one without the earlier. |
| Run the home's own clauses in Decide, unmarked | It would save two writes of ten. But a gateway asks whether its caller has hung up only once all the keys are marked, and that is what keeps the caller's next command from overtaking the request. Not built. |
| Readers settle marks, as in Percolator | A node's reader cannot ask another ensemble without the same messages, and a mark that nobody reads would keep a hold from ending. |

**Keys that share a timer.** A marked key does not end until it is settled, but the others of its hold do. We first called that a limit. An independent audit then showed a read that had a claim beside the take which had reused its sibling's room.
Holding the horizon back would let one absent home stop every timer of the ensemble. So each vote says how long its keys have left, and the home refuses to commit once that much has passed since the ticket.
That is the one place where the order rests on clocks, and only on their rates, as leases do. For a date it also rests on the time of day not jumping meanwhile.

## Speed

Five nodes shared 16 cores, and `tutti bench --basket 3` sent baskets on three skewed rows and one pool. Each figure is from three runs.

| | Without the check | With it | Plain holds |
|---|---|---|---|
| p50 at 800 writes a second, ms | 3.2 to 3.3 | 3.2 to 3.5 | 1.1 to 1.3 |
| Applied a second, at the peak | 7,800 to 8,400 | 9,700 to 10,300 | 314,000 to 353,000 |
| Refused a second meanwhile | 10,000 to 11,400 | 15,900 to 17,500 | 297,000 to 341,000 |
| Applied a second with even rows | 12,600 to 12,900 | 12,600 to 12,900 | |

So a basket takes 2.8 times as long as a hold, within the aim of three. The check costs 0.2 ms, and gains a quarter where many lose.

The aim of a sixteenth of the peak of writes is missed: it is a thirty-third. A basket is ten writes and five reads, and each of the eight writes of its parts stores a part's entry besides its keys.
The profile is flat, with no function of ours above 3%, so this is no limit of the hardware, but only fewer writes would close the gap.

That last guess was too quick. With `--concurrency 1024` on the quiet machine, the nodes used only 9.3 of their 15 processors, and neither six processors each nor data in memory changed the rate by over 6%.
On a busy host, a write waited 6.7 ms to start at the pool's leader, and in another run 0.3 ms at an ordinary node. So the limit seems to be the pool's ensemble, where most requests were checks, each run twice and kept for a commit.

| Change | Applied a second, before | After |
|---|---|---|
| Clauses are parsed into reused memory, measured with [parties and couriers](pools.md#a-crowd-of-connections); quiet machine, 5 s | 8,300, with 19,300 refused | 8,900, with 22,900 |
| A last `TAKE` is never checked; four busy cores | 7,200, 5,000, 6,300 | 7,800, 6,100, 7,000 |
| **It is not checked while its pool has just given to that client**; the same | 5,800, 5,100, 5,600 | 5,400, 6,800, 7,000 |

Never checking would have every basket for a pool that has sold out mark its seats first. The last change was not measured on the quiet machine.

With 4,096 baskets under way, the rate fell to 3,000 a second. Requests waited at the nodes with their marks for longer than the cluster's patience. The client now lets only so many start as keep the quickest of them quick.
On three busy cores, in single runs, that raised 1,360 a second to 2,500. Under an offered load of 20,000 a second, it cut the p99 of reads from 11.9 s to 0.34 s.

### The floor

A plain write costs five nodes 31 to 37 µs in all, and they get about 11.5 cores' work done. A sixteenth of that peak allows a basket about 540 µs. Its ten writes need 340 of those.
But each refusal is a write too, as its reply is saved, and in the usual sale there are three to five for each basket that applies. So the floor is 13 to 15 writes and some twenty reads, which is about the aim itself.
The coordinator wastes little: 27,892 applied baskets took 114,007 prepares and 1,164 releases.

These are single runs of 5 s on the quiet machine, with `tutti bench --reads 0 --basket 3` and 1,024 or 2,048 under way. Plain writes peaked at 338,000 to 378,000.

| Applied, and refused, a second | The usual sale | `--hot 0 --release 1 --abandon 0` |
|---|--:|--:|
| Before | 11,600; 45,000 | 13,000; 4,500 |
| **Leaner steps** | 13,200; 63,500, and again 13,200; 62,700 | 15,700; 5,700, and with fewer under way 18,800; 5,800 |
| And four pools in place of one | | 16,700 |
| And a client that lets more start | 14,200; 80,000 | 14,700 |
| And `GOGC=800`, while profiled | 12,300 | 12,900 |

The leaner steps were measured together. A check leaves out its `SET`s, an apply names only the parts in its own ensemble, a take that will be rolled back leaves the pool alone, and a small step takes no lock to learn its price.
So the usual sale reaches a twenty-sixth of the peak, and one with few refusals an eighteenth. We had blamed the pool, wrongly: four pools gain 7%. Data in memory gave 18,100 on even rows, between 15,200 and 18,800 on disk.
The nodes are as busy as under plain writes, with 610 µs for a basket. On even rows about a quarter of that starts steps at leaders, a quarter takes in other nodes' messages, and a tenth syncs. What lies above the floor is software, spread thinly.

A quiet basket's p50 was 3.9 ms in two runs, beside a plain hold's 1.25 and 1.31. Before these changes it was 3.3 beside 1.12. In four runs on a host that withheld cores it was 8 to 26 ms, before and after.

### Through a gateway

`go run . -systems tutti-gateway baskets` in `bench/` uses rueidis, which pipelines a whole program's commands. A request across slots used to wait for all that was before it on its connection, if any of that was another command. Now it waits for the last that it may depend on.

| Single runs | Before | After | Plain writes, after |
|---|--:|--:|--:|
| p50 among 20,000 reads a second, ms | 729 | 4.5 | 1.5 |
| Applied a second in the usual sale | 4,300 | 6,500 | 134,000 |
| The same with few refusals | 8,800 | 11,500 | 207,000 |

The second host was quicker for plain writes too, by as much, so only the first row is a gain. A basket that does depend on an earlier one still holds up those behind it. `GOGC=800` saved up to a quarter of the gateway's time, and raised no rate.
