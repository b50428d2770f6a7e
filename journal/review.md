# An independent review

A reader who had written none of the code followed one hold from socket to disk and back, then checked the changes made to
fault tests. It was a short reading, not a proof. Read closely: the store's log, checkpoints and recovery; `node`; `core`'s outbox and
reads; `ensemble`'s leading, following and serving; `resp`'s connections. Not read: elections, repair, `root`, and most of the client.

## What was hard to follow, and what changed

- "There is no log" is true of the protocol, but the store has one, and no document said so. [architecture.md](../docs/architecture.md)
  now has a section on the disk, and lists every package. [storage.md](storage.md) says which of its figures predate that log.
- Four places were safe for a reason that was not written down: `leasedUntil`, `maxHold`, the empty first checkpoint, and the
  second look at the log's size in `commit`. Each now says why.
- One bug: the root could be refounded before its survivors knew who was lost ([bugs.md](bugs.md)).
- **A wrong guess:** that a process which died before syncing Pebble's manifest, followed by a power cut, would leave a corrupt store.
  It does not, because Pebble writes a new manifest whenever it opens. `store.TestARestartDoesNotBuildOnAnUnsyncedManifest` now watches that.

staticcheck and `deadcode -test` report nothing. The longest repeats are import lists, tables and the shapes of structs.

## Changes to fault tests

The simulator's first three were made before its first commit, so they were judged from the code and [simulator.md](simulator.md).

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| Durability counts marks that a batch passed through | Yes: a peer may take a write and retire in one batch. | Yes: a mark counts only once that batch is synced. |
| Recovery ignores traffic to removed nodes, and waits for faults and parked requests to end | Yes. | Yes: members must still go quiet, and the rest must still end in time. |
| `recover --lost` goes only to members | Yes: a removed node stops. | Yes. |
| The root is refounded only once survivors know who is lost | **No:** the real command did not wait. | Now: the command waits too. |
| Joiners start from any member's metadata | **No:** a real joiner can be stuck there. | **No.** It costs availability, not data, and is now a known gap in [guarantees.md](../docs/guarantees.md). |
| No node is lost while the root has under three peers | Yes: a list of two tolerates no loss, as documented. | It leaves out a little more than it must; a script covers the case. Also listed as a gap. |
| `checkBoot` (9e8ee6b) | Yes: a refounding drops keys. | Stricter: in those two cases the keys must be gone. |
| A frozen node is woken before its exit is awaited (be0178b) | Yes: it cannot exit while stopped. | Yes. |
| Held frames let go at shutdown (ec38fd2) | Yes: the hook blocked, not the node. | Yes. |
| Damaged disks (9405eb2) | Yes: a block that is not read at start cannot be refused then. | Within an episode. But a disk that was never refused is wiped before the final audit. |
| Pipelines keep their order (16a82de) | It ran out of time. | Stricter. |
| The flood's dial has 1 s | Yes: it waited out a blackout of the test's own making. | The checks are the same. A slow dial skips the flood, with a note. |
| `loseTooMany` | Yes: a read within the lease is correct. | Yes, now that it counts from the kill. |
| One more move with zones | Yes: its bound ignores zones, and without the allowance it fails on 2 moves for 1. | Yes without zones; with them, looser by that move. |
| `DEL`'s count | A new check. | Stricter. Exact as long as no key is named twice. |
| 250 ms for `EXAT` and `PXAT` | A new check; relative timers still may not end early at all. | It is the documented limit on clocks, but more than tests on one machine need. |
| The store's random crashes waited for checkpoints (2b210d6) | Yes: Pebble's test filesystem could deadlock. | **No:** no crash fell during a checkpoint. They do again, and only `Link` is kept apart. |

## Left alone

- `Peer.Receive` decides in one dense expression which messages need no tick. No case was found in which it is wrong.
- `maxHold` has no timer. If a sync stalls just as traffic stops, held messages wait for the next tick.
- `resp`'s `conn` has fields with three lifetimes (connection, batch, request) to avoid allocation. It reads slowly, but is labelled.
- The figures for the store's own log are not in storage.md.
