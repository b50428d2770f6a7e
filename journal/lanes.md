# Lanes: more than one core for a node's writes

**This is a design. None of it is built, and nothing here has been measured except where it says so.**

## The problem

One lock covers `Submit`, every write and acknowledgement that arrives, the cut of a batch, the snapshot's slices, ticks and heartbeats. In a profile of
winning writes ([steady-state](steady-state.md)), 34% of a node's CPU is spent receiving, 16% in `Submit`, 6% in the cut and 5% in ticks and
the release of answers. So about 60% is under the lock, and a node cannot use more than about 1.7 cores for writes. Earlier measurements
emulated shards with 15 nodes of one thread: 152,000 writes a second became 229,000 on 14 cores, and nothing changed on eight, which were full.

The same lock is why overload causes elections: a heartbeat queues for it behind every client.

## Options

| | For | Against |
|---|---|---|
| Several nodes on a machine | It works today | Each has its own syncs, heartbeats and neighbours, and placement must know that they fail together |
| A goroutine and a queue for each shard | No locks | Every message is handed over, and a wake-up on another core cost 11.6 µs in earlier measurements: more than the work |
| Only the peer's lock, and atomics for the rest | The most parallel | The batch, the held answers and the counters would be contended for every write, and a cut has no instant |
| **A few lanes, each with a lock** | Whoever has an event still handles it; batches stay whole; the simulator needs no threads | Rare events must take every lock |

## The design

Ensemble `i` belongs to lane `i mod L`. `L` is a quarter of the processors, from one to eight, so a small node has one lane and works as it does now.
It is stored nowhere and sent nowhere, so it may differ between nodes and between starts.

**What a lane owns** is what a write changes today, apart from its peer:

| Now in | What | With lanes |
|---|---|---|
| `Env` | `Instant`, the scratch transaction and messages | one for each lane |
| `Env` | `Waiting`, `WaitingBytes`, `StalledBytes`, `growing`, `tailBytes` | counted by the lane, which adds its change to a shared atomic as it unlocks. A limit can be passed by one step for each lane. Dividing the limits by `L` would starve a hot ensemble |
| `Core` | `needs`, and from it `Headroom` | the same. `paceGrowth` leaves a quarter of the room, which must cover `L` steps |
| `Core` | `active`, `peersDue` | one for each lane, so a lane ticks its own peers |
| `outbox` | the open batch, `dirtyMarks`, the held answers, `ownAcks`, the inbox | one for each lane. The node's own records go with the root's lane |
| `node` | `transport.Outbox` | one for each lane. An ensemble's messages stay in order, and no other order matters |

**Locks** are taken in the order: lanes by number, then a peer, then the leases.

- `Submit`, `ReceiveWrite`, `ReceiveAck`, a slice of the snapshot and the release of held answers take one lane. A reader decodes its payload with no lock, sorts the
  messages by lane, and takes each lane once, beginning with one that is free.
- Every other message, gossip, cuts and a change among the neighbours take all the lanes, and run today's code.
- An acknowledgement can have rare effects: `Elected`, `Installed`, a new route, a handover that ends. `Notify` must then only queue the event in its lane, and the next
  holder of all the locks acts on it. `ProofChanged` is the exception, since the token's bit must be cleared before the batch is cut; it comes only from seals and views, which hold all the lanes.
- A peer's tick uses the node's throttles and turns of repair. So a lane ticks by itself only those peers that lead, are calm and have no repair, and leaves the others to a round under all the locks.

**One sync serves every lane.** The syncing goroutine takes all the locks, swaps each lane's batch and answers, lets go, and commits the batches as one. Nothing ties the records of two ensembles together,
but the odometer and the stamp must be no older than any mark in the batch, which holds if they are written during the swap. An answer waits for its own lane's last save, and for the node's own records.

**A follower's work is spread by its leaders:** it has one reader for each neighbour, so four of them in a cluster of five. Only if that is too few does a link need a connection for each lane.

## Leases

Heartbeats get a lock of their own, so that they never wait for data. Three things tie them to the peers.

1. **Support must begin atomically with promising (F5).** A peer promises only if it is not bound, and an acknowledgement names the generation that binds it. If support resumes between the check and the promise,
   it does so as a new generation, which no acknowledgement has named. So it is enough that `Bound` reads the count and the end of support under one hold of the leases' lock, with a time that is no
   later than any at which the table has since been advanced: **the table must never prolong a generation that some peer has seen end.** Today that follows from the one lock. It needs a
   high-water mark: `Bound` raises it to its own time, and `Receive` and `Advance` judge a lapse by the later of that and theirs.
2. **`Count` and `Grant` are used for every write and acknowledgement.** Each link keeps its count in an atomic, and a lane keeps the last `Grant` for each neighbour, and takes the lock only when that differs from the neighbour's current one. A stale count names
   a generation that has ended, which is safe.
3. **Beliefs** (`Neighbour`) bear on no safety, so the lanes read a copy that is replaced under all their locks.

A node whose lanes are stuck must not keep its leases. So a heartbeat asks for support only if every lane has been unlocked, or has finished a step, within 2 D. That replaces `longestRound`, `unparkTime`, `workPerHold` and `turnBytes`,
which exist only to let heartbeats in.

## Testing

The simulator stays one thread, draws `L` from its seed, and takes the steps of different lanes and of heartbeats in any order. It must also be able to put a heartbeat between a lane's reading of the clock and its step,
or it cannot catch a missing high-water mark. Real threads are covered by the race detector on `lab/e2e`.

## Order of work

1. The leases' lock, with the high-water mark and its planted bug. It is useful alone.
2. Split `Env` and `outbox` into the node's part and a lane's, with one lane. Fixed seeds must tell the same story.
3. Queue `Notify`'s events.
4. Several lanes in the simulator, and then their locks in `node`.
