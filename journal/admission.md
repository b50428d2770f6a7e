# One way through a gateway

The fence that is described here has been replaced by [one that waits](fence-that-waits.md). Order and doubt are as they were.

## The problem

A command went through a gateway in a line, a bundle or a span, and each of the three kept order, deadlines and doubt by itself. Independent tests found six wrong answers there, and a review found their common causes.

- A command passed an earlier write unless the gateway could prove that the writer had left ([the old design](orphans.md)). Every way of leaving that it could not see was a wrong answer: [W40](w40-unix-socket.md), [W41](w41-tls-close.md), [W42](w42-request-key.md) and [L11](l11-stuck-hang-up.md).
- Requests across slots were ordered only if one of them wrote a key of the other ([W44](w44-order-across-slots.md)).
- The gateway and the Go client had different rules for a write that may have applied ([W37](w37-resend-out-of-order.md), [W38](w38-resend-after-keep.md), [W39](w39-refusal-of-a-copy.md)).

## The design

`internal/protocol/admission` has the rules, and no I/O. Lines, bundles and spans differ only in how they send. It knows nothing of the Go client, so a node could use it for stock clients too.

| Part | Rule |
|---|---|
| `Order` | Each connection has a queue of turns for each slot. A request across slots starts when it is first in all of its slots. |
| `Fence` | A command waits for the writes of its keys that were taken in before it, sent or not. A script counts for its whole slot. |
| `Settle` | A write is sent again only if no later one of its run can have started. |
| `Doubt` | Once a write may have applied, it ends with its saved reply or as unknown, within half its `KEEP`. |

It replaced the epoll set of callers, the list of orphans, and the table of conflicts in `resp`. A leader no longer asks a writer's socket before a read: no read passes a write that has no deadline.

## Choices

The rejected options were reasoned about and not built, so their figures are estimates.

**By key, or by slot.** Order goes by slot, which needs no knowledge of verbs. The fence goes by key. By slot, a basket with one dead ensemble would stop the reads of whole rows in its healthy ones, and a wide flood of writes would delay everybody's reads. The price is a table of which accesses conflict. One dependence is not in any command's words: a pool that `OF` has made ends with its last claim. So the fence remembers the slots in which it has seen a pool. If it has seen none there, `EXISTS pool` can still pass a release. A command may now also pass a hung-up caller's write of *other* keys of its slot, as it always could those of other slots.

**Writes that wait together go together.** If each write waited for every earlier one, a busy key would take one write for each commit, which is about 500 a second in place of 50,000. So a write does not wait for one that is itself still waiting at the fence, and came within 250 ms of it. They are released oldest first, and the earlier one's socket is asked before it is sent. That takes three connections on one key, and reads never pass. Merging different callers' writes into one run would be exact, but they have different logins, budgets and limits, and baskets cannot be merged at all.

**Two takes of baskets do not wait for each other.** Neither reply says what is left.

**A write that cannot be sent is refused.** Its caller may be taking no replies, or another of its slots may be down. After it has held up another connection for a second, it gets `NOTAPPLIED` and the other goes on. So does the tail of a pipeline that is over a second deep, if somebody else wants those keys.

**Input that has not been read** cannot be fenced. A write that may have lain unread for over 250 ms, through a pause or in the gateway's own queues, is refused if another connection has used its slot meanwhile. A node already refuses what it reads after a pause of a lease period. The age starts again when the caller is sent a reply, since that draws a reset from a closed socket. Counting on would make every failover refuse the megabytes that bulk loaders have in their sockets, and would close nothing, because a library that gives up without closing goes on sending what it has buffered.

**Hang-ups are still looked for,** just before a write is sent. That keeps timeouts below these limits final, and bounds the write for readers on other routes. The first plan was to delete the question to `sock_diag` too. But a pause of 120 ms with a stuck FIN would then have been worse than before.

## What is left

- A client that gives no sign of leaving is protected only if its timeout is over half a second, and its write was not waiting in the socket behind a blocking command or a backlog of some thousands.
- On a node, a stock client's write that waits for a turn or runs as a script is not fenced until it reaches the ensemble. Only its hang-up stops it.
- While a connection is being answered, [the tail of its pipeline](s46-tails-of-pipelines.md) is stopped only by its hang-up.
- `FLUSHALL` waits at the fence, but nothing waits for it.

## What it cost

Five nodes of 0.3.0 with 64 ensembles, an old and a new gateway, and the load shared four cores of a busy machine. Rows were drawn from 18,000 by Zipf's law. There were three alternating runs of 2 s, and no command got an error. The old gateway's runs differ by up to 70%, so these are rough.

| Load: connections × pipeline | Before | After |
|---|---|---|
| Hold p99 in ms, 32 × 1, beside the next row | 5.9, 8.8, 5.9 | 11.3, 8.3, 11.5 |
| Thousands of reads a second, 8 × 16, of the same seats | 73, 42, 67 | 36, 45, 33 |
| Thousands of those holds a second | 14.2, 8.8, 13.3 | 7.5, 8.9, 7.1 |
| Thousands of reads a second alone, 16 × 32 | 618, 362, 491 | 270, 312, 332 |
| Baskets a second on one pool, 64 × 1 | 5,896, 4,652, 5,758 | 4,363, 7,119, 5,572 |
| The same, 4 × 16 | 5,088, 4,416, 4,728 | 976, 1,240, 1,336 |
| The same, 1 × 64 | 4,256, 3,424, 3,872 | 352, 480, 480 |
| Thousands of `INCR`s of one key a second, 500 × 1 | 41, 48, 55 | 46, 56, 63 |
| The same, 50 × 16 | 148, 187, 198 | 127, 174, 147 |
| Thousands of scripts on one key a second, 100 × 1 | 11.1, 16.2, 14.6 | 12.6, 15.8, 13.9 |

The large cost is that one connection's baskets on one pool go one at a time.

## The simulation

`sim.RunGateway` drives the package with random pipelines, refusals, lost replies and late reading, against a model of the cluster. Its checks go by a list of what each command really touches, and not by its footprint. Every seed of `TestSeeds` runs it, and 200,000 further seeds passed. Twelve planted bugs are caught. The simulation has its own small lines and spans, so the gateway's goroutines and timers are tested only in their package.
