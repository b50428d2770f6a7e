# One connection's takes are concurrent

## The problem

Release 0.5.0 promised that one connection's baskets get the results of the order sent, even at a pool. So its gateway [predicted the pool's leader](only-conflicts-wait.md), by six rules, and every round of every basket asked them under the connection's lock.

In earlier measurements that lock was the first thing to saturate. Goroutines waited for it for 2.4 s in each second, while three cores were idle. The prediction also failed whenever another connection or a timer acted, which gave `NOTAPPLIED` with no fault. With commits of 60 ms, a sell-out's p99 was 35 commits.

## The options

All were tried on top of a deciding write that takes from the pool. These are the simulator's p99s in ms, before and after the hottest show sells out, in the sale of `lab/sim/shop_test.go`. In each cell the first pair is for request keys with tags of their own, and the second for those with the pool's.

| | Commits of 2.5 ms, one connection | Of 60 ms, three connections |
|---|---|---|
| **Takes are concurrent** | 8.1, 9.3; 7.2, 6.9 | 206, 234; 159, 213 |
| So, but each gets what an earlier release gives back | 7.8, 14.2; 7.1, 13.0 | 206, 348; 159, 383 |
| Commits are sent in order once a pool has room for under 256 takes | 8.1, 9.4; 10.3, 8.8 | 1,029, 915; 264, 213 |
| So, but only under 16 | 8.0, 10.9; 7.2, 7.0 | 203, 285; 159, 281 |
| The order of the third row, and the releases of the second | 8.1, 53.7; 10.3, 21.5 | 1,035, 615; 264, 390 |

The third row is commit 5daba4c1. A basket waits with its marks until the earlier takes from its pool have sent their decisions, though not for their commits.

**On five real nodes with quick disks, that order cost nothing that we could measure.** These are three runs of each on a quiet machine with 32 cores, from rueidis on one connection, with a sell-out. The host was busy during the first concurrent run.

| | Concurrent | In order |
|---|---|---|
| p99 at 3,000 offered, ms | 14.4; 12.6; 13.4 | 11.7; 12.0; 11.9 |
| Won a second of 11,000 offered | 5,255; 5,580; 5,455 | 5,437; 5,720; 5,755 |

We had hoped that it would be free with slow commits too, since replies leave in order anyway. It is while every basket gets on. But a quarter of them first wait for a seat, and then:

- **The earlier is held up by a rival.** That rival may be waiting for a basket which needs the later one's marks. So the later must let them go, and begin again. Each such wave costs two commits, and the next conflict starts another.
- **The earlier is sent again, or meets a new leader.** The later has then gone ahead. The deciding write saves the earlier one's refusal, so it cannot even be turned into `NOTAPPLIED`.
- **Other connections empty a pool that had plenty.** A margin of 16 is soon gone, and one of 256 is what costs so much.

So with slow commits the p99 is from a fifth longer to five times as long, and the order still could not be promised. We would have kept it for 15%.

One more design was only thought through. Each take would tell the home how many units to leave for earlier ones, which is exact through every fault. But while units keep coming back, a loser would never find the pool empty, and never be told.

## What is kept

A basket learns once, as it starts, which outcomes must wait for earlier commands. If it is about to have one of those, it ends unapplied and is tried again later. That is `basket.Precedence`. No round takes the connection's lock, and nothing waits with marks.

| An earlier command | The later basket |
|---|---|
| wants its seat by the same check | may be refused at once, but not mark. Whatever the earlier does, that check would fail after it too. |
| deletes a key in one of its slots | may apply at once. If a take with `OF` or `MAX` fails, or it has relied on a pool that ends with its claims, it waits and tries again. So a fan who releases and orders again never meets her own old claim. |
| has any other key in common, beyond a pool or a check | waits until that has ended. |

A basket that is refused beside its rivals names a clause that fails at that moment. In the order sent, a rival might have made an earlier clause fail first, as an independent test found (F254). We narrowed the manual and did not fix that. Otherwise a crowd that wants one free seat from a sold-out pool would be refused one by one.

`sim.TestPipelines` still compares each pipeline with a serial model, which now has leeway only at a shared pool or check.

**This is a break, and no fix of K16,** which was that the order did not always hold. Of K31, a release no longer waits at the gateway for earlier takes, and `POOL.GET APPROX` no longer waits for its connection's baskets there. An exact `POOL` command, a script or a `RESIZE` still does, since it must see them.

## What it gains

On a quiet machine with 32 cores, 16 of them for five nodes and a gateway, in three runs of each. This is the change by itself, with the shared look for hang-ups below and without the deciding write's take.

```sh
go run -C bench ./shop -tutti /path/to/tutti -clients rueidis-single,rueidis -rates 4800,12000 -duration 5s -settle 4s
```

| | Before | After |
|---|---|---|
| Won a second of 12,000 offered, on one connection | 4,567; 4,648; 4,590 | 5,669; 5,310; 5,581 |
| Sold a second then | 2,398; 2,668; 2,710 | 3,669; 3,461; 3,638 |
| Won by rueidis at its defaults | 4,772; 4,809; 4,716 | 5,813; 5,911; 5,531 |
| CPU for a request then, µs | 1,206; 1,243; 1,253 | 1,018; 1,008; 1,082 |
| Its p99 at 4,800 offered with a sell-out, ms | 123; 141; 79 | 37; 31; 39 |
| Its errors there | 7; 3; 2 | 0; 0; 0 |

At 12,000 offered, every old run had 354 to 583 errors. Five of the six new ones had none, and one had 1,032, whose words we did not record.

Other clients were timed against release 0.5.0, so these figures include the deciding write's take and the pace of holds. Of 9,000 orders offered for 3 s, about 5,600 a second can win. The host was busy during the last new run.

| | Won a second, 0.5.0 | Now | p99 in ms, 0.5.0 | Now |
|---|---|---|---|---|
| The Go client | 5,019; 5,618; 5,191 | 5,560; 5,538; 5,504 | 568; 54; 457 | 37; 35; 41 |
| A pool of 512 connections | 4,366; 4,670; 4,571 | 4,975; 5,019; 4,780 | 1,678; 1,274; 1,478 | 822; 750; 1,119 |
| ioredis | 3,832; 3,928; 3,569 | 5,572; 5,462; 4,177 | 1,773; 1,679; 2,168 | 401; 556; 1,015 |

## The gateway's cost

**The aim was to halve it, and was missed.** With the lock gone, the gateway's locks are waited for about 15 ms in each second on two cores, and its profile is flat. System calls are a third of its time, and most of the rest is waiting for memory. No function of ours has over 5%.

| Change | What it gained by itself |
|---|---|
| A decision is launched in the fence before it is queued, and not under the lock of its node's connection. All in one packet share a look for their caller's hang-up, and a basket that has not waited needs none at its start. | About half of the looks, which are four system calls each on one machine. The look that is left is still under that lock, since it must follow the reading of the clock for the write's deadline. |
| A launch uses the queues that its permit points at, a scan of the sequence reads no other place, and a reader prefetches each step's coordinator. | The gateway's user time for two sales went from 21.2, 19.1 and 19.9 s to 21.3, 18.2 and 17.8. The peak went from 5,255, 5,580 and 5,455 to 4,829, 5,779 and 5,995. The host was busy during the first pair. |
| Huge pages for the gateway's heap, as a node has | Nothing: 19.2, 18.6 and 17.9 s. It was left out. |
| Parsing a basket once, and not twice | Not built. Both together are under 2% of the gateway's time. |

Single commands were timed only on a busy machine, by `BenchmarkGatewayCost` in turn with 0.5.0, five times for each of eight loads, with and without TLS. The medians of the gateway's CPU for a request were 0.99 to 1.06 times as much for writes, and 1.01 to 1.08 for reads. One build against itself gave single ratios of 0.87 to 1.11, so a few percent on reads is neither shown nor ruled out.

What is left to gain is in the protocol. Each request is some 16 frames in four rounds, and each round wakes a reader and a writer for every node that it needs.
