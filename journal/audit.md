# An independent audit

An independent audit. It listed the promises ([docs/guarantees.md](../docs/guarantees.md)), and tested
the binary as a black box, with a recorder and a checker that share nothing with this repository but `client/`. That harness is not
kept here. **It found no acknowledged write lost, no stale read, no timeout undone and no view that went backwards.** It did find
the three gaps below.

## Method

Each node ran in a network namespace of its own, on one bridge, with a real disk.

- **Hot keys.** 24 groups of three, hit in bursts through raw connections and the Go client, also at deposed leaders. Every command
  of the interface that names keys, with expiries from 5 ms, and random transactions with and without `WATCH`. Porcupine checked
  values, versions, timers and the replies of `TTL`. A timed-out write had to apply before its client was told, or never.
- **A ledger** of pairs of keys, each written once and read back at the end, and again from a restore of the last backup.
- **Views,** polled on every node, and **minorities,** which had to acknowledge nothing and be silent after one lease.
- **Faults.** Kills of two, three and all; crash loops; freezes; rolling restarts; two-way, one-way and flapping partitions; loss of
  packets, and of large packets only; cuts between clients and nodes; slow and failing syncs (strace); old, empty and damaged disks,
  also with the only up-to-date peer hidden; `recover --lost` of dead and of living nodes; `remove`. Drains, rebalances and backups ran
  during them.

The checker rejects 14 hand-written bad histories at every start. With three old disks of five, which is beyond the tolerance, it
rejected all 24 groups, in both of two runs.

## Runs

| Commit | Nodes, ensembles | Episodes | Answers on hot keys | Unknown | Ledger writes | Result |
|---|---|---|---|---|---|---|
| 40fdb05 | 5, 32 | 37 | 110,973 | 2,555 | 16,801 | 23 groups pass; **one undecided** after 20 s, and not kept |
| 40fdb05 | 7, 32 | 35 | 143,317 | 2,009 | 20,503 | pass |
| 312ca38 | 8, 64 | 50 | 210,366 | 2,357 | 31,887 | pass |
| 312ca38 | 5, 32; mostly disks | 30 | 144,180 | 777 | 24,097 | pass |
| 312ca38 | 9, 48; healing after 1 s | 41 | 209,749 | 2,088 | 30,117 | pass |
| be0178b | 5, 32 | 65 | 201,007 | 5,101 | 32,822 | pass, after (1) |
| be0178b | 7, 4,096 | 4 | 117,632 | 612 | 20,119 | histories pass; (2) |
| be0178b | 7, 4,096 | 5 | 298,337 | 820 | 51,595 | pass, after (1); (2) |
| ae59d6f | 5, 32 | 65 | 209,413 | 5,142 | 32,739 | pass |
| ae59d6f | 7, 32; healing after 2 s | 59 | 230,777 | 3,305 | 33,546 | pass |
| ae59d6f | 5, 32; every disk wiped in turn, without waiting | 12 | 46,958 | 1,014 | 7,322 | pass |
| ae59d6f | the same, another seed | 2 | | | | no verdict: the wipes outran the repairs, the cluster stopped, and the harness hung |

In all, 403 episodes with a verdict, 1.92 million answers, 152,409 polls of views, 88 backups and 11 restores. Another 13 backups
failed at once, because they began as every node was killed.

1. The audit's own model was wrong. It rejected a transaction that set a key with a `PXAT` already past and then read it as absent.
   Redis does the same. The model was corrected, and the two saved histories pass.
2. The audit's limits of 45 s for health and 60 s for `remove` ran out. It had itself set `--max-moves 2`, with thousands of
   moves to make. In the second run it watched the queue, which fell steadily to nothing.

Direct measurements, at 312ca38:

- With 200 ms added to the syncs of three nodes of five, the fastest of 24 writes took 202 ms. With two followers slowed, 0.9 ms.
- Of 200 holds of 20 ms on a quiet cluster, none ended early or late.
- `TIMEOUT` took 0.5 s at a leader that was cut off, and 1.2 s with stalled followers. In the runs, 20 of 1,868 took over 1.5 s as
  the client saw it. Those runs froze nodes and dropped clients' packets; the 20 were not traced one by one.

Not tested: wrong or drifting clocks, power cuts that drop unsynced data, TLS and roles, full nodes, and more than nine nodes.

## Found

**ioredis 6.2 can sell a seat twice with `WATCH`.** With a `Redis.Cluster`, `watch('seat')` and `get('seat')`, which is null. Move
the leader with `tutti prefer`. Let another client `SET seat bob NX`, which succeeds. Then `multi().set('seat', 'ann').exec()`
succeeds too. Without the change of leader it returns null. The client sends the transaction to the new leader without its watch,
and that node cannot know. This case is since fixed; [others remain](../docs/guarantees.md#known-gaps).

**Keys whose hashes collide stop a repair for good** (since fixed). On five nodes, kill two followers. Write 70 values of 1 MiB to keys
`{t}N` for which `xxh3.HashString(key)>>48 == 0`. Start the two again: 45 s later they have not caught up. Kill the leader, and the
ensemble answers `CLUSTERDOWN` with four of five nodes up. The keys are one bucket at the finest depth, and a bucket goes in one
message, which `transport.MaxPayload` limits to 64 MiB. With 40 such keys, or 150 ordinary ones, the repair takes seconds. A cure is to
refuse a write that grows a bucket too far, or to send buckets in pieces.

**A timer gains 600 ms at each change of leader** (since fixed), if `INCR` or `KEEPTTL` rewrites its key in between.
After `SET n 0 PX 20000` and 30 restarts of its leader, each followed by `INCR n`, the key lived 38.0 s. Each change stays within
the promised second, but the sum does not. Holds made with `CAS.SET` are not affected.

Also, docs/testing.md said that the workload sends every command. It does not; guarantees.md lists the rest.

## Changes to fault tests

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| `loseTooMany` waits a lease (856998e) | Yes: a read within the lease is correct. | **Not quite.** It sleeps a lease after the restarts and the status, not after the kill: 437 to 593 ms unwatched, where 350 would do. With `time.Sleep(time.Until(killed.Add(lease)))` it passed 6 of 6. |
| Scenarios wait for a first hold | The earlier form was never committed. | Yes: it removes no check, and makes sure that there is a sale. |
| A slower link for the interrupted copy (de9777a) | Yes: it could fail before making its fault. | Yes: the same checks, and it still fails if the copy ends first. |
| Generations in seconds (7627d07, 0f8e7ad, 413f1e7) | No, but the design that it tested is gone. | The root's model went from "one more" to "more", which is all that safety needs. `operate_test` is stricter, and the simulator only got an argument. The decoder **lost its case** of a generation out of range: nothing tests one of 2^32, nor that `AcceptLoss` refuses one that is not newer. |
| The store's tests (1879905) | No: the store changed under it. | Stricter: the same crash points, and checkpoints too. Every file is still damaged. |
| Eight more moves with zones (7720a02) | Yes. Of 16,780 random rebalances with zones, 3 exceeded 1.2 times the test's bound. A min-cost flow showed that each was optimal. | **No.** Each of the 3 needed one more move, not eight. An allowance of one or two would pass them all. |
| `checkBoot` in the simulator (9541808) | Yes: a refounding also drops keys. | **No.** It now excuses any peer that boots with a newer view and no mark, whether or not that view retires it or refounds. |
| The fleet's replacement may take 25 s, not 10 (de9777a) | No: moves were slowed on purpose. | Looser, in a limit on speed only. |
| A retiring leader's test, deleted (eab5da6) | It went with the code that it tested. | No safety check was lost. |
| The client's clock (dd2b97b) | No: the allowance for drift grew. | Yes: it fails if the allowance is cut from a tenth to a twelfth. |
| Damaged disks in `tutti chaos` (9405eb2) | By its diff, yes: damage could outlive its episode and add to the next one's. | As strict within an episode. Damage that lies unnoticed for longer is no longer tried. |
| Pipelines in the checker (16a82de) | It could run out of time. | Stricter: it adds a constraint. |

Since the audit, `loseTooMany` counts its lease from the kill, the allowance with zones is one move, `checkBoot` excuses only a
retirement or a refounding, and both checks of generations have tests.

Ten of the deliberate bugs in `test/mutants` were run, on durability, quorums, leases and expiry. All ten were caught.

# A second audit

By somebody else who wrote none of the code, at 0453978, with the first audit's harness, reviewed and extended. **It found no
acknowledged write lost, no stale read, no `TIMEOUT` or Go client's timeout undone, no missed watch and no view that went backwards.**
It found one regression, for stock clients.

## Runs

The faults and checks above, with drains and rebalances on seven nodes, and backups during them:

| Nodes, ensembles | Episodes | Answers on hot keys | Unknown | Ledger writes | Result |
|---|---|---|---|---|---|
| 5, 32 | 42 | 123,058 | 2,704 | 19,530 | pass |
| 7, 32 | 39 | 155,736 | 1,826 | 22,609 | pass |
| 7, 32 | 34 | 135,530 | 1,525 | 20,954 | pass |
| 5, 32 | 42 | | | | ledger, views and restore pass; **hot keys undecided** (1) |
| the same faults | 42 | 122,329 | 2,769 | 19,455 | pass |
| the same faults | 42 | 124,507 | 2,642 | 19,561 | pass |
| 5, 32; slow syncs, loss and handovers | 22 | 58,241 | 1,042 | 8,698 | pass; none of 174 `TIMEOUT`s took over 1.5 s |
| 7, 4,096 | 2 | 92,021 | 140 | 16,256 | pass |

Each run but the last ended with a restore. Two backups failed, because they began as every node was killed.

1. The checker was still searching after 90 s, when the run's time ran out, and the history was not kept. It had rejected nothing.
   It now hashes its states; in the two repeats the slowest group took 22 s.

**Reads that pass a write (ddfa01d).** Syncs stalled on three nodes of five, so that a leader kept its lease and could not commit.
Each trial was one write of two keys: raw, pipelined with a read, in `MULTI`, or through the Go client with a timeout of 5 ms to 3 s.
Other connections read throughout, read at once after the answer, and watched. Meanwhile the leader was left alone, killed, stopped,
frozen, cut off or told to hand over, or the stalled nodes or all were killed.

In 56 rounds there were 1,432 trials and 368,370 reads. Of the writes, 380 got `TIMEOUT` and 319 the Go client's `ErrUnknown`; reads had
passed 639 that applied without an acknowledgement. All 807 watches that had seen the old value of a write that applied aborted their
transactions, and all 38 answered reads behind a connection's own write agreed with its outcome. In one round the harness hung on its
own `strace`, which was ended by hand.

With three disks of five wiped, four times: service stopped until `recover --accept-data-loss --yes`, and no version was repeated.

**The harness can fail.** It rejected all 24 groups with three old disks, twice. It caught each of four deliberate bugs in its first
round or two: passing a write after `TIMEOUT`, passing one after the Go client's deadline, passing the connection's own, and a watch
that takes an uncommitted version.

Not tested: as in the first audit, and stock client libraries.

## Found

**Since ddfa01d, a resend and a read may not settle a stock client's hold.** Bob holds a seat. Delay the syncs of three followers by 1 s.
Send Bob's `CAS.DEL`, and on another connection `CAS.SET seat 0 hold:ann PX 600000`. After 500 ms, the timeout that clients.md
recommends, drop that connection and follow its pattern: the resend gets null, and the read says `hold:bob`. Then both writes commit,
and Ann holds a seat that she was told she had lost. The history is linearizable, and nothing is sold twice.

| Build | Wrongly settled |
|---|---|
| before ddfa01d | 0 of 6 |
| 0453978 | 12 of 12 |
| 0453978, where a write without `TUTTI.BY` never passes: `&& (!writes \|\| c.startBy != 0)` on `MayPass` in `conn.try` | 0 of 6 |

The last build also passed 15 rounds of the trials above. Its speed was not measured.

## Changes to fault tests

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| Crashes during a checkpoint (eed85cd) | It was too weak: since 2b210d6 it waited for the checkpoint before each crash. | Stricter. The same draws and checks; only a crash inside one `Link` is left out, which deadlocks the test's file system. |
| The simulator's joiners (0453978) | Yes: they started from metadata that a real joiner cannot use, which hid a bug. | Stricter. The new regression test fails without the fix. |
| `TestRootThatGrowsOntoALostNodeCanBeRefounded` (0453978) | Its premise is gone: the root no longer takes in a node that never ran. | Yes. It still requires a stuck root, and ends with the same checks. |
| `stallInit` (0453978) | Yes: it could kill a node before its claim was granted, and then `init` is right to fail. | Yes: no check changed, and 10 runs of 10 passed. A small race remains, since the greeting waits for the save and not for the claim's reply. |
| The default lease of `tutti chaos`, 500 to 350 ms (0453978) | No, but it was not the lease that ships. | Stricter: a minority must be silent sooner. `chaos.TestSlice` keeps 500 ms. The figures in [chaos.md](chaos.md) predate the change. |
| Reads that pass, in the simulator (ddfa01d) | No; the change only adds. | Yes: no check is removed, and half the requests go the old way. The new script fails if a timed-out write is passed. |

No test in `internal/resp` fails if a read passes its own connection's write. `chaos.TestSlice` failed with that bug in both of two runs.

# A third audit

An independent audit at 3b7bcb3, after the fixes for the second, with the same harness. The promises were
those of [guarantees.md](../docs/guarantees.md), which covers the README's. **No check failed, none was undecided, and no run was repeated.**

| Nodes, faults (32 ensembles) | Episodes | Answers on hot keys | Unknown | Ledger writes |
|---|---|---|---|---|
| 5; the mix above | 41 | 118,382 | 2,589 | 19,737 |
| 7; the same, with drains and rebalances | 34 | 132,759 | 1,366 | 20,879 |
| 5; slow syncs, partitions and handovers | 17 | 59,341 | 237 | 10,716 |
| 7; one node declared lost as two more are killed or frozen | 20 | 121,600 | 654 | 15,476 |
| 7; two declared lost that run on, half the time with a third killed | 8 | 107,593 | 417 | 18,327 |

Each ended with a restore. One backup failed, because it began as every node was killed. Ten `TIMEOUT`s took over 1.5 s, all in runs
that freeze nodes; the harness does not tie them to a freeze. In the two runs without freezes none of 190 did, and a probe measured 1.2 s.

- **Resends now settle a hold:** 14 of 14, as `CAS.SET` of one key or two, `SET NX`, `MSETNX` and in `MULTI`. The build before the fix failed 8 of 8.
- **Reads that pass a write:** 37 rounds, 965 trials and 238,570 reads; no timeout was undone, and no watch was missed.
- Three disks of five wiped, twice: service stopped until the operator gave up the data, and no version was repeated.
- 26,000 further seeds passed: `go test ./internal/sim -run 'TestSeeds$' -from 7000000 -seeds 26000`, run in two parts.
- **The new tests can fail.** Without the fix to resends, or with a read passing its own connection's write, the test in `resp` fails.
  Seed 287763 fails without the fix to clocks, and 182797 and 473425 without the fix to moves. No existing test was changed.

**Found:** guarantees.md said that a lost node that reaches the cluster is refused. One that never stopped is not: with a third node down, both
ran on for the 4 s observed, in four trials of four. A node stops when it has been removed, and since 3b7bcb3 the root may count on it until then.
Nothing was lost, and the page is corrected. The fixes to clocks and moves are guarded only by those seeds, which will silently stop
reaching them if the simulator draws its faults differently.

Not tested on real processes: wrong or drifting clocks, so the fix to clocks; lists shorter than five; power cuts that drop unsynced
data; stock client libraries; credentials; more than 7 nodes or 64 ensembles. Nothing shows whether the last two runs reached the new branch in `viable`.

# A fourth audit

An independent audit at c2bfa35, with the same harness, against [guarantees.md](../docs/guarantees.md).
**On real processes no check failed, none was undecided, and no run was repeated. Reading the fix led to one safety bug, below.**

| Nodes, faults (32 ensembles) | Episodes | Answers on hot keys | Unknown | Ledger writes |
|---|---|---|---|---|
| 5; the mix above | 42 | 123,858 | 2,682 | 19,869 |
| 7; the same, with drains and rebalances | 35 | 136,618 | 1,428 | 20,596 |

Each ended with a restore. One operator's command failed and was not traced. Three `TIMEOUT`s took over 1.5 s, in runs that freeze nodes.
Reads that pass a write (37 rounds, 244,616 reads), six resends and two losses of three disks passed too.

**Found: a root's decision that is held back outlives its term.** A handover parks the write, and the leader pauses. The heir leads,
decides and crashes. The old leader wakes, hears nothing of this, is elected again within the request's 1.2 s, and the parked write starts.
In a scripted simulation it undid an acknowledged setting, and gave version 3 of a view two lists, `[2 3]` and `[1 2]`, which the
simulator's own checks did not notice. It is older than 6913688, and present at fe77527. With probes for it, 8,000 seeds never reached it.
A write that does nothing outside the epoch that decided it passed both scripts and 6,000 seeds, and landed in 5438d43.

| Change to a fault test | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| The simulator's swap (6913688) | Yes. In seeds 758136, 881714 and 903350 it put a node that never booted into the root's view. The planner takes in only nodes that it hears, and a refounding only those that answer. | Yes: no check or draw changed, and it still takes nodes that ran and are down. Seed 996826 has another cause, and still fails. |
| `TestALostMemberThatAnswersCanCarryARepair` (6913688) | No, but the rule that it tested changed. | For `viable`, yes: it fails without either condition. It does not check what `begin` and `review` pass in, and `review` no longer asks the root to hear a lost member of its own. |
| The script of a held-back decision (fe77527) | Yes: it passed without the fix. | Stricter: it now fails without it. |

Not tested on real processes: fe77527 and later; otherwise as in the third audit.

# A fifth audit

An independent audit at fe77527, with the same harness and faults, against the brief's four promises and
[guarantees.md](../docs/guarantees.md). **Every verdict of the harness passed, none was undecided, and none of its runs was repeated.**
The fourth audit's stale root decision is present in this commit, and the harness does not show it.

| Nodes, faults (32 ensembles) | Episodes | Answers on hot keys | Unknown | Ledger writes |
|---|---|---|---|---|
| 5; the mix above | 41 | 122,476 | 2,650 | 19,790 |
| 7; the same, with drains and rebalances | 34 | 134,883 | 1,243 | 21,477 |

Each ended with a restore. One backup failed, because it began as every node was killed. Two `TIMEOUT`s took over 1.5 s, in a run that
freezes nodes. Reads that pass a write (37 rounds, 908 trials, 226,541 reads), six resends and two losses of three disks passed too.
Reading the commit found nothing unsafe. Its new test, and the script that it changed, each fail without their fix; the old script did not.

**Found, in the tests: a dead cluster's views are still watched.** `operate.TestARestoreKeepsExpiriesAndNeverRepeatsAVersion` failed 4 of
103 runs, up to six at once, with "views never go backwards". `Cluster.Kill` gives up the ports, but `devtest.Launch` polls them until the
test ends, and takes the next cluster there for its own. Forced to reuse the ports, it failed 3 of 3 in the same way. The watch should end
before the ports are given up. An earlier batch of ten also failed, and its message was not kept. None of the 103 said "still has a majority".

**Again at 5438d43,** which fixes the stale decision, every verdict passed: 76 episodes on five and seven nodes, 255,755 answers,
4,090 unknown and 41,227 ledger writes; 898 trials of reads that pass a write, six resends and two losses of three disks. One backup failed
as before, and six `TIMEOUT`s took over 1.5 s, in a run that freezes nodes. Both cases of the fix's test fail without it.

Not tested: commits after 5438d43; memory and disk limits; otherwise as in the third audit.

# A sixth audit

An independent audit at 5438d43, with the same harness and faults, against the brief's four promises and
[guarantees.md](../docs/guarantees.md). **Nothing wrong was answered, but the run on five nodes failed: one group of 24 was undecided after 60 s.** No run was repeated.

| Nodes, faults (32 ensembles) | Episodes | Answers on hot keys | Unknown | Ledger writes | Result |
|---|---|---|---|---|---|
| 5; the mix above | 42 | 123,112 | 2,507 | 19,761 | 23 groups, ledger, views and restore pass; **one undecided** |
| 7; the same, with drains and rebalances | 35 | 136,787 | 1,610 | 21,330 | pass |

That group's history of 5,374 requests was kept. Its set of possible states grows to 67,107, and the checker compares them pair by pair.
With the same rules and the states in a hash set, it is linearizable, in 1.2 s. That checker still rejects the 14 bad histories.
The unchanged checker had not finished after another 90 s.

**A later, independent check settled it: the history is linearizable.** One recheck during the audit had printed "Illegal", which nobody
had explained. A saved history counts time from the run's start but keeps `PXAT` and `EXAT` as times of day, so a recheck must be given that
start, in nanoseconds. It reads anything that is not a number as 0.

| Start given | Unchanged checker | With a hash set |
|---|---|---|
| The one in the run's log | **linearizable**, in 135 s (the run allows 60) | linearizable |
| 0, a word, or the same in seconds | Illegal; the output is that recheck's, byte for byte | Illegal |
| 2, 10, 20 or 1,000 ms too early or too late | not run | Illegal |

So the verdict follows the argument, not the checker. The recheck stuck at a key that was set until 1,677 ms into the run and found absent at
1,693 ms; with a start of 0, it had 57 years to live. Which wrong argument was typed is not recorded. Besides, the order that the search found
has all 5,374 requests, respects real time, and replays one state at a time with no search. Of 20 stale reads planted in this history, one at
a time, the faster checker rejected all. The 67,107 states come from a run of writes with unknown outcomes, 101 to 105 s in.

One backup failed, because it began as every node was killed. Two `TIMEOUT`s took over 1.5 s, in a run that freezes nodes. Reads that pass
a write (37 rounds, 916 trials, 238,242 reads), six resends and two losses of three disks passed. Reading the fix found nothing unsafe:
a skipped decision ends as `Done`, but its term is stopped before it can be acknowledged. Both cases of its test fail without it.

Not tested: the stale decision on real processes, which nothing shows that the harness reaches; later commits; otherwise as in the fifth audit.

# A seventh audit

An independent audit at dc542bd, with a new harness and its own list of promises. **No acknowledged write was lost, no read was stale and
no seat was sold twice. It found that the seats of a hold expire one by one,** which [guarantees.md](../docs/guarantees.md#known-gaps) now says.

A run has five processes, then seven, and 16 episodes: kills, freezes, three shapes of partition, a rolling restart, kills of all, old and empty
disks, overload, and a rebalance and a drain under faults. Pipelined sockets, the Go client, go-redis and rueidis write 0.5 to 1 GiB, which
is many checkpoints, in values of up to 1 MiB and with timers from 1 ms. Runs come in pairs, one with TLS, at 64 to 4,096 ensembles.
Each ends with a kill of all and a read of 40,000 groups of keys.

| Pair | Seed | Requests recorded | Result |
|---|---|--:|---|
| 1 | 1 | 2,683,447 | **failed:** seven groups showed half of a pair of keys, and one was undecided |
| 2, with a timer for each key | 1 | 2,712,714 | pass |
| 3 | 2 | 2,716,912 | **failed:** one group was undecided |
| 4 and 5, with a better search | 1, 2 | 5,228,266 | pass: all 160,000 groups, each run's in under 5 s |

Pairs 4 and 5 had 6,849 final timeouts, 112,305 writes on connections that broke, 75,476 reads within 10 ms of an expiry, 42,727 pairs of
seats sold by stock clients, 3.3 million counted increments under overload and 2,388 samples of views. Nothing was answered without a majority,
the 2,649 `TIMEOUT`s there came within 1.5 s, and rolling restarts failed no call of the Go client. Expiry was exact before the first fault.
The checker rejected all 400 errors, of ten kinds, planted in those records. A build whose checkpoints keep a key's oldest change
failed at the first restart.

**Found: half a hold.** A request deletes only the expired keys that it meets, and a new leader gives the rest 600 ms of grace. Pairs 4 and 5
saw it in 34 reads. It is within the promise for each key, and the confirm is refused:

```
CAS.SET {r}a 0 hold:ann {r}b 0 hold:ann PX 100    1
CAS.GET {r}b                                      absent, at 110 ms; then SIGTERM to the leader
CAS.GET {r}a {r}b                                 hold:ann, absent
CAS.SET {r}a 1 sold:ann {r}b 1 sold:ann           null
```

**The checker changed twice.** It first assumed that a pair expires at once. It now lets one key go first, as
`internal/history` does, but only once the timer is due and after the first fault. And Porcupine ran out of time on two groups with over 30
writes on broken connections. A search with the same rules, which tries few such writes first, finds both saved histories linearizable.

**An independent check of both changes** found the search sound (it agreed with Porcupine on 143,058 random histories, 26,713 of them illegal), and
that half a hold breaks no promise, since timers and their 1 s of grace were always stated for each key. But the model was too lax: a write on a broken
connection, or a slow read, could fire a timer before it was due, which hid planted early expiries and, since the change, torn pairs; `internal/history`
also missed a live hold that an abandoned one takes over, and no longer does. With that gap closed in the audit's model, all 16 kinds of planted error were rejected, and a
further pair at d0400a2 passed (seed 1, 2,600,603 requests), as did one with the model unchanged (2,566,019).

**The second audit's harness** passed four of its five parts. On five nodes one group of 24 was undecided after 60 s, as in the sixth audit;
that audit's faster checker finds its 5,371 requests linearizable. Five `TIMEOUT`s took over 1.5 s in that run, which freezes nodes.
On seven nodes one backup failed: it could not reach a node as an episode that loses one began.

**Again at d0400a2,** one pair with seed 1 passed: 2,698,077 requests, 80,000 groups and 200 planted errors.

| Change by others | Verdict |
|---|---|
| `Result.blame`, 126a05e against 52de5bc | As strict for real outages. In 2,000,000 random timelines, every overlap of over 100 ms counted whole, and no gap lost all blame. It spares only an episode that a gap touches for at most 100 ms. |
| `test/mutants`, since 52de5bc | As strict. Every suite must first pass without a bug, and a timeout is still not a catch. Three new bugs were tried, and each was caught by the test meant for it. |
| `readFrames`, fec9393 | Read; no bug. A buffer that grew for a large frame stays while the stream is busy, so one turn at the lock can then exceed 128 KiB. |
| The client's limit on writes, 8f521f9 | Read; nothing unsafe. Only `TRYAGAIN` counts as a refusal, so `MOVED` and `CLUSTERDOWN` still lift the limit. If an overloaded node stalls, new writes get `ErrBusy` instead of waiting for its heir. |

Not tested by the new harness: loss of unsynced data, clocks, memory and disk limits, damaged disks, backups, `recover`, `remove`, roles,
redis-py and ioredis, and more than seven nodes.

**The stricter models were checked in turn.** On 153,652 random histories `internal/history` (9f582a2) accepted nothing that it had rejected before, rejected none of
the 69,183 correct ones, and caught 1,038 more faulty ones; the audit's model did likewise on 37,966. Both still count the timer of a slow or unanswered write from when it
was sent, and so would miss such a hold's ending early. The README's commands were followed from a clean clone, and did what it says.

# An eighth audit

At bb6c7fa, **no promise that was checked was broken.** The seventh audit's harness with its stricter model (seed 1, plain and TLS, one run each) passed: 2,675,287 requests, 80,000 groups, 200 of 200 planted errors caught. What it does not test is listed above.
A new test opened 599,970 connections, plain and TLS, through 77 graceful stops of one, two or all five nodes. Every error had a documented code, and 32 connections got the new `CLUSTERDOWN`. All 332,767 acknowledged writes were found, and none of 2,553,642 "not applied" or 276,680 unanswered ones; 392 timed out, and all of those had applied.
The changes since d0400a2 were read, and no bug was found. The ports of e8dea3f loosen no check, and its test fails without the fix. `TestRunningOutOfTimeIsNoPass` is as strict as before, and fails if either the partial or the last search takes running out of time for a pass.
One test is weak: `resp.TestAClientAcceptedDuringShutdownIsToldSo` rejects the old reply, but passes if the node hangs up without any.

# An independent check of the changed tests

Somebody who wrote none of them read every fault test, checker, workload and deliberate bug that was changed or deleted from af427d5 to 13fb280.
Reading does not show that a test has stopped reaching its bug. So each old deliberate bug was run against every old script, before and after, and the two lists of
failing scripts were compared. Each newer bug of the simulated packages was run too, and its first failure read.

| Loosened, or no longer testing anything | Why | What was done |
|---|---|---|
| `TestSeedsThatOnceFailed` | The world draws its faults differently. With three of their bugs put back, the first eight seeds all passed; 208478 passed without its fix when it was added. | The seeds stay. The three bugs are in the catalog, and the two that had no script have one. |
| `TestLateSealTakesNobodyBack` | A replayed seal no longer brings keys, so it passed with `seal-goes-backwards`. | A second script, in which the keys come back to what the seal describes. |
| `TestSweepGivesInheritedHoldsTheSkewAllowance` | The allowance fell from 600 ms to 500, and its sweep comes at 510. It passed with no allowance at all. | Its sweeps are prompt. |
| `TestARestartedLeaderBindsNobody` | It had no limit on time, and passed with its bug. | It allows one lease. |
| `TestARootLeaderThatReceivesNoDataGivesWay` | Without `CheckLinks` the node is now found slow instead. No test caught that bug. | It checks the reason. The script that e3489db replaced is back as well. |
| `TestACandidateDoesWithoutAPromiserThatGoesSilent` | A second round of confirming now does that job. No test caught `silent-promiser-kept`. | A script in which the source of a fetch goes silent. |
| `thin-link-returns` | One script caught it by chance, and then none. | `TestANodeWithAThinLinkStaysAside`. |
| `stranded-write-of-any-epoch` | No script caught it, nor the fixed slice. | `TestALaterSuccessorSettlesNothing`. |
| The limits in `endure.go` (a79fa16) | Every lost node raised them, for ensembles that it was not in too. | Only an ensemble's own members count. The other three corrections are right. |
| The store's crash tests | Checkpoints used to run beside the commits, and the tests now wait for them. | `TestCrashWhileCommitsOverlapCheckpoints`, with a deliberate bug. The test of an unsynced manifest got one too. |
| The gateways' callers (e47d871) | Their pipelines left the contended rows, and lost their reads of two keys, because the checker ran out of time. | 9af39a5 undid that meanwhile, with a faster checker; see below. |
| `TestUnknownIsFinal` (9da7d56) | It keeps its old window of 250 ms, which is as strict, but left the new default untested. | A test at the default, on both sides of the age at which a write waits for a fresh reading. |
| `TestHiccupsMakeNodesPatientForAWhile`, from 70 leases to 1,030 | False alarms are remembered for longer, by design. | The 70 leases are back for smaller hiccups, with a deliberate bug. |
| `TestHeartbeatsRenewOneGrant`, from half a period to a sixth | Terms are shorter, by design. | A fifth, which is what the shortest term allows. |
| `TestTwoWrongClocksCannotVouchForEachOther` and `TestCollidingKeysNeverOverfillAPart`, deleted | Their mechanisms went, but not their hazards. | Both are rewritten for the new ones. |
| A slow disk's node leads again after 25 s, not 3; a lone peer holds 36 MiB, not 4 writes | Both follow a documented change of design. The 3 s still hold for late acknowledgements. | Left. |
| `checkSubscribersArrive` first waits for quiet | A move may be under way. A cluster that is quiet gets no more time. | Left. |

The models of expiry in `history`, `onsale` and the simulator are stricter than before, and so are chaos's verdicts. The new kinds of fault make each old one rarer in the
fixed slice. The two scripts that step a clock still work: one steps it before the first census, and the other was mended in a14ada5.

**Two tests failed.** Seed 5510, one of 15,000 fresh ones, found a bug in elections that the unchanged checks find too; see [bugs.md](bugs.md). With the fix, seeds 1,501 to 21,500 pass.

This check had put some of the gateways' pipelines back too, and `tutti chaos --gateways 2 --duration 90s` then left one row undecided in each of seeds 1 and 2, with ten timed-out writes at once.
**The faster search of c717923 is sound,** and finds both rows linearizable in 1 s. In 239,199 random small groups it accepted none of the 108,636 that Porcupine rejects. It missed 260 legal ones, which Porcupine then decides.
At 43aba76, with the whole workload back, both seeds pass (105 faults, 1,815,670 requests), and so do the simulator's seeds 21,501 to 33,500.

The new tests and the fix to elections were written by this check, and have had none of their own.

# An independent review of the last changes

Somebody who wrote none of them read the changes from 13fb280 to b665070, and the tests that the previous check had changed; no limit, workload or seed was loosened, and no way to a wrong answer was found.
One client test went with the backlog that it tested, and the chaos tests' clients were given more threads after failures, which makes a starved client rarer there.
Simulator scripts showed two faults at 775fba9: once all five peers have stood in vain, two that never hear promises take every turn again, and the three sound ones had no leader for the 500 leases that we watched.
And the pacing of campaigns takes slow disks for a lack of CPU: with three nodes, 4,096 ensembles and syncs of 100 or 180 ms, the last failover after a crash took 3.2 or 5.2 s, against 0.6 or 0.9 s unpaced.

# A ninth audit

An independent audit at f4ab8ae, from the documents and the binary, with a new harness that shares only `client/` with this repository and is not kept here.
**No promise that was checked was broken, and no history was undecided.** At an earlier commit it found that thousands of elections at once could swamp a cluster.

**The promises checked.** Compare-and-set of several keys, scripts, transactions and `CAS.WAIT` are linearizable, and versions grow. No seat is sold twice, and no
acknowledged write is lost. Errors, `TIMEOUT`, the Go client's timeouts and a hang-up are final, the last after 1.5 s through a gateway. A failed script changes nothing.
A hold ends whole, never early and at most 1 s late. Pipelines keep their order, and `EXEC` passes no write to a watched key. A watcher sees nothing uncommitted, torn or older,
its progress is true, and it ends with the store's state. No node's views go backwards, and a version means the same lists everywhere. Nothing is answered without a majority, and
service goes on without a minority. A running gateway answers, and a running node times out, within 1.5 s. A rolling restart fails no call of the Go client. A full cluster goes on reading, deleting and confirming.

**The faults,** with each node in its own network namespace and two gateways: kills, crash loops and graceful restarts; freezes of 60 ms to 8 s, of gateways too; partitions, one-way and flapping cuts;
loss of packets, or of large ones only; a link of 1 Mbit/s; clients cut off from a node; old, wiped and full disks; kills of all; drain, remove, `recover --lost` and rebalance; and storms of overlapping faults.
Each run ends with a kill of all and a read of every seat.

| Commit | Nodes, ensembles | Episodes | Requests | Writes with unknown outcome | Result |
|---|---|--:|--:|--:|---|
| f4ab8ae | 5, 32 | 49 | 947,004 | 21,417 | pass |
| f4ab8ae | 7, 64; `--runtime-dir` | 40 | 1,011,509 | 21,311 | pass |
| f4ab8ae | 5, 64; `--runtime-dir`, disks of 160 MiB | 23 | 458,045 | 10,624 | pass |
| f4ab8ae | 7, 4,096; `--runtime-dir` | 17 | 495,095 | 9,890 | pass |
| f4ab8ae | 7, 64; no faults | 0 | 70,367 | 1,839 | pass; no hold was late, and an expiry woke a wait within 27 ms |
| 7ff6c85 | 7, 64; `--runtime-dir` | 6 | 209,180 | 3,342 | pass |
| 0e0dd70 to 775fba9 | eight runs, while the harness grew | 130 | about 2 million | | pass |
| e2245f6 | 7, 4,096 | | | | **failed:** the cluster never started |

The first six runs also had 2.4 million pipelined commands and 1.1 million changes sent to watchers. Their checks rejected all 686 errors, of 23 kinds, that were planted in their records.
With old copies of all five disks, which is beyond what is promised, the checks of sales, linearizability, pipelines and watchers failed, as they should.

| Fault, in the first six runs | Longest time without a write, for any ensemble that was probed |
|---|--:|
| One or two nodes killed or frozen; clients cut off from a node | 0.46 s |
| A partition or a one-way cut | 0.88 s |
| A lossy or slow node | 1.4 s |
| A kill of all, with up to 0.6 s before the restart | 1.4 s |
| A storm, with `--runtime-dir` | 2.6 s |
| A storm without it, in which four nodes of five restarted within 7 s | 6.7 s |

The machine was shared and busy, and these times include the harness's own pauses. At 13fb280 a slow link cost 2.2 s.

**Found: elections that swamp their nodes.** With 4,096 ensembles on seven nodes and four busy cores, `init` had not finished after 70 s. On two cores no ensemble served after 25 s,
with both cores fully used. bb6c7fa fails on two cores too; on four, noisy trials put a step for the worse at 529a07e. Since 63cc5a7 campaigns are paced, and at f4ab8ae
the same start took 3 s on two cores and 8 s on one, in one trial each.

Not tested: wrong or drifting clocks, loss of unsynced data, slow or damaged disks, added delay other than by a slow link, TLS and roles, backups, `--resume-after`, memory limits,
stock client libraries, most of the string and bit commands, loads above about 7,000 requests a second, and more than seven nodes. A hold's time is counted from when it was sent, so one that ends early by less than its own round trip would be missed.

## Repeated after the last fixes to elections

Another independent audit ran the same harness, unchanged, at 9765b18, with the same seeds and the two longest runs cut from 270 s to 220.
**No answer was wrong and no history was undecided. Six runs passed, and one failed** because a signal from outside killed a node.

| Nodes, ensembles | Episodes | Requests | Writes with unknown outcome | Result |
|---|--:|--:|--:|---|
| 5, 32 | 39 | 596,750 | 19,748 | pass |
| 7, 64; `--runtime-dir` | 37 | 483,226 | 17,558 | pass |
| 7, 64; `--runtime-dir` | 9 | 134,991 | 4,672 | pass |
| 7, 4,096; `--runtime-dir` | 14 | 277,271 | 10,042 | pass |
| 7, 64; no faults | 0 | 55,080 | 1,632 | pass |
| 5, 64; `--runtime-dir`, disks of 160 MiB | 1 | 223,416 | 5,304 | **failed:** a node died, so the cluster never became healthy |
| The same cluster, with only the faults that fill it | 4 | 124,420 | 2,465 | pass |

In the failed run, a node that the first storm had frozen died of SIGHUP just as the shell command that had started the runs ended. Neither Tutti nor the harness sends that signal, and a frozen `sleep`
started in the same way died of it too. The harness does not restart a node that it did not kill, so it gave up after 60 s; its checks of the answers all passed. That run was not repeated.
The last row was added for the full disks that it never reached, and does not replace it. The checks rejected all 805 planted errors, and the control with old copies of all disks failed, as it should.

The longest times without a write were 0.71 s with one or two nodes killed or frozen, 0.91 s in a partition or a one-way cut, 2.2 s with a slow link, 2.2 s after a kill of all (with 4,096 ensembles),
and in a storm 2.7 s with `--runtime-dir` and 3.3 s without. The first, third and fourth are about half as long again as before. Four clusters ran at once on twelve cores of a machine whose load average reached 120,
so these runs cannot say whether the load or the fixes made the difference.

## After the fixes to Lua, moves and sharing, and after the new rules of leadership

An independent audit wrote a new harness from the documents alone, and a second ran it again at 00e3daf. It covers scripts, watched transactions through gateways, moves beside a dead machine,
`--resume-after`, old disks, expiring holds and greedy clients, on up to seven nodes. **No answer was wrong,** and the checker rejected all 19 planted errors both times.

| Commit | Requests | Episodes | Failed |
|---|--:|--:|---|
| 4e3d361 | 40.2 million | 46 | 5: a flood of 1 MiB writes on four cores, and two mistakes of the harness |
| 00e3daf | 15.8 million | 20 | 2: that flood |

In the flood, leaders were elected again and other clients' requests failed, which [security.md](../docs/security.md#one-client-among-many) says does not happen. On twelve cores it did not. The first audit also found that `status`
misleads in a partition. Both are listed as [known gaps](../docs/guarantees.md#known-gaps). At 00e3daf the longest outage was 0.66 s with a minority killed, frozen or cut off, and 0.62 s during moves with faults, on a busy machine.

Not tested: loss of unsynced data, wrong clocks, delay and lost packets, damaged or full disks, TLS, subscribers, backups, the Go client and stock clients. One change to the protocol came after the second run: a stuck leader stops when its node resigns.

## Repeated after the last changes to the rules of leadership

Three more independent audits ran that harness unchanged, once each. **No answer was wrong, and every run failed on time, under the flood of 1 MiB writes.**

| Commit | Requests | Other clients' requests refused | Gateway replies over 1.5 s: others', the flooder's | Note |
|---|--:|--:|---|---|
| f6e1ef1 | 15.5 million | 3,143 | 787, 341 | Other tests overloaded the machine. Three holds also ended about 0.2 s late, and 61 timeouts came late. |
| 0d0e1a5 | 15.4 million | 0 | 0, 32 | One of 19 planted errors was missed. The audit found that it had left the history legal. |
| f7cf0a2 | 15.7 million | 0 | 0, 25 | Five scripts of other clients failed during floods. |

The flooder waited for up to 5.9 s, against 3.1 at 00e3daf. At f7cf0a2 the longest outage was 0.46 s with one node killed, and 0.94 s with two cut off, against 0.57 before; each is one run. The same things were not tested.
