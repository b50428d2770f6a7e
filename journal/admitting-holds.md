# L88, L89 and K23: a node sets the pace of new holds

## The problem

Independent tests and our own runs had three collapses with one cause. A hundred clients sold a tenth of what one did (L88). One pool's orders filled its leader's link, and every show slowed down (L89). An overloaded cluster did not get over a freeze (K23).

Only a node knows how long its queue is. [All that it said](overload-among-many-clients.md) was one bit, for a batch that had waited for its processors, and each client guessed the rest. A full link never set that bit. Meanwhile delay makes work. An order that is late needs renewing, and one that is very late is given up and begins again.

    go test ./lab/e2e -run '^$' -bench 'OverloadOfOrders|ThroughAFreeze' -benchtime 1x
    unshare -n sh -c "ip link set lo up; go test ./lab/e2e -run '^$' -bench HotPool -benchtime 1x"

## The options

| Option | Result |
|---|---|
| The home bounds its tickets, and refuses opens | An earlier trial, which sold 210 to 446 a second from 100 clients. A ticket's age has its client's distance in it, so a slow or distant seller throttles everybody. A home is not the hot pool's leader, unless the request key has the pool's tag. A refusal costs the overloaded node a packet. And a burst cannot be told from the start of an overload, so it refused 42 holds of an ordinary sale. |
| The node keeps holds waiting, or hands out places | Not built. Each hold would need one more round trip and a connection on which it may wait, and five overloaded nodes would each refuse different holds. |
| **The node names a rate, and clients keep to it** | Kept. A hold waits at its client, where waiting and refusing are free and certain. Every node that it needs has a say. The basket protocol does not change. |

## The design

**The node** (`base/fair/valve.go`, `throttle.go`) times the steps of requests across slots, from their arrival to their commit. That has its processors, its link, its followers and their disks in it, and nothing of any client. Every 40 ms it takes their geometric mean, or the length of a stall. Its target is twice the calm delay and 30 ms. Beyond that, with at least 24 steps under way, it puts a *gap* in every reply, which is how far apart each client should begin the parts of new holds.

- The rate begins at what the node has just been serving. It falls at once with a queue, and grows the faster the longer there has been none.
- If the load falls and the delay does not, the delay is distance or a slow disk. The node takes it as calm, and names no gap.
- Each user gets the same rate, which its clients share equally. It is never less than half of what the largest other user writes, so one that floods, or ignores its gap, cannot have another's holds refused.

**The client** (`client/holds.go`) has a hold wait until all its nodes are due, for up to 800 ms or half of its time. So a hiccup or a crowd only delays holds. Once one has waited in vain, that node's line is kept to 50 ms, and the rest are refused at once. Payments, releases and holds of other nodes pass. A hold that began before the gap is *recalled* to the line if it has marked nothing yet, and so is one that the cluster has given up.

The gap needs protocol 2 between a client and a node, and no cluster version. A client of 0.5.0 still gets its bit, and behaves as it did. `client/crowding.go` is gone. The windows stay, since they bound single writes and one client's first burst.

## Results

They are in the next section.

## What each part gains

These are 100 clients on a quiet machine with 32 cores, in three runs of an earlier tuning. Five benchmarks ran at once, so the runs differ much.

| | Sold a second | Holds unknown | Payments failed |
|---|--:|--:|--:|
| Before | 89; 184; 191 | 317; 161; 301 | 43; 13; 1 |
| Gaps, with no recall | 120; 196; 178 | 90; 71; 61 | 221; 36; 165 |
| Gaps, recalls and three savings of packets | 292; 398; 421 | 0 | 0 |
| The same, but holds do not go in bunches of eight parts | 267; 291; 426 | 0 | 0 |
| The same, but marks are renewed every 100 ms as before, and not 200 | 298; 341; 340 | 0 | 0 |
| The same, but a node with a gap is asked as often as before whether it is alive | 276; 354; 439 | 0 | 0 |
| With bunches of 16 | 274; 338; 324 | 0 | 0; 0; 2 |
| With 15 ms in the target, and not 30 | 311; 359; 392 | 0 | 0 |
| With 60 ms | 173; 332; 381 | 0 | 107; 0; 0 |

No saving stood out from the noise, so all three were taken out again.

## Wrong guesses

- We thought that a gap alone would do. But a hundred clients begin 500 holds before any has heard of it, and those began again and again for five seconds. The recall is most of the gain.
- We took the calm delay from a node's first steps. In a cold flood those took 259 ms, and the target was then useless. It now begins at 10 ms.
- We took a delay that outlasted a cut for distance. It was often the payments of the holds before the cut, so the load must now have fallen too.
- We ended the gap after two seconds without a queue. Clients then sent their whole lines at once, and writes took over a second. A model of one node found that, and is now `valve_test.go`.
- We expected a longer queue to pay for itself in larger batches. It does for one client, but a hundred only renew more.

## What stands in the way

A hundred clients send far smaller packets than one does.

## What it costs

- A step takes one more lock at its node, twice.
- When commits become much slower for good, as at the loss of the nearest zone, holds wait for about half a second more, once. With syncs of several hundred milliseconds that can be long enough to refuse some, unless a light load has shown the node its new delay first.
- The gap is advice. A client that ignores it is bounded only as before.
- A gateway of this release has no such protection at nodes of 0.5.0.
- Commands of one slot keep no gap.
