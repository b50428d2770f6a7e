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

## Where that left it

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

## A window, and a short queue

    go test ./lab/e2e -run '^$' -bench 'Overload$|OverloadOfAHotKey' -benchtime 1x

Once the nodes were faster, the same benchmark answered only 11 to 15% of the peak. Over a quarter of the nodes' core went on gathering huge pages, which was mended separately and is turned off in this table.
The rest was the client's fault. Five nodes on one core each fall silent for over 100 ms now and then. The client took each silence for a failure, and let the whole flood in to wait for the next leader.

Single runs of 6 s at four times the capacity, with 25 reads to a write, each with the changes above it. The peak itself varied from 194,000 to 355,000 reads a second.

| Change | Reads answered, of the peak | Their median, ms | Calls that expired | Writes left unknown |
|---|--:|--:|--:|--:|
| None | 48% | 238 | 856,000 | 7,822 |
| A flood is refused during a silence too, and so is a call that would queue for half of its time | 62% | 215 | 229,000 | 5,275 |
| While calls are being refused, the queue is a twentieth of their timeout (a sixteenth was kept) | 78% | 27 | 75,000 | 2,559 |
| A node is sent 512 calls, and as many more as it has served in 100 ms | 113% | 28 | 6,600 | 1,297 |

In the last two rows, every unknown write was in the first second. With as many writes as reads, the window took those from 29,762 to 2,874.
A write gets its time to start only when it leaves the client. So it may now queue as long as a read, and a closed loop of 8,192 calls, half of them writes, had 1,717 refused where it had 25,000 to 33,000.

**Two mistakes.** The short queue starved a client with a round trip of 150 ms, because its calls also wait a share of that for a packet. The allowance for that then undid the gain: a flood slows its own logins,
their time passed for distance, and the median rose to between 119 and 467 ms. A login now counts for at most `Options.Quiet`.

| Four times the capacity, with all that was kept | Answered, of the peak | A failure's p50; p99, ms | Unknown | Backlog at the end, ms |
|---|--:|--:|--:|--:|
| Scripts on one key, with a timeout of 5 s | 108% | not taken; 123 | 0 | 329 |
| Half writes, in two runs. More of the cheap reads get through than in the closed loop | 196 and 198% | 0.2; 139 and 344 | 1,946 and 3,832 | 81 and 87 |
| Mostly reads, in two runs. The generator was 381 and 573 ms behind at its p99, on four cores | 76 and 77% | its own lag | 4,071 and 4,983 | 427 and 708 |
| Mostly reads, at twice the capacity | 87% | 0.2; 266 | 248 | 147 |

**So reads still miss the 90%, and over one refusal in a hundred misses the 10 ms.** A new client does not know a node's rate, and must let a burst in. It refuses the excess once it knows, some 100 to 300 ms later.

## A pause is not a rate

    go test ./lab/e2e -run 'TestARollingRestartFailsNoRequest$' -count 7

With those rules, and six copies of this test at once, 5 runs of 12 had calls refused at only 1,000 requests a second. We printed the limit's state at each connection's first refusal.
Five of six came from the rule about half of a call's time. Its rate included the silence of a handover: 9 answers in 548 ms made 543 waiting calls look like over 30 s of work, though the node served 32 in the next 20 ms.
Now the rate is taken afresh after 50 ms, beyond the round trip, in which nothing was served. A node that is already slow or flooded keeps its pauses in its rate, or each would let the flood in again.
The price is that a node which always takes over 50 ms between answers is limited only once they have stayed slow.

The sixth had another cause. A gap may count for only a quarter of the time that makes a node slow. But that time depends on the call, and a patient call's quarter was the whole of the next one's. Shares are now added up, in place of times.

## A short queue that empties

With faster nodes, four times the capacity was down to 64% of the peak, and over 130,000 calls expired in 4 s. A connection forgot its limit whenever it had no calls. A node that runs in bursts often clears a short queue,
and the whole flood was then let in again. These are single runs of 4 s, mostly reads, on a busy machine where the peak itself varied by a third. Each row has the kept changes above it.

| Change | Answered after the first second, of the peak | A refusal's p99 in the last second, ms | Unknown in the first second; later |
|---|--:|--:|--:|
| None | 37 to 68% | 508 | 4,908; 2,670 |
| The limit outlasts an empty queue, if a call was refused in the last 10 ms | 70 to 87% | 130 | 1,597; 0 |
| The same with 200 ms | 93 to 105% | 2 | 3,490; 0 |
| A first window of 125 calls, in place of 512 (not kept: it refused a distant client's calls at an idle node) | 121 to 160% | 1 | 3,183; 0 |
| All that is over the limit is shed at once (not kept) | 135 to 159% | 45 | 22; 0 |
| All that is over three times the limit is shed | 91 to 101% | 2 | 221; 0 |

A gap longer than the short queue still ends the limit, or a client that sends bursts would be refused for ever. With as many writes as reads, about 2,500 are still left unknown in the first second, and refusals have a p99 of 25 ms.

In the benchmark itself, with its first second, mostly reads got 88 and 102% of the peak, half writes 132 and 165%, and the hot key 135%. They left 578 and 5,323 writes unknown, 7,757 and 15,083, and none. A refusal's p99 was 87 to 614 ms.
**We guessed** that the window's 512 spare calls were what stayed unknown. With 16 during a flood, half writes left 6,228 to 29,604, so that was not kept. We later counted them: over 99% came in the first second. Of those, 71% were first attempts, mostly sent with 150 to 350 ms left, and the rest were retries.

## Three faults that an independent check found

| Fault | Mechanism | Change |
|---|---|---|
| After 1.5 s of overload, a client with bursts and a trickle refused 40 to 75% of its calls for ever, at an idle node | Only one long gap ended the limit, and the trickle left none. The rate counted the idle time too | Gaps add up. No call is refused a second later |
| A client that had loaded for a second had its batches slowed from 1.4 to 34 ms for ever | A wait added strikes 37 times as fast as good conduct removed them | Both go at one rate |
| 200 pipelines at a gateway with one processor took a sale from 8,000 writes a second to under 100 | 12,800 lines each tried every 10 ms, and each try asked up to 200 callers whether they had hung up | See below |

For the gateway we first blamed the questions, which were 79% of its time, and shared them among the commands that had been sent before. That alone did not end the collapse, since the walks of the list remained.
With tries that also back off, the sale kept 4,800 to 8,600 writes a second in all of 24 half seconds.
