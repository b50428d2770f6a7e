# What a gateway costs, and packets that grow with the load

The targets were 0.2 ms added to a quiet hold's p99, 400,000 pipelined requests a second for each core, and Redis Cluster's rate and
hold p99 from 10,000 unpipelined connections. [performance.md](runs/performance.md#through-a-gateway) has the final figures and the commands.
Those here are single runs of 5 s on otherwise idle 32-core VMs, whose hosts had other tenants. Differences under 15% are within their noise.

## Packets

Between machines a packet costs far more than a request in it. In an earlier measurement, five generators got 1.8M requests/s from 20 servers and only 1.0M from 40.
Each reply frees a few callers, whose next requests go to as many different nodes. The queue forms in the kernel, where the client cannot see it.

| Option | Verdict |
|---|---|
| Wait a fixed time for more requests | taxes a quiet request; only reasoned about |
| Wait only when the client sends many packets | a few callers in a tight loop would be slowed severalfold, and Go's timers are coarse below 1 ms; only reasoned about |
| One packet at a time on each connection, as in Nagle's algorithm | doubles the wait of the second of two requests; only reasoned about |
| A packet must hold a share of the calls that await replies | chosen: no timer, no cost to a quiet connection, and a wait of about that share of a round trip |

On loopback with five nodes, at df0253c, where the effect should be smallest:

| Share | Go client, `peak-mix`, requests/s | Its hold p50 / p99, ms | Through one core of a gateway |
|---|---|---|---|
| none | 1,803,000 | 10.5 / 31 | 263,000 |
| a quarter | 2,110,000 | 7.0 / 27 | 211,000, while being profiled |
| a half | 2,146,000 | 6.5 / 29 | 274,000 |

Reads now use a half. Writes use an eighth, since their round trip includes a sync: in the open loop of `full`, a quarter took the hold's median
from 4.9 to 6.8 ms, although it cut the p99 from 61 to 34 ms. That pair ran on a busy host, and the eighth is a judgement. We have not yet measured any of this between machines.

## Memory, not instructions

The first profile was a third system calls, and much of the rest was waiting for memory: with thousands of commands under way, each one's seven
allocations were cold by the time its reply came. 63afaa3 keeps a command in one piece, prefetches it, and yields once before sending replies, so that those of several nodes share a write.

| One core | Before (c247b08) | After (8d04489) |
|---|---|---|
| `GET`, 50 connections, pipelines of 16 | 210,000/s | 333,000/s |
| The same with 128 | 307,000/s | 443,000/s |
| The on-sale through rueidis | 235,000/s | 250,000/s |

The on-sale gained little. Its requests name several keys each, and in the profile the cost is spread thin: no function of ours takes over 6%.

0e67762 then moved each prefetch to just before its use, without a measurement. **It gains nothing that we can measure.** At 27e5b1a, in turn on a quiet machine, one core carried
279,000, 314,000 and 328,000 of the on-sale's requests a second with it, and 279,000, 341,000 and 311,000 with it reverted. It is still in the code, and could go.

## A busy slot

**A wrong guess.** A caller's line needs a round trip for each write that follows a read, and one row takes 5% of the on-sale. We took that for the limit, and built a way round
it (8d04489): writes could follow reads *on trial*, being answered if they lost and turned down if they would apply. It gave 261,000 requests/s against 250,000
with 4,096 under way, and 253,000 against 270,000 with 12,000. The gateway's core was the limit either way, so 30f8177 removed it. It may be worth
another look for a client that sends a whole stampede down one connection, which we did not measure.

## 10,000 connections

**The first comparison was unfair to Redis.** A cluster client keeps a pool for each master, so the generator ran out of descriptors, and opening connections was
most of both systems' p99. `crowd` now warms up first, and lets the cluster client have 18,000 connections.

Here over half of the gateway's time is in the kernel, reading a request from each socket and writing a reply to it. Redis pays that too. Tutti pays for
the nodes besides, so it takes nearly twice the CPU for each request. It wins when there are cores to spare, since five masters can use only five.

## A quiet request

A hop through a gateway is two more wake-ups of an idle process, and two hand-overs between goroutines. We reasoned that writing from the
goroutine that has the bytes would save the hand-overs, some tens of microseconds, and did not build it.
