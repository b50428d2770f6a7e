# A cheaper sender of baskets

## The problem

In [the shop's sale](whole-orders.md) a gateway took about 700 µs for each request (an earlier measurement). The aim of 10,000 wins a second means 24,500 holds, payments and releases.
On 16 cores that leaves 650 µs for each, for the gateway and five nodes together.

Real nodes fill the processors long before a gateway does. So we measured it against stand-ins: five listeners that vote yes at once, answer writes after 1.2 to 2.4 ms, and refuse a third of the holds. That program was not kept.
One connection sent the sale's mix of requests. With nodes that cost nothing, it still carried only 7,400 a second, at 395 µs each. The first profile had no peak:

| | Share |
|---|--:|
| Replies, the coordinator and the next steps | 36% |
| The connection's goroutine, which alone allowed about 13,000 a second | 18% |
| System calls | 19% |
| The collector, and allocation within the others | 8% and 8% |
| The scheduler | 9% |

## The changes

Each row adds one change to those above it. These are three runs of each in turn, with 18,000 requests a second offered to a gateway on four cores of a busy machine.

| Median (range) | Requests a second | CPU for each, µs |
|---|--:|--:|
| Before | 7,410 (7,400–7,620) | 395 (380–398) |
| Steps are made in a lent outbox, and coordinators are used again | 8,030 (7,810–8,160) | 339 (330–360) |
| No timers, and a reader's replies share one batch | 7,680 (7,430–8,080) | 309 (290–329) |
| Forgets and discharges go in bulk | 7,840 (7,750–8,430) | 306 (280–315) |
| An order follows releases only in the slot of its fan's limit | 10,970 (10,610–12,250) | 238 (208–251) |
| An ample pool spares its takes a look at each other, and lanes are used again | 12,870 (12,860–14,460) | 210 (180–211) |
| The fence does not ask about a command's own connection | 15,300 (14,370–16,980) | 194 (171–206) |
| A node's rule for the heap, and one look for a hang-up each millisecond before baskets start | 16,670 (15,840–17,740) | 167 (155–175) |

**Our wrong guess** was that memory, timers and steps were the limit. Together they saved a quarter of the CPU, and did not raise the rate. The limit was a rule of order.
A fan's limit ends with its last claim, so its order followed the earlier releases of *all* its slots. Any release of the same show made it begin again, and that release had waited for the takes before it.
[The waves](waves.md) are the rest of that story.

### Notices

A forget and five discharges were six of an order's 25 steps. They cannot ride on later steps, since [none may come in time](fewer-writes-for-a-basket.md#remnants).

| Option | Verdict |
|---|---|
| Each step says which of its sender's baskets are all applied | It needs no message at all. But every leader would keep a number for each sender, and the simulator would need a new protocol. Not built. |
| **One command for each node, at each tick of the sweeper** | Chosen. It carries the same steps, which the node runs as reads and does not answer. One that cannot run at once is dropped, since the cluster does the same work later. |

A node now spends 1% of its time on them. A large fleet gains less, since few notices of one tick share a node.

### One loop for all baskets

We considered a goroutine that owns all coordinators, with no locks. The old code on one core, where nothing is handed over and packets are large, took 233 µs, against 410 on four. So that is the most it could gain.
But one core would then have to do 24,500 requests a second at 40 µs each, and a loop for each shard brings the handovers back. It was not built.

## Larger packets gain nothing

Reads and writes travel on two connections to each node. We sent a basket's reads with its writes, and made a packet wait for a third of the calls under way instead of an eighth.
These are single runs with real nodes, on five cores of a busy machine and with no sell-out.

| CPU for a request, µs, and a hold's p50, ms | 1,000 orders a second | 2,000 |
|---|--:|--:|
| As it is | 2,946 and 6.1 | 1,677 and 17.1 |
| One connection | 2,944 and 6.6 | 1,656 and 15.5 |
| Packets of a third | 3,116 and 8.1 | 1,737 and 17.2 |
| Both | 2,922 and 8.5 | 1,652 and 23.6 |

The nodes keep their processors nine tenths busy at either rate. Each syncs and sends as soon as it can, so their batches follow the load, whatever the size of the packets that bring it. We kept neither.

## Room on one connection

A basket's arguments were charged to its connection until its reply had been sent, although nothing holds them once it is known. That left room for 400 orders, of which most were only waiting for an earlier reply.
They now count with the rest of its coordination, which has room for some 1,300. This was not timed by itself.

## Single commands

A pipelined write takes the gateway 14.6 µs, as before, and the nodes 37. The fence has a quarter of the gateway's part, nearly all in waits for memory. So even a free fence would gain 7%, and a free gateway 39%, where the aim needs 80%.
Reads of one row still share no answer, for [the reason given earlier](a-cheaper-fence.md#what-was-not-done).

## Results

Five nodes and the gateway had 16 cores, and rueidis one connection. These are three runs of 3 s in turn, before all the changes above and after them with the first five of [the waves](waves.md).

| Won a second, and a hold's p99 in ms | Before | After |
|---|---|---|
| 2,400 offered | 1,460 and 51; 1,492 and 63; 1,507 and 68 | 1,478 and 45; 1,513 and 43; 1,525 and 46 |
| 6,000 | 2,706 and 1,290; 2,623 and 1,322; 2,603 and 1,290 | 3,296 and 478; 3,556 and 269; 3,381 and 350 |
| 6,000, with no sell-out | 3,692 and 733; 3,948 and 507; 3,725 and 723 | 4,537 and 60; 4,620 and 52; 4,571 and 48 |
| 10,000, with no sell-out | not tried | 5,681 and 1,141; 5,729 and 1,005; 5,746 and 1,015 |

The next are sales of 6 s at cc1c24dc, so holds end in their last second. The processors waited for their host for 73, 17 and 1.5 s in the three runs, and for about a second or less in those of 0.4.0 between them.

| Won a second, p50 and p99 in ms | First run | Second | Third |
|---|---|---|---|
| rueidis, 2,400 offered | 1,506, 11.5, 80 | 1,536, 9.8, 41 | 1,537, 10.5, 42 |
| The same with 0.4.0 | 296, 7,097, 14,261 | 269, 7,376, 14,464 | 291, 7,045, 14,402 |
| rueidis, 4,800 | 2,782, 64, 1,512 | 2,775, 27, 1,193 | 2,927, 17, 398 |
| ioredis, 2,400 | 1,551, 13.3, 54 | 1,554, 9.6, 37 | 1,520, 8.6, 32 |
| 512 connections, 4,800 | 3,041, 49, 169 | 2,998, 25, 91 | 3,046, 13, 58 |
| 512 connections, 7,200 | 3,747, 491, 2,704 | 3,937, 426, 1,848 | 4,206, 302, 1,265 |

**The aim of 10,000 with a p99 of 25 ms is missed.**

## What limits it

At saturation a request costs about 1,100 µs, of which the gateway has a fifth. In a profile of all six processes, parsing steps and answering the reads among them took under 7%.
Writes took over half: starting them 19%, following them 16%, syncing 9%, and then ticks and subscribers. So the sender has little more to give, and the rate needs fewer than eleven writes for an order.
