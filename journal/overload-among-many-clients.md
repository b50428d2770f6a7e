# An overload among many clients

## The problem

[On separate machines](where-the-time-goes.md), five nodes that were offered 4,000 orders a second won 359, and a hot pool's leader made 14 syncs a second. One client had never shown that.
Eight Go clients do on one machine, with five nodes on four cores. Each is `shop -gateway ... -clients go -rates 2000 -turn-away -sell-out=false -watch=false` against one `tutti dev`.

Each node then made 5 to 12 syncs a second, every write timed out, and the cluster had not recovered 15 s later. The capacity is about 2,700 orders won a second.

## What was tried

The machine was busy, and the collapse is a matter of chance, so each change ran two to four times. They are in the order of our guesses.

| Guess | Change | Result |
|---|---|---|
| Clients get 10 ms between two looks at the other nodes' sockets | Rounds of 0.4, 0.5 or 1 ms | It collapsed in 4 runs of 6. The first run had been a lucky one, and misled us. |
| The same, by writes | A round has 32 or 128 writes | It collapsed in 3 runs of 5. |
| Leaders ask about overdue baskets too widely | Beyond 64 in a lease period, only the home's leader is asked | It collapsed in its one run. Kept, since it only removes work. |
| The goroutine that syncs starves | Clients wait for a lane one at a time | A dump had shown 32 connections queued at the lane's mutex. Syncs rose from 6 to 28 a second, but ticks then took 37% of the time, and it collapsed in 4 of 4. Kept. |
| Too much is let in | A node turns new baskets down while its lanes have a queue | Worse, since each came again and again. |
| The client lends its window too much room | Lend once, and excuse a basket for an outage only while others are answered | It collapsed in 4 of 4. |

Only then did we log the window, which we should have done first. It showed two faults.

1. **Each client took the others' queue for distance.** Its floor became 306 ms, and its target 479. The cluster gives a basket up after 350 ms. [That limit was known](overload-and-distance.md#limits), but a model whose capacity never falls had made it look harmless.
2. **Slow ensembles then counted as an outage,** and a basket that needs one takes no place in the window. So the window stood nearly empty while each client started all that it had.

## The design

No measurement of a client's own can tell those queues from distance. The least round trip to a node would, but a proxy hides it from the kernel, and a client that joins an overload never sees it.

So a node says so. A reply is *crowded* if its connection's last batch took over 10 ms, with its waits for a turn and for locks. Every 50 ms in which over a quarter of its replies were, a client shrinks its window of baskets by up to a quarter.
For the next half second it lends no room, and sees no outage. A window that is less than half full is left alone, so a modest client does not pay for a flood. So is one whose baskets take under 100 ms, since a noisy machine stalls for 10 ms whatever it is sent.

With 24 clients that still collapsed. Their first windows let in 3,000 baskets, which began again and again for as long as their callers would wait. So while over twice as many are under way as the window allows, holds older than 400 ms are called off.

## Results

| Clients, and orders offered a second | Before: won a second | Now | Now, if clients may queue at a lane |
|---|--:|--:|--:|
| 8, and 16,000 | 560 to 1,290, with most unanswered | 2,450 to 2,790 in four runs, all answered | 2,110, 2,330 |
| 24, and 14,400 | not run | 1,670, 1,840, all answered | 2,070 |

So the order at the lanes gains nothing for certain here, and nor did it with one ensemble. It is for a hot leader in a large fleet, whose replies are too few to shrink anybody's window.

## Clients that are all modest

The runs above gave each client a third of the capacity or more. With 24 or 100 clients that shared only three times the capacity, sales still **fell to nothing within two seconds,** and stayed there.
We had listed that as a fault of the least window, which was 16. Lowering it changed nothing. A log of all the windows together showed 5,000 to 18,000 baskets under way, of which under 1,000 had a place in a window.

1. No window was half full when the trouble began, so none gave way, and none counted as crowded.
2. A client that is not crowded takes an ensemble that is 50 ms late for one that is down. It lets that ensemble's baskets out of the window, which therefore never fills.
3. Only 15 to 30% of the replies said "crowded", even while a read took 500 ms. A connection that takes less than its share never waits for a turn.

Five nodes had two cores, and 5,000 orders a second were offered for 12 s. One client wins about 1,750 a second there. Each row adds a change, and has one or two runs on a busy machine.

| Orders paid for, in all | 24 clients | 100 |
|---|--:|--:|
| Before | 34 | 0 |
| The least window is 2 while the nodes are crowded | 49 | 1 |
| A modest window gives way too, once its answers take 200 ms. The node also measures Go's run queue | 13,100 | 21; 7,000 |
| The node measures that through a pipe instead | | 4,300 |
| It measures nothing new, and a reply of "late" counts as crowded | 13,700 | 4 |
| A tenth of the replies is enough to see no outage | | 6,600 |
| A window goes by the age of baskets that have not ended | 13,900 | 8,400 |
| **It does so before it lets any out** | 15,700 | 10,700 |

**Our wrong guess** was that requests waited unseen in the run queue. Both probes found under 20 ms there while reads took 130, so we removed them.
The fourth and fifth rows differ by chance: a collapse either begins in the first half second or it does not. Only the last two rows prevent that, since in a collapse no basket ends, and no answer has a time.

So the rule is now for each basket that needs renewing and has waited for no rival. If over a tenth of the replies are crowded, the client sees no outage. If the basket is over 200 ms old, and twice what it takes in calm, the window shrinks to what is under way, and then by up to a quarter.

An independent test then collapsed it again, with 100 clients and five nodes on *one* core, which sell 500 orders a second. A window that was empty for a moment went back to its first size.
And baskets that began again met their own old marks, so they counted as waiting for rivals, and their client as no longer crowded. With both mended, 3,300 and 3,800 orders were paid for there in 12 s, where 1,100 had been.
The first two or three seconds of such an overload are still largely lost, since 100 first windows let in too much before any basket is old.

The same test found what that rule had cost. A modest seller 110 ms away, whose baskets take 390 ms anyway, fell from 200 orders a second to under 40 beside another's overload, and stayed at 50 for ten seconds after it.
A window now remembers its *distance*, which is the quickest round that it has had on nodes that were not crowded. A basket is old only at twice that, and a second after the crowding ends, a window looks for its size afresh. That seller now loses nothing, and the 100 clients on one core win 110 to 520 orders in each second.
We first used the floor for this. But a floor can be measured in a queue, and the 100 clients then took themselves for distant.

    go test ./lab/e2e -run '^$' -bench OverloadOfOrders -benchtime 1x

It costs a single client nothing that we could measure. In three runs in turn, rueidis won 6,035 (5,950–6,223) orders a second at its peak before, and 6,005 (6,002–6,136) after.
On the far bad day the peak was 5,006 (4,755–5,473) and then 5,331 (5,246–5,371), and a lost zone's longest wait was 427 ms (359–1,398) and then 440 (418–612).

100 clients still sell only half of what one does, and 24 three quarters. We infer that this is the cost of their small packets. About 3% of their payments are refused at first, and must be sent again.

## Limits

The signal knows nothing of queues at followers or disks, so the window still measures its floor as before. Commands of one slot do not heed it.
