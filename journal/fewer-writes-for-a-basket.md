# Fewer writes and steps for a basket

## The problem

A basket of three rows and a pool cost ten writes and 18 steps, and a refusal one write and six steps. Five nodes applied about 9,400 a second, beside 300,000 plain writes.
The aim was three times that, and a quiet order that takes at most 1.7 times as long as a hold. **Both are missed.**

## Where the time goes

We profiled five nodes and the Go client under `tutti bench --reads 0 --concurrency 1024 --basket 3`, on five cores of a busy machine. These are shares of the nodes' time, after the first change below.

| | Share |
|---|--:|
| System calls, mostly for sockets and disks | 21% |
| Leaders start steps | 20% |
| Connections parse steps, try them as reads and reply, about | 20% |
| Followers, and acknowledgements | 15% |
| Ticks | 11% |
| Of all that, running clauses and making marks | 8% |
| And parsing clauses, each time | 1.4% |

We had expected to gain most by parsing and running each part once, and by allocating less. That was a wrong guess: both together could give under a tenth.
No function had over 2.5%. With 4,096 ensembles nearly every step finds its leader, its tickets and its table out of the cache, so the cost goes with the number of steps and writes.
The pool's leader had a quarter more work than the other nodes, and the pool's own sums were under 4% of that. So at these rates one pool's ensemble is not the limit.

## The changes

The steps include reads. These counts are for a request whose key has the tag of its first row, as in that benchmark.

| After | A winner's writes | Its steps | A refusal's steps |
|---|--:|--:|--:|
| [Tickets in memory](tickets-and-positions.md) | 10 | 18 | 6 |
| The home's part is locked, and written by the decision | 8 | 16 | 6 |
| The commit is deleted along with a later write | 7 | 16 | 6 |
| The open checks the home's part | 7 | 15 | 4 or 5 |
| While most requests lose, the other checks wait for the ticket | 7 | 15 | 2 or 4 |

A request whose key is in an ensemble of its own, as in [the shop](whole-orders.md), gains only the second of these: it takes 11 writes for five slots, and no longer 12.
It also reads no position for its pools unless somebody watches those. And a leader that has only commits and remnants left now ticks when they are due, and not twenty times a second.

### The home's part

[An earlier entry](across-slots.md) had two objections to this. The keys must be held before a gateway looks for a hang-up, and must not be read until the decision commits. [The protocol](../docs/protocol.md#parts-at-the-home) has the argument.
The planted bugs `lock-comes-with-the-decision`, `lock-shows-an-uncommitted-decision` and `lock-lets-reads-pass-the-decision` break those.

| Option | Verdict |
|---|---|
| Lock the keys at the open | It would save a step, but every loser would lock its first row until its refusal had committed. |
| Send the clauses again with the decision, and run them there | The reply and the other parts' conditions need their result earlier. |
| **The prepare leaves its changes with the ticket** | Chosen. The coordinator's rounds are unchanged, and the leader alone chooses between locks and marks. |
| A command of its own for a request within one ensemble | It would cover takes too. But a node would have to accept keys of several slots, and a gateway could not order such a take among its connection's others. With 4,096 ensembles of four slots each, hardly any request is of that kind. |

So a request within one ensemble is one write only if all its parts can be locked. With a take or a mere check it is three.

One test failed for a real reason. `tutti guard` changes a key without a new version, and reaches marks but not tickets, so a blind write could have removed the new guard. The decision now compares the guard as well.

### Remnants

Their discharges are a fifth of a winner's steps. They could ride on the coordinator's next step to the same ensemble. That would work in a benchmark with one client, but with hundreds of gateways and thousands of ensembles no such step comes in time. It was not built.

## Results

Five nodes had 16 cores of a quiet machine. These are three runs of each in turn, of release 0.4.0 and of the code with all these changes. That also has frames, tickets in memory and other work on the nodes.

| Median (range) | 0.4.0 | Now |
|---|--:|--:|
| Baskets applied a second | 9,360 (9,100–9,800) | 10,420 (10,200–10,450) |
| The nodes' CPU for each, with its refusals, µs | 1,170 (1,140–1,170) | 1,110 (1,100–1,110) |
| Applied with a subscriber of all keys; one run of 0.4.0 | 6,370 | 8,570 (7,970–8,650) |
| A quiet basket's p50, ms | 4.7 (4.5–5.1) | 3.8 (3.7–4.0) |
| A quiet hold's | 1.6 (1.5–1.7) | 1.4 (1.3–1.4) |

What each change gains by itself is known only as the counts above. We built each switched off, and ran them in turn on the busy machine, but one binary varied by up to six times there, which hid any difference.

The shop, through a gateway on the same cores with 512 connections, won 2,540 (2,520–2,560) of 4,000 orders a second, with a p99 of 64 ms (39–82). It was overloaded at 6,000, and won about 3,000.
In those runs an order that waited at a leader kept its place in the gateway's window, which has been put right since.

## What limits it

**The rate.** A winner still makes seven writes of about 30 entries in all, and each refusal one. At the 33 µs of a plain write, those alone are over 300 µs for each winner in this sale, and three times the rate would allow 410 µs for everything.
To get there, a part must stop being two writes with a mark on every key. Marks could live only in the leader's memory and in the part's one entry, but backups, subscribers and expiry all read them from the keys.

**The wait.** A quiet order waits for one read and two commits, and a hold for one commit. Only parallel commit removes one, and it was not built. The reply needs every part's version, so the home's write would have to follow votes that are not yet durable.
It would then be a third kind of state, which is settled by asking every part, and which backups, cancels and the operator's verdicts must all understand. It also needs one more write at the home, where the rate is the scarcer of the two.
