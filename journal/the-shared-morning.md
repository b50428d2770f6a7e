# The shared morning, and the brake on floods

    cd bench; go run . -runs 1 -duration 30s -v morning

Unless it says otherwise, a figure is one run on a 32-core virtual machine that ran nothing else, with five nodes on 16 cores, four processors each, and TLS.
A range is that of the p99s of single seconds, without the first. Runs before the section on the brake had no pool.

## Where it stands

[Three runs of ten minutes](runs/release-0.5.0.md#the-shared-morning) came last. On a calm host 57 of 600 seconds were slow, and the worst had 42 ms. When the host was busiest, the bots got free again.

**It is still missed.** The bots are now [found at once](floods-and-large-sales.md). These are all seven short runs since, of 34 to 110 s. No answer was wrong, and 100.000% of the requests were answered in each.

| Run | Cores that the host stole | Hold p99 in the median second, ms | In the worst | Seconds over 10 ms | Outage, ms |
|---|--:|--:|--:|--:|--:|
| 1 | 0 to 1 | 11.0 | 38 | 21 of 36 | 293 |
| 2 | 0.1 | 9.3 | 32 | 16 of 36 | 307 |
| 3, in which the bots [got free for 5 s](floods-and-large-sales.md#wrong-guesses) | 0.1 | 8.3 | 533 | 14 of 36 | 547 |
| 4, with half the garbage, as are all below | 1 to 6 | 20.2 | 54 | 32 of 34 | 331 |
| 5, without huge pages | 0.1 to 0.4 | 7.4 | 49 | 10 of 34 | 272 |
| 6, with eight processors for a collection | 1 to 4 | 11.4 | 43 | 20 of 34 | 266 |
| 7 | up to 3, and 0.1 in its last 48 s | 12.4 | 54 | 72 of 110 | 321 |

| Slow seconds | Cause | What was done |
|---|---|---|
| Nearly all in which the host stole two cores or more, and many with one | The nodes use 13 of their 16 cores | The benchmark now prints the stolen cores beside each second, with the busiest node's own, and the bare sync |
| About two in three of those in which the pool's leader collects, at 11 to 32 ms | Marking takes 16 to 36 ms, on one worker. It takes as much processor time with next to no keys, so we infer that it goes on the 4,096 peers | Two things, below |
| The first, at 32 to 54 ms | The fans' handshakes, and the 25,000 to 52,000 writes that the bots make before they are slowed | Nothing more |
| Three from the node's waking, at 11 to 36 ms | Repairs. Each step holds all the lanes, and the pool's leader collects in most of these seconds. **We had blamed its processors,** but no function of a repair had 6% of its profile | The busiest node allocated 280 to 460 MB a second, since each key that `Table.Apply` stored put a kilobyte on the heap. It now allocates 110 to 210. The seconds are as slow as they were |
| The next three or four, at 12 to 50 ms | The leaderships go back | Nothing |

**A hot page was copied twice each time.** It was given two thirds more room than its keys need, but no page may keep over five eighths, so the same write took the room away again. In 8 s of a pool's writes its leader allocated 267 MB, and now 133.
In the morning that is 25 to 35 MB a second in place of 42 to 55, and a collection every 7 s in place of 5. The room now goes only to a page whose newest record has been replaced eight times in a row, so ordinary pages do not grow by it.

**A collection now borrows five processors** in place of two, which gives it a second worker. That rests on run 6 alone. There, three of five nodes last marked in 9 to 16 ms, and the pool's first three collections were no slower than the seconds around them. But its host was busy.

**Huge pages** still cost each second a copy of 5 to 25 ms on some node. Without them, the quiet seconds had 5 to 9 ms, and with them 4 to 11, so they stay.

### The outage

    cd bench; go run . failover

Under the full load, without bots, six freezes cost 232 to 274 ms, and six kills 242 to 306. The one over 300 ms came on a host that was stealing time. Nothing was changed. This is where the time went, in ms from the failure, for about 820 elections:

| | First | Last |
|---|--:|--:|
| The term ends, and the promises have come | 187 to 223 | 191 to 231 |
| A candidate has won | 192 to 227 | 200 to 245 |
| It has sealed a quorum, and serves | 203 to 237 | 221 to 281 |
| The last client has its answer | | 232 to 306 |

So three quarters of it is the term, which depends on where the failure falls between two heartbeats. Halving the rest would gain 30 ms. A busy host adds as much, which is why the morning passes 300 ms in about half of its runs.

## With the bots behind a gateway

This is from before frames carried a backlog. These are all five runs of 30 s that we made, on a quiet machine. Each node wrote down its CPU, collections, syncs and leaderships every second, and a bare probe of the disk ran alongside. No answer was wrong.

| Run | The bots were found | Hold p99 in the median second, ms | In the worst | Seconds over 10 ms | Outage, ms | Answered |
|---|---|--:|--:|--:|--:|--:|
| 1, with refunds by script | after 7 s | 4,522 | 4,915 | 29 | 5,048 | 99.5% |
| 2, the same | at once | 47 | 174 | 29 | 317 | 99.996% |
| 3 | at once | 15 | 81 | 25 | 287 | 100% |
| 4, without huge pages | never | 401 | 4,981 | 30 | 7,139 | 98.9% |
| 5 | at once | 11 | 33 | 18 | 310 | 99.999% |

The disk explains none of it. The slowest bare sync of a second took 3 to 10 ms nearly always, in quick seconds as in slow ones. It took 9 to 18 ms in the first second, and 26 once in run 4.

| Slow seconds | Cause | What was done |
|---|---|---|
| Before any run | **The pool's half of the load was not being sent.** Since claims have been guarded, the generator's releases got `GUARDED`, and it sent little else | It releases by version |
| All of runs 1 and 2 | Our first cure made each refund a script. Those took 13% of the pool's leader, and turns at its ensemble | It confirms with `CAS.SET`, which returns the version |
| All of run 4, and the start of run 1 | **No node took the bots for a flood.** They made 100,000 writes a second, and the pool's leader fell behind. We infer that a gateway's window keeps their backlog near what passes for usual, and that a few quiet periods then give them a pace of their own | The usual backlog now rises eight times as slowly. Run 4 came after that, so it is no cure (L26). The gateway sees the true backlog, and could say so in its frames |
| About half of those in runs 3 and 5, at 11 to 32 ms | The pool's leader collects for 30 to 50 ms, every 2 s where it used to be every 9 | Each write of a pool allocated a whole transaction. Without that, 120,000 of them allocate 140 MB in place of 235. The morning was not run again. Pages are three quarters of the rest |
| The first, at 33 and 62 ms | The bots make 50,000 to 60,000 writes before they are found | Nothing |
| From the node's waking on, at 10 to 32 ms | The pool's leader is at 2.7 to 2.8 of its three processors, and makes a third fewer syncs while it repairs that node | Nothing. In runs 1 and 2 the woken node was also set aside for its repairs, which has been mended since |
| One of 81 ms, in run 3 | The bots made 30,000 writes in it, as leaderships returned. We guess that their requests went to the woken node, which did not know them | Nothing |

Moving the heap to huge pages goes on all through so short a run, with copies of 5 to 20 ms on every node. Run 4 was meant to show what that costs, and shows nothing.

## Where it stood

The rest of this page is from before stock clients had to use gateways, and before [the brake lost its floor](floods-between-sellers.md).

**It was missed** by 23 seconds of 600 and by the outage. This is one run of ten minutes at 61e2c00, with three processors for each node. No answer was wrong.

| | Aim | Now | Before [the traces](#what-the-traces-showed), in 30 s |
|---|--:|--:|--:|
| Requests answered | 99.9% | 99.999% | 99.94% |
| Hold p99 in the median second, ms | | 4.5 | 93 |
| In the worst second | 10 | 266 | 373 |
| In the worst sale | 10 | 36 | 274, in another run |
| Seconds over 10 ms | 0 | 23 of 600 | 29 of 30, in that run |
| Read p99 in the worst second, ms | 10 | 52 | 96, in that run |
| Longest outage, ms | 300 | 368 | 458 |

All holds together had a p50 of 2.3 ms and a p99 of 5.5. The machine's floor, a bare round trip with a sync, had 0.54 and 1.1; on busier days its p99 was up to 4.4.
The five nodes had at most 8.2 GB resident. [What is left](#what-is-left) lists the 23 seconds.

| A way to pass on paper | Here |
|---|---|
| Refusing fans | Ruled out: waits count from the first attempt, and 99.9% must be answered |
| Averaging | Ruled out: the worst sale and the worst second are judged |
| Polite bots | Ruled out: they use rueidis |
| Labelled bots | **Not ruled out:** they have their own user, address and seats |
| Splitting the counter | Ruled out: there is one pool, and its sums are audited |
| Cheap answers | Ruled out: only winning holds count |
| Rehearsed heat | Ruled out: fresh keys, random openings, and no placed leader |
| Slow seat maps | Ruled out: the read p99 has the same limit |
| A kind test bed | **Not ruled out:** loopback, and about 130 pipelined connections of the Go client |
| Hoarding | Reported: the fans won 94% of the holds, and the bots 3,900 a second |

## The problem

Only 95% of the fans' requests were answered, the worst sale's hold p99 was 252 ms, and the longest outage was 1.46 s. The same load alone had 6.9 ms.
We had guessed that the bots' work on followers was the cause. Taking the morning apart found four others.

| Load | Hold p50, ms | Hold p99 | Read p99 | The generators' own lag, p99 |
|---|--:|--:|--:|--:|
| Fans alone, on 12M seats | 3.4 | 14 to 18 | 11 | 6 to 8 |
| Fans alone, on an empty cluster, as are all below | 2.7 | 15 to 22 | 12 to 14 | 8 to 12 |
| The rota and the window switched off | 2.4 | 14 to 16 | 12 to 15 | 10 to 14 |
| Also four threads for each generator, in place of 16 | 2.2 | 10 to 11 | 6 to 8 | 3 to 7 |
| Also four cores of its own for each | 2.2 | 7 to 11 | 3 to 7 | 2 to 5 |
| The same with three workers each, in place of two | 2.2 | 7 to 24 | 2 to 10 | 0.4 to 1.6 |
| Two workers, and bots that a trial held to 5,000 writes a second | 2.6 | 13 to 22 | 8 to 15 | 2 to 14 |
| The same at 20,000 | 3.4 | 11 to 17 | 5 | 2 to 3 |
| The same at 60,000 | 5.8 | 18 to 54 | 5 to 10 | 1 |
| The rota and the window as they were, on 12M seats. The bots got 56,000 to 75,000 | 13 to 20 | 48 to 229 | 27 to 639 | 4 to 7 |

1. **The generators were late.** Four of them had 64 threads on 16 cores, and eight threads were waiting for a core at any moment, though six cores were idle. Now each has four threads and three workers. The third worker costs the nodes a tenth more, for its packets.
2. **The window did not hold the bots, and fair shares hurt the fans.** The fans use most of a node, so every rule that makes the heaviest client wait is aimed at them. Even without those rules, the fans miss 10 ms unless the bots get under a tenth of what they ask for.
3. **The woken node never caught up.** See below.
4. **The client let a flood in again and again.** See [refusing early](refusing-early.md#a-short-queue-that-empties).

## Telling a flood from a sale

Slowing a client is easy. The hard part is to choose it, because whoever is slowed gets a backlog, and then looks like a flood for ever. We built three tests.

| A flood is a client that | The bots | The fans |
|---|---|---|
| has 64 writes under way for each processor, or uses two fifths of the processors (b90b6ce) | 1,000 writes a second, when it worked | A hold p99 of 5 to 9 ms in two runs of ten. In the others they were taken for the flood, and lost up to two thirds of their requests |
| has as many under way, or as much work waiting for turns | Never found in some runs, with 120,000 a second | 22 ms beside those. Taken for the flood at the pool's leader, which they overloaded by themselves |
| **has 32 under way for each processor, and at most four reads for each write** | Found within 0.1 s; 4,000 a second | 9 to 12 ms on a busy host. Not taken for the flood beside the bots, even when the host took a third of the time |

The first was meant to cover floods of reads too, and in `BenchmarkFlood` it met the aim for all six floods. But it left them 2 to 24% of their rate. And nothing that we could measure tells a large honest sale from a flood of reads.
So reads are left to [the rota](sharing-the-processors.md), which cannot make that mistake.

The brake that was kept (`fair/brake.go`) replaces the window, its gauge of latency and its two exemptions. It counts writes, not time: charges by the clock doubled under load, since they include waits for locks. A client that it slows keeps the most of three rates.

- **Its own.** That is twice the pace that it kept while it had no backlog, or a little more than any other address of its user. So a failover's backlog convicts nobody, and one of a sale's servers is not starved by the others.
- **A part of what it had.** That is half beside next to nothing, and a twentieth beside the morning's fans. With a fixed floor, 1,000 holds a second took a flood from 41,000 writes to 1,000, and would have done the same to an honest bulk load.
- **The headroom.** The rate rises while the process asks for under 60% of its processors, and falls otherwise. That counts a follower's work, the collector and the kernel, and also the wait for a core that another program has.

| Only reasoned about | Why not |
|---|---|
| Follow the latency of the modest clients | It needs their calm latency, which cannot be measured under a flood. The window had that flaw |
| Let a flood run free now and then, to see whether it has stopped | An honest backlog needs about a second to clear, and each such second is ruined |
| Trust the Go client, which limits itself | Bots can use it, and honest sellers use others |

**The cost.** An honest client that only writes, and opens with more than the node can take, is slowed like a bot until its backlog has gone. A flood that adds five reads to each write, or is spread thinly over many addresses, gets its user's fair share.
The first design also never slowed a flood again once the rate had grown past its bursts, since it adjusted only while somebody waited. A test of the model found that.

## A crowd of pipelines at the fans' own address

In `BenchmarkLeasesUnderFlood`, 2,000 connections filled five nodes on one core with 16,384 writes each, which is 2.7 s of work. A sale at the same address won 21 to 23 of its 50 writes a second, and 130 to 177 were left unknown.
Now a client may have a quarter of a second of writes under way, or 2,048. Beyond that, each of its connections starts four and waits for them, unless it is the Go client's, which callers share. The sale then won 46 to 48 a second, with none unknown.

## The woken node

With 12M keys, repairs after the freeze slowed to 1 MB a second and never ended. The node was set aside again and again. It reproduced on six cores, and with 5M keys it did not.
**We guessed** at the copying of pages for 4,096 drafts, and at the throttle's payment in advance. A profile showed neither: the node spent 75% of its time hashing buckets, and the leaders 1.5% of theirs.

A request that was overdue was sent again with fresh digests, which means hashing about 2,000 keys under all the lanes' locks. We infer that this kept the node from reading the replies, so they stayed overdue.
A repeated request now keeps its digests. The repair then copied its 100 MB in 4 s, where it had copied 63 MB in 13 s and not ended. An old digest can only cost time, since the digest of the whole table ends a repair.

The node also got its leaderships back one by one as they were repaired, and then stalled their clients with the other repairs. Such a handover now waits until the heir has pulled nothing large for a lease, or for 35 s at most.

## What we then suspected

By then a node had three processors, and half of the writes went to one pool. These are the hold p99s of single seconds, in ms.

| | Empty cluster, freeze of 3 s | 12M seats, freeze of 8 s |
|---|--:|--:|
| The first second | 98 | 88 |
| Beside the slowed bots | 8 to 13 | 9 in one second, and 34 to 120 in the others |
| While the node is frozen | 7 to 9 | 76 to 120 |
| After it wakes | 36 to 68 | 113 to 487 |
| The freeze's outage | 300 | 403 |

- **The first second** has the fans' 130 handshakes, which alone give 26 to 42 ms, and the 25,000 writes that the bots make before they are found.
- **The pool's leader** allocates 110 MB a second, against 25 on the others: 42 for pages, 29 for the pool's ledger and 22 for writes that it might have to withdraw. With 12M keys it collects every 1.3 s, for 80 ms on a busy machine,
  which matches the stalls in length and number. We infer that the collector's processor is one that it cannot spare. Before there were pools, and with four processors, 12M seats made no difference. None of this is a limit of the hardware.
  Trials of a fourth processor, always or only during a collection, gave no result, since the host took a fifth of the machine's time and they were cut off.
- **After the node wakes,** repairs and 820 handovers add to that. With handovers eight times as slow, an empty cluster had 7 to 40 ms, and with repairs as slow too, 9 to 26. That passes no more seconds in all, so neither was kept.
- **The outage** is a term of 219 ms and then 820 elections on busy nodes.

## What the traces showed

From here on, each node logged its collections and its longest steps second by second, and some runs had Go's execution trace. Every change was measured in single runs, on hosts that differed.

| Cause | Change | What it gained |
|---|---|---|
| **Moving the heap to huge pages** stopped each node for 10 ms, six times a second. We infer that the host was supplying a page that the guest had never used | A spare page is touched and freed first, on the same core, so that the copy gets that one | In a small C program, the copy took 1.2 ms in place of 5.4. In the node it gained nothing until the thread stayed on one core; then 174 copies took 158 ms, where 12 had taken 120. A few still take 10 ms |
| **Each confirm and release** rewrote a path of the pool's ledger | They are gathered in the pool's entry, as takes were | A take and a release write 4.5 entries in place of 7.1, in 7.5 µs in place of 12.4. A take alone went from 3.9 to 4.5 µs in that benchmark, where no two share a time |
| The leader's list of writes that it might withdraw slid along its slice | It keeps its memory | With the row above, the pool's leader allocates 44 MB a second in place of 117 |
| **The log's count of keys** held every lane for 3 to 11 ms, once a second | It locks one peer at a time | With all the above, seconds without a collection had 6 to 10 ms in place of about 20 |
| **A repair** hashed every key on both sides, and sent a third of them again | Its first pass sends the entries with later versions, and four bytes for each other key | 3,000 keys with 100 changes take 0.22 ms in place of 0.93 |
| Thousands of repairs began at once, and those that waited were sealed again and again | Each ensemble has its own time | With the row above, catching up takes 3 s in place of 9. Its seconds without a collection had 7 to 10 ms; all had been over 100 |
| **Collections** | Below | |

### The collector

After that, every slow second but the first was one in which the pool's leader collected. Marking took 60 to 75 ms, nearly all of it in finding and marking objects, of which 82,000 were the pages' own. The worker took 0.8 of the three processors
and the write barrier 0.4, from a node that needs 2.6. The rota then put the whole shortage on the busiest connections, which are the pool's.

| Hold p99 in a second with a collection, ms | |
|---|--:|
| Pages of 320 keys | 57 to 97 |
| The same with long rounds, and 3, 4 or 6 processors | 17 to 68 |
| Pages of 4,096 keys, marked in 20 to 28 ms | 29 to 48 |
| Pages of 2,048 keys, as are all below | 29 to 42 |
| Rounds of 0.5 ms during a collection | 11 to 27 |
| Rounds of 1.2 ms | 12 to 22 |
| Rounds of 10 ms | 15 to 23 |
| Rounds of 0.5 ms, and one more processor meanwhile | 12 to 20 |
| Rounds of 0.5 ms, and two more | 7 to 20 |
| Rounds of 1.2 ms, and one more | 9 to 12 |
| **Rounds of 1.2 ms, and two more,** on a calmer host, whose collections were not logged | mostly 6 to 8 |

Collections are also rarer: every 9 s in place of 3.3. A heap that grows slowly may now use 88% of its room in place of half, which can add a tenth to its peak, and a hot key's page gets more spare room.
Ten minutes with only that, and small pages, had 177 slow seconds on a busy host, and about 90 ms at each of 67 collections. Nothing else grew worse with time.

**The costs.** Processors are borrowed only where the process may run on more cores than it has been given. A node that has a machine to itself gets the row with 12 to 22 ms.
With larger pages, a backup that follows takes 5.7 ms in place of 1.0 to find 100 changes among a million keys, and 42 in place of 31 for 10,000. A repair by digests of 20 keys in 200,000 takes six steps in place of at most four.
The end of one timer costs 3.1 µs in place of 8.5, since large pages are searched in sections.

| Only reasoned about | Why not |
|---|---|
| Reusing a leader's pages, so that it never collects | Replies, scripts and subscribers keep slices of them for any time. One that was overlooked would give a wrong answer |
| Slabs of pages with a cleaner | With pages of 4,096 keys, 42,000 objects were left, and marking still took 20 ms |
| Letting the heap double | It nearly doubles the memory for a key |

**Wrong guesses.** We had blamed the amount of allocation, but a collection hurt just as much at a third of the rate. The sweep was no cause at this load. And we had not suspected huge pages or the log at all.

### Elsewhere

Two runs each, in turn. The later build also has other changes of the same day.

| | 167dc99 | 61e2c00 |
|---|--:|--:|
| Hold p99 at the full load, ms | 8.0, 5.6 | 6.3, 6.0 |
| The cores that it uses | 9.1, 8.4 | 9.6, 9.6 |
| Peak of writes, thousand a second | 368, 383 | 400, 372 |
| Unpipelined takes from a pool with a million claims, thousand a second | 68, 77 | 86, 89 |

We have not found why the full load uses more of the cores. The aims of 456,000 writes and 100,000 takes are still missed; [cheaper writes](cheaper-writes.md) and [pools](pools.md) say where that time goes.

## What is left

None of these is known to be a limit of the hardware.

- **The first second** had 88 ms. It has the fans' handshakes, and about 30,000 writes that the bots make before they are found.
- **Three seconds, 13 s after the node woke,** had 27, 266 and 97 ms. No other run had that. We guess that the frozen node had led the pool, and was handed it back; the run kept no logs.
- **About 17 of the first 150 seconds** had 10 to 18 ms. We guess at huge pages, into which the heap is then still being moved.
- **Two single seconds** had 29 and 48 ms, for no known reason.
- **The outage** was 315 to 383 ms in six runs. It is a term of 219 ms, and then 820 elections on busy nodes and the clients' search. Nothing was changed there.
- **A starved host** ruins it. While the host withheld two cores or so on average, runs with five and eight processors for each node answered only 85% and 79% of the requests.

## Tried without gain

| | Hold p99, ms, against 7 to 11 |
|---|--:|
| Three cores of its own for each node | 10 to 11 |
| Six processors for each node | 10 to 18 |
| Slices of 0.1 ms in the kernel's scheduler | No difference in `BenchmarkFlood` |
