# Checking every answer of an on-sale

## Problem

The sale makes 1.5M reads and 60,000 writes a second for up to 30 minutes, from many machines, and every answer must be checked.
A general linearizability checker needs the whole history in memory and may search for exponential time; `tutti chaos` uses one, on small
histories. The generator must also stay cheap, or it becomes what is measured.

## Options

| Option | Verdict |
|---|---|
| Porcupine on a sample of seats | leaves most answers unchecked |
| Give each copy seats of its own | exact and cheap, but blind to two clients talking to two leaders, the failure that matters |
| Check after a delay, once all overlapping writes have ended | simple, but buffers a timeout's worth of reads: 7.5M at 5 s |
| Keep proven bounds for each hold, and test each answer against them | chosen |

Only the last was built. It needs no search, because every value names the hold that wrote it and versions give the order.

For each hold the checker keeps when it had certainly begun, the earliest that it could rightly end (a release was sent, or its time ran
out unconfirmed), and when it had certainly gone. An answer can only tighten these, and a wrong answer makes them cross. Since they are
facts about times, answers may be processed in any order. An unknown outcome is one more bound: applied before it was reported, or never.
Its fan reads the seats at once and again 100 ms later, so that a change of mind shows. Ended holds are forgotten after 10 s.

Several copies each check their own holds as they go, and save about 18 bytes a request with `--record`. `tutti bench merge` replays all the
records through the same checker in order of time. Every rule compares a sending with an answer, so dating each sending earlier by
`--clock-skew` is enough to compare machines safely. The price is that, across copies, a read less stale than that skew is missed.

It does not check that a hold ends promptly, only that it never ends early. With a stock client a timeout is not final, so the hold stays in doubt.

## Evidence

- `TestEveryFlawIsCaught` runs a sale against eleven stores with one flaw each, and `TestCorrectStorePasses` against one that delays, reorders,
  times out and expires a group's keys one by one, as a correct store may. `TestSplitBrainShowsOnlyAcrossCopies` gives two copies a store each:
  both pass alone, and the merge finds the double sales.
- Two copies, 886,000 requests in all: 15.8 MB of records, merged in 0.4 s.
- `tutti bench --reads 200000 --writes 40000 --duration 100s`: resident memory every 10 s was 154, 214, 266, 316, 382, 396, 445, 447 and 452 MB.
  Generator, client and checker together took 6.3 µs of CPU a request, on a machine with a load average near 100.

## The schedule

Waits count from when a request fell due. Each worker's requests fall due together once a tick, 1 ms by default, and no thread spins. With
`GOMAXPROCS=2 tutti bench --duration 5s --seats 9000`, three runs each, on the same busy machine:

| Timer | Send lag p50, ms | p99, ms | CPU, s |
|---|---|---|---|
| `time.Ticker` (kept for systems other than Linux) | 0.44, 0.50, 0.43 | 1.15, 1.22, 1.17 | 1.75, 1.94, 1.96 |
| a timerfd, read through Go's poller | 0.08, 0.08, 0.09 | 0.34, 0.22, 0.36 | 1.69, 1.85, 1.82 |

Go's own timers would have added about as much to every wait as a hold takes. At low rates the tick stretches to the gap between requests:
at 100 a second that cut the CPU of a 5 s run from 0.57 to 0.26 s.

**A mistake.** Rates were first divided by the time spent sending. An overloaded cluster that answered seconds late was thus credited with
the whole rate offered. A sale now lasts until its last answer (`TestBacklogDoesNotCountAsThroughput`). Phases still count by when requests fell due,
so read their rates together with their latencies.
