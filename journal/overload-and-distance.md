# Overload and distance

## The problem

Six nodes in three zones, 20, 40 and 60 ms apart, sold 120 baskets a second through a gateway. When one zone was cut off, new leaders served within 0.6 s, but baskets waited for up to 24 s, and 12,490 tries were refused as overload. The nodes were nearly idle.

A log of the limit on baskets showed why. It remembered the quickest basket ever, which had taken 55 ms. After the cut the quickest took 130 ms, which was over twice that. So it fell from 128 to 16 within two seconds, mostly while nobody was waiting, and 16 baskets of 300 ms are 53 a second. Its memory rose by a sixteenth at a time, and only while the limit was at its least.

The limit on each connection was a second mechanism with the same fault ([A20](a20-a-round-trip-that-grows.md)). It also sent 512 calls before it knew anything of the node, which left writes unknown (L25). Neither knew a payment from a hold.

## Options

| What tells a queue from distance | Verdict |
|---|---|
| The quickest answer so far | It cannot learn that the distance has grown. |
| A fixed share of the timeout | It needs no memory. But an overload would then run at 700 ms, and beyond about 100 ms each basket renews its marks, which costs a third of the capacity or more. |
| The node says that it is short of CPU, or a probe shows its socket's queue | This was not built. It misses a queue at the followers, and on a noisy machine a false signal would cause the same jam. |
| **Change the window, and see whether the time follows** | This was chosen. Its mistakes are on the side of sending too much, and the next halving finds them. |

## The window

One type now serves both limits. Each round, it takes the rate from Little's law, and sets its size so that answers take half as long again as the *floor*, and 20 ms more. When a full window meets that target, it first tries a larger one, for as long as the rate rises. If the rate does not, it goes back, and halves itself until answers get no quicker. That gives the floor, which it measures again every 16 rounds.

Nobody is refused before such a try, except for a call whose time has nearly run out in line. The steps of a basket need no pass, since it has been let in once.

Payments are not moved to the front of the line, because one may have to wait for an earlier hold of its connection. They may join a line eight times as long, which comes to the same once the line is kept short.
An independent test found that a burst fills the line before then: of 5,000 buyers 30 ms away, a fifth had their payments refused, while no hold was. A payment across slots now takes the place of the last hold. Refusing all the holds that waited also saved every payment, but sold 1,486 where this sells 3,192.

The same test found a window still small 10 s after an overload. Once its line has gone, it is now at least as large as a new one.

## What failed on the way

A model with one server (`client/window_test.go`) was a good guide to distance, and a bad one to overload. Its capacity does not fall when it is sent more.

| Attempt | What happened |
|---|---|
| Halve first | In the model, a lost zone then leaves too little for a second or more, and calls are refused. |
| Raise the floor whenever answers are far beyond the target | It passed the model. On real nodes the window went from 257 to 1,941 while the rate fell to nothing. At 8,000 orders a second on eight cores, one run of three sold 1,009, against 1,194 to 1,454 before the change, and two runs collapsed at 4,000. A try must be judged by the rate. |
| A call stops counting after a while, or when it waits for a mark | Thousands that waited at a sold-out pool took the processors with their renewals, outside the window. Now they count, and the window is lent room only if nothing at all moves. |
| 10 ms of slack | Halving went on into the range where commits are no longer shared, and cost a fifth of the rate. |
| Shrink by one for each call that was stuck | A failover then left a distant window a quarter of its size. It now grows by one for each instead. |
| Double whenever a round is under the target | The mean lags behind the size, so a real queue overshot. It doubles only if the mean has not risen. |

## Ensembles that are down

An independent test killed three nodes of one cell, and sent 1,500 to 12,000 baskets a second to its ensembles. Those kept their passes until their deadlines. The window was lent no room, since baskets on sound ensembles still moved, and their p99 was 180 to 1,340 ms, against 15 to 31 in 0.4.0.

The client already knows which ensembles have been asked in vain. A basket that needs one now gives up its pass at its next renewal, and needs none once the outage has lasted longer than a failover. In one run on a busy machine, that p99 was then 14 to 60 ms.

## Libraries that pipeline

A gateway stops reading a connection that has no room, so ioredis's overload piled up in its socket and never reached the window. Payments came after their holds had ended. Timing the socket's bytes did not work, since most of the wait is in the sender's buffers. Telling the window that its line was longer than it looked refused only a seventh, since most of those requests wait for their turn in the gateway. So in "resp: refuse holds that keep a connection's payments waiting", a gateway refused holds as it read them, once their connection had lacked room for a second and had carried a payment. On two cores, at about four times the capacity, sales went from 144 a second to 528.

**That is taken back.** An independent test sent the replay after a restore as one pipeline, to a healthy cluster, and 63 to 83% of its sales were refused in each of four runs. So were 58% of the holds in a pipeline of holds and payments, with syncs of 10 ms. Release 0.4.0 refused none.
A batch and an overload are the same bytes on a socket. Only the sender knows whether anybody is waiting, so only it can give up.

rueidis keeps 1,024 requests under way, and queues the rest itself. To a gateway that is the same traffic as 1,024 callers who each wait for their answer, and it would have to refuse those too. Neither case is solved.

## Results

These are three runs of each, in turn, on a quiet machine: five nodes and a gateway on eight cores, with `go run ./shop -turn-away -duration 5s -rates 5000,20000,10000` in `bench`. The capacity is about 5,000 orders a second. "Before" is the commit before "client: one window for connections and baskets", and its runs did not get to 10,000 in time.

| Client and orders a second | Sold a second before | After | Payments' p99 before, s | After | Median wait to be turned away, after |
|---|--:|--:|--:|--:|--:|
| Go, 5,000 | 1,610 to 1,837 | 2,002 to 2,033 | 1.3 to 3.4 | 0.46 to 0.60 | nobody is |
| Go, 10,000 | | 2,427 to 2,743 | | 0.72 to 1.2 | 0.1 to 0.2 ms |
| Go, 20,000 | 410 to 1,270 | 3,260 to 3,435 | 8.1 to 10.5 | 0.54 to 1.2 | 0.1 ms |
| ioredis, 5,000 | 1,282 to 1,427 | 1,335 to 1,427 | 3.5 to 3.9 | 1.1 to 1.2 | 0.64 to 0.70 s |
| ioredis, 10,000 | | 2,006, 2,078 and unfinished | | 2.5 to 2.6 | 1.9 to 2.1 s |
| ioredis, 20,000 | 170 to 518 | 1,762, 1,992 and 484 | 10.5 to 11.0 | 4.6 to 5.6 | 4.1 to 5.5 s |

Sales rise with the offer because the scarce pool is sized by it, and at 20,000 does not sell out. The sale's first second has no payments, which also flatters the higher rates. The figures for ioredis are with the refusals that were taken back, so "before" is nearer to what it gets now. There a refusal waits for the replies before it, and they begin only once its first payment has been read. So five seconds at four times the capacity are mostly that onset, and in one run the payments came too late.

After the loss of a zone, the longest wait is 1.3 to 1.9 s at 120 or 300 baskets a second, and the jam is gone. What remains is baskets whose ticket lapsed during the failover, and which began again.

The bad day has been run only at 150 orders a second and 20,000 seats, on three cores, which says nothing of its rate or its p99. The lost zone, the reboot and the power cut met their aims, near and far. Hot rows spread in 3.5 s when near. When far, all eight stayed with one leader. [Later runs](bad-day.md) have the cause.

## Limits

- Senders that share a queue may each take the others' for distance. In the model, 16 of them still get the whole capacity, but answers take 350 ms in place of 160.
- From far away, a window at most doubles in a round of half a second. A sale that opens at 5,000 baskets a second on one new client has some refused in its first seconds.
- A gateway still tries a command of one slot again until its time is up.
