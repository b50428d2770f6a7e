# A hold ends whole

**The problem.** A request deleted only the expired keys that it met, and a new leader gave the rest 600 ms more. Our own [audit](audit.md) saw
half a hold, and we wrote it down as a known gap, since a confirm that names every seat is refused. That was a wrong guess. An independent review
then sold one seat of an expired pair with `MULTI`, and extended one with `PEXPIRE`. It also showed that an ensemble sweeps at most 25,000 keys a second.

Four things must hold together, with leaders' clocks up to 500 ms apart: a hold ends whole; never early; on the dot if its leader has not changed; and
at most 1 s late however often it has.

| Option | |
|---|---|
| Delete all the keys of a hold with the one that is met | Only reasoned about. It needs an index from timers to keys, and the write has no bound: a hold may have been made by a write of 8 MiB. |
| One replicated time, "expired up to" | Only reasoned about. A new leader's timer of 20 ms must end on the dot, and would carry that time past an inherited hold that still needs its allowance. Holding the time back instead makes new timers late for as long as any inherited hold lives, which is ten minutes. |
| A clock for each ensemble, which a new leader sets back by the allowance | Only reasoned about. It would need no mark on keys. But new timers are then stamped on the slow clock, so the next leader must set it back again, and a hold is 500 ms later for each change. It cannot catch up while an inherited hold lives. `PXAT` would be off too. |
| A replicated **horizon**, with one cutoff for a leader's own timers and one, 500 ms behind, for all | Chosen (3cd3659). |

So two kinds of timer cannot be avoided, and the bit that marks a rewritten key's timer as another clock's stays. A cutoff names the seqs that it applies to.
That keeps an earlier leader's cutoff apart from the next one's, and means that no timer is born ended, even if every clock goes back.

**The allowance is now 500 ms, not 600.** With clocks 500 ms apart, 600 ms made a hold 1.1 s late. The price is that nothing is spare: clocks that are trusted although they
are further apart can end a hold early by the excess.

**The horizon is a key.** As a field of the table it would have needed its own place in the digest, on disk, in seals, in repairs and in the record of uncommitted
writes. As an entry under a reserved name it has all of those already. The price is one name that clients may not use, and a second entry in each write that ends keys.

**Deleting stays replicated.** Each peer could drop ended keys by itself, which would save messages. We only reasoned about that: digests would have to leave out ended keys
as of one horizon, so every advance would have to find all of them at once. Instead the cap went. A node sweeps about 1,000 keys in each round of ticks, over all its
ensembles; before, it was 128 in each ensemble, with no bound for the node. A write that sets timers while a sweep is due pays for sweeping twice as many.

**`SCAN` and `DBSIZE` became ordinary reads.** If they hid a key by the clock alone, the next leader could show it again. `DBSIZE` leaves out keys that have ended
but are still stored, and counts those from a snapshot, outside the lock.

Five nodes and their load shared four cores, on a machine that was busy with other work. Each pair of runs was made back to back.

| | Before (b36bdf7) | After (3cd3659) |
|---|---|---|
| 1M keys of one ensemble end at one instant: time to sweep 95%, three runs | 41.0 to 41.1 s | 4.8 s each |
| `GET` of those keys meanwhile, median | 0.82 to 1.02 ms | 0.18 to 0.31 ms |
| The same, p99 | 4.6 to 5.7 ms | 2.6 to 4.5 ms |
| About 80,000 timers of 100 ms a second, for 30 s: keys stored, one run | 1,669,000 and rising | 20,000 to 113,000, with no trend |
| An on-sale of short holds, most of them abandoned: read p99, median of ten runs (range) | 3.8 ms (2.6 to 18) | 4.1 ms (1.7 to 5.6) |

The last row shows no difference that the noise does not hide. Its load, and that of the row before, on 64 ensembles:

    tutti bench --seats 30000 --hold 500ms --abandon 0.7 --release 0.1 --reads 30000 --writes 3000
    redis-benchmark -c 4 -P 16 -r 1000000000 MSETEX 4 '{t}a__rand_int__' x '{t}b__rand_int__' x '{t}c__rand_int__' x '{t}d__rand_int__' x PX 100

**The checkers.** All three had been written to let keys end one by one, and none does now. With the new model and workload, `chaos.TestSlice` on the old code (af427d5) breaks
"a hold ends whole" 3 and 7 times in its two halves. In the simulator, random runs alone caught 4 of 12 deliberate bugs about when keys end. Looking at a hold's keys just as it ends, and striking
its leader then, made that 6, though it lost one of the first four. Scripts catch all 12. The script for "a new leader's advance forgets the last one's" at first caught nothing, because it read
before the faulty advance was committed. And the script for a half-swept hold stopped catching its bug when repair was paced: the election then outlasted the
allowance. It now uses fewer keys, and fails if the election is that slow.
