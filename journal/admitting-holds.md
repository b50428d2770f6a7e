# L88, L89 and K23: a node sets the pace of new holds

## The problem

Independent tests and our own runs had three collapses with one cause. A hundred clients sold a tenth of what one did (L88). One pool's orders filled its leader's link, and every show slowed down (L89). An overloaded cluster did not get over a freeze (K23).

Only a node knows how long its queue is. [All that it said](overload-among-many-clients.md) was one bit, for a batch that had waited for its processors, and each client guessed the rest. A full link never set that bit. Meanwhile delay makes work. An order that is late needs renewing, and one that is very late is given up and begins again.

    go test ./lab/e2e -run '^$' -bench 'OverloadOfOrders|ThroughAFreeze|NoOverload' -benchtime 1x
    unshare -n sh -c "ip link set lo up; go test ./lab/e2e -run '^$' -bench HotPool -benchtime 1x"

## The options

| Option | Result |
|---|---|
| The home bounds its tickets, and refuses opens | An earlier trial, which sold 210 to 446 a second from 100 clients. A ticket's age has its client's distance in it, so a slow or distant seller throttles everybody. A home is not the hot pool's leader, unless the request key has the pool's tag. A refusal costs the overloaded node a packet. And a burst cannot be told from the start of an overload, so it refused 42 holds of an ordinary sale. |
| The node keeps holds waiting, or hands out places | Not built. Each hold would need one more round trip and a connection on which it may wait, and five overloaded nodes would each refuse different holds. |
| **The node names a rate, and clients keep to it** | Kept. A hold waits at its client, where waiting and refusing are free and certain. Every node that it needs has a say. The basket protocol does not change. |

## The design

**The node** (`base/fair/valve.go`, `throttle.go`) times the steps of requests across slots, from their arrival to their commit. That has its processors, its link, its followers and their disks in it, and nothing of any client. Every 40 ms it takes their geometric mean, or the length of a stall. Its target is twice the calm delay and 30 ms. Another 30 ms beyond that, if more steps have been coming or the delay goes on growing, it puts a *gap* in every reply. That is how far apart each client should begin the parts of new holds. A part counts once more for each kilobyte.

- The rate begins at what the node has just been serving. It falls at once with a queue, and grows the faster the longer there has been none.
- The calm delay is never less than the way to a typical neighbour and the quickest sync. Any delay becomes it that stays while nothing is held back, or while the load falls. Only a wait for the processors does not. Its own slowest recent sync is left out of every delay. [F250](f250-an-idle-cluster-refused-holds.md) has the reasons.
- Each user gets the same rate, which its clients share equally. It is never less than half of what the largest other user writes, so one that floods, or ignores its gap, cannot have another's holds refused.

**The client** (`client/holds.go`) has a hold wait until all its nodes are due, for up to 800 ms or half of its time. So a hiccup or a crowd only delays holds. Once one has waited in vain, that node's line is kept to 50 ms, and the rest are refused at once. Payments, releases and holds of other nodes pass. A hold that began before the gap is *recalled* to the line if it has marked nothing yet, and so is one that the cluster has given up.

The gap needs protocol 2 between a client and a node, and no cluster version. A client of 0.5.0 still gets its bit, and behaves as it did. `client/crowding.go` is gone. The windows stay. With paced holds let past the window of spans, a hot pool collapsed in one run of three, and lost payments in another.

## Results

These are from before the fix of F280. *Before* is the same code without this change and without [that for busy leaders](a08-overload-sets-nodes-aside.md). The machine was busy with other work. For the first three cases, old and new ran at the same time on neighbouring cores, four times.

| Five nodes on one core | Sold a second, before | Now | Holds unknown and payments failed, before | Now |
|---|--:|--:|--:|--:|
| One client | 733 to 1,053 | 723 to 963 | 0; 0; 0; 23 | 0 |
| 100 clients | 101 to 245 | 232 to 279 | 68; 233; 255; 685 | 0; 0; 6; 137 |
| The same, through a freeze | 82 to 248 | 218 to 289 | 17; 18; 84; 254 | 0 |

One client's slowest holds got slower, with a p99 of 348 to 1,166 ms against 596 to 699, since they can wait in two lines.

After the freeze, a light sale had no request fail from two seconds after the overload on. Before, it had in two runs of four. Its p99 was last over twice the calm one 1.5 to 5.5 s after the overload, against 3.5 to 5.5 s. That measure is mostly noise on a busy machine. An earlier tuning had 1.5 to 2.0 s on a quiet one.

For the hot pool, each node's link carried 6 MB a second, and 1,500 orders a second were offered beside 100 for other shows. These are three runs in turn.

| | Hot orders sold a second | Other shows' | Holds unknown and payments failed | Nodes set aside |
|---|--:|--:|--:|--:|
| 20 Go clients, before | 214; 174; 266 | 20; 17; 35 | 2,459; 2,692; 3,104 | 6; 4; 3 |
| Now | 972; 957; 944 | 100; 99; 93 | 0 | 0 |
| Four gateways with one connection each, before | 1,004; 995; 1,002 | 67; 66; 67 | 50; 110; 76 | 0 |
| Now | 1,046; 993; 1,054 | 79; 93; 90 | 0 | 0 |

No hold is turned away from 500 a second at a freeze, at a stall of all disks for 200 ms, or when distance suddenly makes commits take 60 or 110 ms. When all syncs suddenly take 100 ms, the final code turns away 7 to 23% of an eight-second sale in about half of the runs, where the earlier code turned away none. Pipelined single writes made 93,000 to 97,000 a second on a quiet machine, against 68,000 to 95,000.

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

No saving stood out from that noise, so all three were taken out. Commit `a00df70c` has them. Side by side on a busy machine, the last two together then sold 8 to 46% more in four runs of four, so the last is back. Fewer renewals added a little more in three runs of four, but made an order wait too long in the simulator's sold-out show.

## Wrong guesses

- We thought that a gap alone would do. But a hundred clients begin 500 holds before any has heard of it, and those began again and again for five seconds. The recall is most of the gain.
- We took the calm delay from a node's first steps. In a cold flood those took 259 ms, and the target was then useless. It now begins at 10 ms.
- We took a delay that outlasted a cut for distance. It was often the payments of the holds before the cut, so the load must now have fallen too.
- We ended the gap after two seconds without a queue. Clients then sent their whole lines at once, and writes took over a second. A model of one node found that, and is now `valve_test.go`.
- We expected a longer queue to pay for itself in larger batches. It does for one client, but a hundred only renew more.

## What stands in the way

**The aim was that 100 clients sell 70% of what one does, with nothing unknown or failed. They sell about 30%, and not every run is clean.** The tuning of commit `d9ce01b5` and just before reached about 42%, with clean runs on a quiet machine, but it refused holds on idle clusters.

- **Packets.** A sale and its payment are about 25 steps. One client puts many in a packet, and each of a hundred sends every step alone. In a profile of such an overload, 41% of the nodes' core went to system calls. Targets of 15, 30 and 60 ms made little difference, so no choice of the queue's length mends that. Fewer steps would.
- **The first seconds.** A hundred new clients mark the keys of 500 holds before any has heard of a gap. Those and their payments take two or three of the benchmark's twelve seconds, and are where requests still fail.
- **A full lane.** Where one ensemble's lane is the limit, the rate swings widely, since late orders' renewals then take half of that lane.

## What it costs

- A step takes one more lock at its node, twice.
- A node that cannot tell why its commits are slow finds out by holding back. In the model that refuses holds for up to five seconds, if commits leap to an erratic 140 to 400 ms, or turn slow just as an overload ends.
- A node whose processors are taken by other work slows holds as if they were the cause.
- A client takes 200 ms, and not 40, to suspect a node that has named a gap, and a write that times out there is final up to 0.1 s later.
- The gap is advice. A client that ignores it is bounded only as before.
- A gateway of this release has no such protection at nodes of 0.5.0.
- Commands of one slot keep no gap.
