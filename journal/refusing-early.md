# Refusing reads early

Figures are from five cores of a 32-core machine whose load average was 40 to 100. The five nodes shared one core. "Before" is 0.2.0.

    go test ./lab/e2e -run '^$' -bench Overload -benchtime 1x

## The problem

At twice the capacity, the Go client's reads queued until they expired in flight, and the nodes spent themselves on answers that nobody awaited. Only writes had a limit.

## The steps

Single runs, with 25 reads to a write and a timeout of 500 ms:

| Change | Answered, of the peak |
|---|---|
| None | 15% at twice the capacity, and at four times |
| The writes' limit for reads too. It also counts replies whose callers have gone, and stays on while it is refusing | 53% and 49% |
| A true rate, in place of the larger of two periods' counts | 18% of the reads at about five times |
| While reads are refused, so are writes beyond 16 on a connection | 97% of the reads at about five times, and no unknown outcome |

**We had expected a limit for each connection to be enough.** But limits that follow delay compete, and the winner takes all. The writes, which cost far more each, rose to three times their share and took the whole core.
Refusing both kinds together keeps the mix that was offered. A few writes always pass, so a crowd that only looks does not stop a sale through the same gateway.

A read may join a queue of 400 ms. At 200 ms, a closed loop of 8,192 calls had some refused whenever the machine was busy.

## Where it stands

At four times the capacity, three runs of 6 s each, in turn:

| | Before | After |
|---|---|---|
| Answered, of the peak | 11, 12, 21% | 75, 78, 70% |
| Median time of a failure, ms | 614, 672, 770 | 0.3, 0.3, 0.4 |
| Its p99, ms | 1,884, 1,425, 1,196 | 533, 598, 549 |
| Writes left unknown | 20,135, 14,720, 6,610 | 1,868, 2,858, 2,646 |
| Backlog when the flood ended, ms | 574, 1,421, 545 | 197, 135, 248 |
| Elections | 0, 0, 0 | 102, 0, 106 |

**That misses the targets of 90%, and of refusing all the rest in 10 ms.** A burst is let through until answers have stayed slow, and at four times the capacity half a second of calls has been sent by then.
The nodes still answer those after their callers have gone. A deadline on reads, as writes have, would let them be dropped. We did not find out why two runs had elections, where the old client had none.

## A round trip is not a queue

The limit first counted a call's whole wait. With a round trip of 30 ms and a timeout of 100 ms, every answer seemed slow, and the calls on the wire alone were over the limit of 25 ms.
Five nearly idle nodes, offered 50,000 reads a second, had 38% refused for good. Now the socket's quickest answer is taken off each wait and added to the limit, and in the same run none was refused.

The login gives the first figure, since it has no queue of this client's ahead of it. We reasoned about the first call after an idle spell instead, but it may wait behind other clients, and would loosen the limit just when it is needed.
A login can be slow too, so the allowance is at most twice the queue's. The figure only falls, because a rise looks just like overload. So a path that grows much longer while its socket stays open is still taken for a queue.

## One client at a time at the node's lock (not kept)

Heartbeats queue for the node's lock with every client's connection. An earlier measurement had a second lock in front of it, for clients only, take a flood's elections from hundreds to none. We built that (2f57842), and could not repeat the gain.
`BenchmarkOverloadOfWriters` has 320 connections write for 8 s. Three runs of each, in turn:

| | Elections without | with | Thousand writes/s without | with |
|---|---|---|---|---|
| One write at a time | 0, 0, 1 | 0, 0, 0 | 11.0, 9.9, 11.5 | 13.0, 12.5, 11.2 |
| Pipelines of 50 | 82, 0, 0 | 0, 0, 30 | 36, 53, 54 | 39, 58, 55 |
| The same with `GOMAXPROCS=5` | 0, 0, 0 | 11, 102, 0 | 46, 46, 54 | 41, 49, 48 |

Most of these runs had no election without it, so this flood may be gentler than the earlier one. What elections there were came with or without it.
