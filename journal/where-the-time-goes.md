# Where the time goes

## The questions

Whole orders have been measured only on one machine, where all nodes share a disk and packets cost little. That leaves these open.

1. What does a whole order take on the brief's 200 machines, at its rate and beside its reads, and how far is that from the least that those machines could need?
2. Which stage of an order takes the time, and what are the machines doing meanwhile?
3. What breaks first as the load rises?
4. Do writes and orders grow with the machines, from 5 to 40 and on to 200? The aim for the first step is 7 times.

## The answers in short

- **Whole orders miss the brief's rate.** Of 20,000 offered a second, about 15,500 should win. 10,725 did, and the typical one took 4 s. The brief's plain holds and reads kept their rate.
- At 5,000 a second, the typical order takes 4.6 times what its steps need on the bare machines, and the slowest 1% take 9 times. Half of the time goes in waiting for earlier replies.
- **The machines mostly wait.** At 20,000 the median node computes for 8% of its time. What is busy is the hottest pool's leader, and the network of each gateway's machine.
- Past its limit, a small cluster gets less done the more it is offered.
- No answer was wrong.

## Conditions

The code is `326828c1`, with "gateway: time the stages of a command across slots". Each figure is from one run of 8 to 15 s.

- There were 200 four-core VMs in five zones, with 4,096 ensembles of five and no TLS. Twenty eight-core VMs each had a gateway and a [seller](../bench/README.md), with rueidis at its defaults. One more followed every seat and checked every answer, allowing about 2 ms for the clocks. Eight more sent the reads, and each checked only its own.
- The full job is 300,000 orders of three seats, so 900,000 seats, in 15 s. The hottest of 20 shows gets a third of them. No pool sells out, unless a row says so.
- **These are poor machines.** Under load the median one waited for its host for 12% of the time, and a tenth of them for over 39%. Packets go through tunnels that use the VM's own cores. Figures from different sets of VMs cannot be compared.
- Each gateway logged the stages of every command, and we joined those lines with the sellers' own times. The cost of that log was not measured.

## The limit

| Measured with no load | p50, ms | p99, ms |
|---|--:|--:|
| A bare round trip between two nodes | 2.6 | 26 |
| A bare round trip from a gateway's machine to a node | 2.7 | 18 |
| A direct write of 4 KiB and its sync | 0.6 | 11 |

We drew 100,000 orders from those three distributions, with no time for computing or queues. A read is one round trip. A write also waits for the third of five syncs, four of which are a further round trip away.
A round of steps lasts as long as its slowest. An order has four rounds: five reads, five writes, three reads and one write. That makes **30 ms for the typical order, and 96 ms for the mean of the slowest 1%.**
Any design needs at least the round of five writes, which is 10 and 54 ms. The draws are independent, which a slow machine's are not.

## The table

The times are of winning holds, in ms from when each fell due. *Typical* is the mean of those between the 45th and the 55th percentile, and *slowest* is the mean of the slowest 1%, so the measured columns add up. The limit's columns are of each round by itself.

| Stage | Limit, typical | Limit, slowest | 1,000 a second, typical | slowest | 5,000, typical | slowest | 20,000 and 1.5M reads, typical | slowest |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Before the gateway reads it | 0 | 0 | 1.1 | 13 | 1.5 | 6 | **3,576** | **14,438** |
| In the gateway's line, and waiting for its turn | 0 | 0 | 0.4 | 2 | 0.7 | 6 | 36 | 77 |
| Open and checks | 6.0 | 52 | 8.0 | 51 | 12 | 96 | 37 | 69 |
| Waiting for a rival's keys | 0 | 0 | 0.1 | 0 | 0.2 | 1 | 0.1 | 0 |
| Prepare | 10.1 | 54 | **23.6** | **65** | 33 | 115 | 67 | 135 |
| Positions | 4.6 | 42 | 5.6 | 29 | 9 | 93 | 35 | 67 |
| Decide | 6.3 | 32 | 11.8 | 43 | 16 | 77 | 35 | 59 |
| Waiting for earlier replies | 0 | 0 | 6.4 | 33 | **66** | **486** | 229 | 322 |
| **The whole order** | **30** | **96** | **57** | **236** | **138** | **881** | **4,016** | **15,168** |
| Times the limit | | | 1.9 | 2.5 | 4.6 | 9.2 | 133 | 158 |
| Its p99 | | 86 | | 203 | | 724 | | 14,682 |
| Orders won a second | | | 773 | | 3,777 | | 10,725 | |

In the full job, 15,571 requests were still unanswered 10 s after the last order, and most payments came after their holds of 5 s had ended. The reads kept their rate, with a p50 of 16 ms and a p99 of 1.6 s.

For comparison, the brief's plain load is 1.5M reads and 63,000 conditional writes a second, here from 28 Go clients that each send once in 20 ms. It won 21,800 holds a second, with a **p50 of 17 ms and a p99 of 137**, against a limit of 6.3 and 22.
A bare round trip from those clients took 7 and 111 ms meanwhile, so the tail is their machines'. One of them, which waited for its host for 57% of the time, had 26,502 requests fail.

### Half of the machines, 90% and the last

A sale has no end that machines reach in turn. So this gives each machine's usual time at 5,000 orders a second, in ms: the median for a gateway, and the mean for a leader.

| | Half | 90% | The last |
|---|--:|--:|--:|
| Gateways: the whole order | 118 | 306 | 486 |
| open and checks | 7.6 | 35 | 64 |
| prepare | 23 | 52 | 71 |
| positions | 6.0 | 29 | 56 |
| decide | 13 | 33 | 51 |
| earlier replies | 56 | 111 | 186 |
| Leaders: a write waits to start | 0.1 | 0.3 | 3.5 |
| for its leader's sync | 3.2 | 7.5 | 26 |
| then for a majority | 4.4 | 7.0 | 9.1 |
| for its reply to leave | 0.1 | 0.1 | 1.0 |

### What the machines did

These are shares of all of a machine's cores, in percent, from the kernel's counters. Each row is sorted by itself.

| | Nodes at 5,000: half | 90% | last | Nodes at 20,000: half | 90% | last | Median gateway at 20,000 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Computing: Tutti outside the kernel | 5 | 7 | 13 | 8 | 10 | 20 | 9 |
| Sending and syncing: its system calls, and the tunnel | 12 | 13 | 18 | 14 | 16 | 18 | 15 |
| The rest: interrupts, the disk's driver, our instruments, a seller | 10 | 12 | 16 | 12 | 14 | 18 | 12 |
| Waiting for the disk | 3 | 3 | 4 | 2 | 3 | 4 | 0 |
| Waiting for the host | 14 | 40 | 65 | 12 | 39 | 64 | 14 |
| Waiting for requests and answers (the least is last) | 55 | 29 | 13 | 49 | 27 | 15 | 50 |
| *Share of the time with a sync under way* | 39 | 66 | 91 | 40 | 67 | 90 | |
| *Writes led, a second* | 343 | 499 | 5,467 | 762 | 1,082 | 7,352 | |

Not all of the idle time can be used. On these VMs an overloaded node still had each core idle for about 30% of the time, while its threads waited to run. We did not find out why.

In the profile of typical nodes at 5,000, system calls take 33% of Tutti's time and Go's scheduler 28%. Such a node syncs 250 times a second. A gateway's profile at 20,000 has about a quarter for each. An order with its payment or release costs 16 writes and 19 reads, and its gateway's machine sends 58 packets for it, since few steps share one among 200 nodes.

## Why the last were last

| Who | Why | How we know |
|---|---|---|
| The slowest 1% at 5,000 | They waited for others: replies leave a connection in order, so each waits for the slowest before it. | That was the longest stage for 377 of 388. |
| The last gateways | A slower machine. | Two of them had 352 of those 388, and each waited for its host for half of the time. |
| The last prepare of an order | More work: the hottest pool's leader has 16 times the median's writes. | It was the last to answer for 27% of all orders. By chance it would be for 7%. |
| The other last leaders | A slower machine. | At 1,000, waiting for the host and waiting for a sync have a correlation of 0.93. |
| Every write | Probably the pause between syncs, which was 3.5 ms even on the idle fleet. We did not try without it. | At 1,000, the rounds of writes take twice their limit, and those of reads 1.3 times. |
| Everybody at 20,000 | The line in each socket, which grows for as long as the sale lasts. | The typical wait rose from 0.5 s in the first second to 8.6 s in the last. |

## What broke first

| Offered a second | Won a second | p50, ms | p99, ms | Unanswered | What gave way |
|---|--:|--:|--:|--:|---|
| 5,000 | 3,777 | 138 | 724 | 0 | |
| 5,000, and the hottest show sells out | 2,179 | 1,601 | 11,106 | 4,012 | The sold-out pool. Until then the p50 was 140 ms. |
| 10,000, with the reads | 3,527 | 3,461 | 8,505 | 2,717 | The hottest pool's leader |
| The same again | 6,691 | 719 | 10,559 | 2,901 | The same, but later in the sale |
| 20,000, with the reads | 10,725 | 4,016 | 14,682 | 15,571 | That, and the gateways' machines |
| 20,000, all shows equally popular | 12,699 | 1,173 | 5,421 | 0 | The gateways' machines |
| 40,000, equally popular, on 512 connections to each gateway | 18,010 | 2,773 | 9,973 | 16,950 | The gateways' machines, and some pools' leaders |

1. **The hottest pool's leader, at 9,000 to 16,000 writes a second.** Its syncs fall from 250 a second to as few as 14, although each takes only 2 to 6 ms, so its writes wait 40 to 80 ms for one. Its neighbours then find it late, and it is set aside. The pool moves on, and the next peer fares no better: four of the five were set aside within 5 s in one run, and three in another. All shows stall meanwhile, since they share connections. The full job needs about 22,000 writes a second there. Such a machine has led 34,000 plain ones, though over many ensembles.
2. **A gateway's machine, at about 30,000 packets or 800 orders a second.** A bare round trip from it rises from 3 ms to 20 or 30, while those between nodes stay at 3. That limit is the tunnel's, but it is Tutti that needs so many packets.
3. **One connection, at 400 to 500 requests under way,** by its rate and its waits. The gateway reads no more until it has room. So the rest wait in the socket, where no deadline runs and nothing is refused.
4. **The links between nodes, on a small cluster.** Five nodes that were offered 4,000 orders a second won 359. Forty that were offered 14,000 won 8,793 through one connection to each gateway, but 3,056 through 512, and 1,939 from Go clients. A bare round trip took 3 to 7 ms meanwhile, and one on the nodes' own links up to 1.5 s. The five sent 17 kB for each write of a client's, against 1.5 kB when they were well.

## Growth

| Four-core nodes | Plain writes committed a second | Times five's | Orders won a second, at best | Times five's |
|---|--:|--:|--:|--:|
| 5, on other VMs | 169,000 | | 1,547 | |
| 5 of the 40 | 108,000 | | 1,116 | |
| 40 | 730,000 | 6.8, or 4.3 | 8,793 | 7.9, or 5.7 |
| 200, on yet other VMs | 771,000 | 7.1, or 4.6 | 10,725 | 9.6, or 6.9 |

The first ratio is to five of the 40, and the second to the quieter five, whose writes were skewed and not even. **We count the aim of 7 times as missed for writes, and as not shown for orders.** Five of the 40 were past their limit and collapsing, which flatters the ratio. So were the 40 in their run of writes, with 143 elections and some failed requests.

From 40 to 200, orders hardly grow, because a pool has one leader however many machines there are. Writes on 200 were limited by the generators, whose bare round trips took 31 ms. They do pass 600,000 a second, with a p99 of 135 ms and no failed request.
That counts 27 of 28 generators, since we stopped the last during its audit. With twice as many writes under way, the nodes counted 1.43M a second, but we stopped that run's audit too, so its answers are unchecked.

## What to do about it

| The finding | The remedy |
|---|---|
| Waiting for others | Keep one slow order from holding up a connection's replies, or make slow orders rarer. Have fewer rounds, since each waits for the slowest of several machines. |
| One busy leader | Give a pool's leader less to do for each order, let its syncs go before new writes, and do not take busy for sick. |
| Busy links | Send fewer steps for each order, and refuse what cannot be committed in time. |
| The pause between syncs | It should not take the network's jitter for a queue. |

## Wrong guesses

- We expected the nodes' processors to be the limit, as they are on one machine. At 200 the median one was idle for 38% of the time or more, in every run.
- We expected the hot pool to be the only thing between 200 machines and the brief's rate. Without it, and without the reads, only a fifth more orders won.
- We took the first collapse at 10,000 for the aftermath of the run before it, and ran it again. It came back.
- The run of writes with 12 million seats was wasted, because each generator audits every seat, and that outlasted the time that we had allowed.

## Three sites

Does the bad day hold with real delays between three sites, and real power cuts? This is one short run at `21a30778`, on 15 four-core VMs with 600 ensembles and no stored seats.
The sites were 20, 40 and 60 ms apart, and the leaders and three gateways were in the first. No answer was wrong.

| | Offered a second | Result |
|---|--:|---|
| No fault, and the hottest show sells out | 1,000 | **Missed.** The p50 was 65 to 116 ms until the sell-out, and then rose to 11 s. Nearly all of that is spent in the socket and behind earlier replies. 2,939 requests went unanswered. |
| The same, and the second site is lost | 1,000 | **Missed.** The longest wait was 21 s, and 10,737 requests went unanswered. The run cannot tell the loss from the sell-out. |
| That site is still dark, and nothing sells out | 1,000 | The p50 was 256 ms, and the p99 485. Two commits account for 120 ms. |
| Then the other ten lose power for 4 s | 300 | Every ensemble served 7.4 s after the last start, against an aim of 30. The longest wait was 14 s, and every request was answered. |

[The same runs after the remedies](where-the-time-goes-now.md) follow these.
