# The simulator

**Problem.** The protocol's model leaves out the root, gossip, deletes, repair in parts, timeouts and duelling candidates, and it
is not the code that runs. Real processes reach few of the orders in which things can go wrong, and never the same one twice.

**What runs.** Whole `core.Core`s, through the bytes that they would write and send, rather than single peers against a mock root.
That costs heartbeats, but most of what was found lay between the ensembles, the root and gossip ([bugs.md](bugs.md)).

**Checking histories without a search.** Every write also sets a key of its own that nothing removes. The last read then gives the
writes that took effect and their order, and linearizability is one pass that cannot run out of time. Porcupine was not tried here;
it checks the real processes, so the two checks share no code. The price is that a simulated ensemble is never empty again.

**Checking from the inside.** "Could any quorum elect a state that lacks a committed write?" fails at the step that goes wrong, without
waiting for that election to happen. It is the first check to fail for most of the deliberate bugs in elections, proving and views.

At 5438d43, seeds 1 to 1,000,000 gave no wrong answer. One of them, 996826, did not recover, which is fixed; see [bugs.md](bugs.md).

## Seeds are not enough

Of the 51 deliberate bugs, the fixed 1,500 seeds alone catch 40 (`go run ./test/mutants -tests TestSeeds`); with the scripts, all 51.
The 11 that seeds miss: both halves of F1, F2, F3, F7, proving on an old round, the wait after a start, a repair applied in place,
an election by empty disks, a deaf leader, and a state from before a refounding. Several need a deposed leader that is still
listening, and leases make that rare: it steps down within half a period. The one bug that lost acknowledged writes was found by
reading the code, and some hundreds of thousands of seeds passed with it in place. So a clean run of seeds says little about those
rules; their scripts do.

**Checking the root's decisions.** A revision already had to mean one record, but a stale decision gets a new revision, so it could give
one view version two lists unnoticed. Views are now compared by version, and each record against the last acknowledged command that
set it. Seeds alone catch three of the four bugs added to test this; the stale decision itself still needs its script.

**A deliberate bug that stopped being caught.** At 63215c2, 61 of 62 were caught. `publish-uncommitted` was hidden by a later fix: the
root now waits for its write's outcome, so the bug shows only after that write times out, and the script ended before then.
`TestADecisionThatTimesOutIsNotTakenForCommitted` waits longer, and catches it.

## Figures

`go test ./internal/sim -run Seeds -v -timeout 0 -from N -seeds M`, on a busy 32-core machine:

| Code | Seeds | Failed | Time |
|---|---|---|---|
| first run | 1,000 | 115, nearly all the simulator's own mistakes | 2.3 s on 12 cores |
| after five fixes | 150,000 from 100,000 | 8: 6 plans that only dropped peers, 2 the simulator's | 290 s on 9 cores |
| after seven | 100,000 from 300,000 | 1: a wrong leader in the metadata | 206 s on 8 cores |
| after all of them, at ebf73a1 | 400,000 from 1,000,000 | 1: a root of one peer grew onto a lost node | 892 s on 9 cores |
| with the checks of the root's decisions, at 05361e2 | 150,000 from 1,000,001 | 0 | 532 s on 7 cores |

That is about 9,000 events and 20 ms a seed. `go test ./internal/sim` takes 18 s on two cores. With `-coverpkg`, it covers
98.7% of the statements of `ensemble`, 100% of `quorum`, 96.8% of `lease`, 96.1% of `core`, 91.4% of `gossip` and 88.0% of `root`.

## What the simulator itself got wrong

- It wanted every acknowledged mark to be on a disk at some sync. A peer may take a write and be retired within one batch, and still
  acknowledge it afterwards; that is the same as a late acknowledgement. It now counts the marks that a batch passed through.
- It counted removed nodes talking among themselves as a cluster that never goes quiet, told `recover --lost` to removed nodes,
  and audited while a disk was still full or a request that its client had given up on was still parked.
- Its operator refounded the root before the survivors had heard which nodes were lost. The new root, of one or two peers, then began
  a move onto a dead node and could not abort it. The hazard is real: name the lost nodes first. The simulator now does, and
  `tutti recover --accept-data-loss` waits until every survivor has heard.
- It let a joining node start only from a member that had its record. If the root's leader adds that node to a view and is then lost
  before the record has spread, and a majority restarts, the root waits for a node that cannot start. We first let the simulator's
  joiners start from any member's metadata. An independent review found that the old test was right, so it is back, and the root is fixed.
- It kept lost disks to a minority of the lists so far, and forgot the lists to come. A root of one peer grows through a list of two,
  which tolerates no loss. That hazard is real too, and [bugs.md](bugs.md) has the way out; seeds now lose no node while the root has
  fewer than three peers, and a script covers the case.

## Faults and checks in release 0.3.0

It draws a cluster (1 to 9 founders, lists of 1, 3 or 5) and turns on a few kinds of fault and of operator's task. The fixed seeds fail if together they miss any kind, or any of a list of rare turns.

| | |
|---|---|
| Network | loss, duplication, reordering, delays of several leases; partitions, one-way and partial cuts, and cuts of data or gossip alone; a cut drops packets, or delivers them when it ends |
| Processes | crashes, pauses, graceful restarts, power cuts of the whole cluster; *ambushes*, which strike just as a given kind of message leaves or arrives |
| Lag | late sends, packets sent again, thin links with and without a fair queue, slow syncs, and series of pauses like those of a lack of CPU or memory (`lag.go`) |
| Disks | slow, stalled and full; a crash drops the open batch and perhaps the one being synced; old disks; empty disks as new identities, the old one sometimes still running |
| Clocks | rates a tenth apart; oscillators at either limit, and stopped by a suspend; any minority of system clocks stepped by up to an hour or creeping away, cut off together, and restarted there; in half of the seeds, every system clock set at random, by up to two years |
| Operators | join, drain, remove, rebalance, self-healing, `recover --lost`; changes that the planner would never make, such as disjoint lists and aborts; losing a majority, then giving up its data and refounding the root |

Old and lost disks stay within what the protocol tolerates, except in that last act.

From the inside, after every step (`inside.go`, `support.go`, `proofs.go`, `shadow.go`, `decisions.go`):

- No promise, acknowledgement or record of the metadata gets out before it is on disk, and a restart reads back what was saved.
- Whatever a leader commits has been on the disks of a majority of each of its lists.
- No quorum, under any view that some peer still holds, *could* elect a state that lacks a committed write.
- By no peer's elapsed clock would a duration end early, and it ends late only by drift and by what changes of leader have lost.
- The time of day that a node goes by is within 250 ms of the true one, and would be after a pause of any length.
- Two leases never overlap, on any node's clock, paused or not. Each single follower keeps its part in that: it gives all the support that a leader counts on, promises
  nobody else meanwhile, and never revives support that has ended.
- A peer becomes proven only after a majority have answered a round that began after it spoke, and only by holding the state that it was vouched for in. A token accepts no older disk.
- A read that is answered at once shows exactly the committed state, even when it passes writes.
- Views never go backwards, across restarts too once confirmed; and a revision means the same record everywhere.
- One version of an ensemble's view is the same view in every peer and every node's metadata, at all times.
- A command that the root acknowledges is committed, and only a later command changes what it set.

And over a whole run:

| File | Demands |
|---|---|
| `outside.go` | What clients were told is linearizable. Refused writes never apply, timeouts are final, no version is used twice, and no hold ends early, over a second late or seat by seat. |
| `recovery.go` | Once faults stop, every ensemble serves, every peer is proven and in step, no view is pending, and the nodes agree and fall quiet. |
| `endure.go` | While a minority stays faulty, clients are served with no gap longer than 5.7 leases for each faulty node (2 s at the default lease), plus twelve messages and syncs. |
| `hardship.go` | An ensemble goes on committing while most of its peers are slow, and nodes that reboot beside a faulty one are proven again. |
| `subscribers.go` | After every frame, a subscriber has the state after that write, and no wait sleeps through a change. |

## Planted bugs that had stopped failing

A run of all 917 before release 0.5.0 caught 911. In each of the other six, a later rule had come to hide the planted one.

| Bug | What hid it | What was done |
|---|---|---|
| `queued-write-saved-late`, `queued-seal-saved-late` | A follower's next tick saves the same reading of the clock. | The test now restarts the followers after 1 ms, and not 10. |
| `promise-ignores-heartbeats` | The same tick. What is left is under half a lease, which an election's own delay hides. | It is deleted. The tick has a planted bug of its own. |
| `long-log-stays-long` | A second rule removes the same segments. | It now takes out both. |
| `overlap-prefer-goes-by-its-node` | A rebalance now writes the preferred node's record too. | A new test prefers another node instead. |
| `chain-goes-on` | A gateway keeps its order even if a node does not. 100,000 seeds showed no failure. | The node's own test catches it, so the simulator does not. |
