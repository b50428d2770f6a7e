# The approach: ensembles without a log

## The problem

The brief asks for leader-leased ensembles with joint views, after riak_ensemble, and names three failures that appear at
scale. We read riak_ensemble and Vertical Paxos first, to see whether those failures come from the idea or from one
implementation of it. Figures on this page are earlier measurements or calculations, made before this code.

## What riak_ensemble does, and what we kept

| | riak_ensemble | Tutti | Why |
|---|---|---|---|
| State | versioned keys, no log | the same | nothing to replay or compact, 4,096 times over |
| After an election | each key is re-read from a quorum and rewritten on first use | one seal settles every key | the rewrite changes versions, and absent keys, which are unsold seats, pay on every read |
| Lease | a quorum round for each ensemble, every tick | one heartbeat for each pair of nodes | see [leases.md](leases.md) |
| Rounds | carry no view; no data moves when a view changes | every message names its view; the old list retires only once the new one holds the data | the brief's third failure |
| Root | decides nodes and creation; later views only gossip | decides every view, and orders every record | the digest becomes one number |
| Gossip | all state, about 1 MB, to 10 nodes every 2 s | what changed since a revision | the brief's first failure |
| Waiting for answers | a process for each round | counters in the leader | the brief's second failure |

From Vertical Paxos comes the shape of a change: a master outside the data path orders configurations, and activates one only
when its leader reports that the state has been carried over. We differ in that ensembles elect their own leaders. A master
that appoints them would be on the failover path, and the root can be down.

## Why not Raft, 4,096 times

Dragonboat, with 4,096 groups of five on five processes, idled at 0.79 cores and 2.5 GB a process and took 7.9 s to recover
from a frozen node. Some of that is tuning. The rest is a log, a snapshot policy and a timer for each group, none of which a
set of seats needs. The price of having no log is that a peer that missed one write must find out what it missed from state.

## Repair: one mechanism, not two

The design proposed a list of recently changed keys for the usual case, with hashes or a full copy beyond it. Working it
through, the list needs the lineage of epochs too, since a peer may hold writes that the new leader lacks, and the hashes are
needed anyway. So there are only hashes: each bucket of about 16 keys has a digest that every write keeps up to date. We did not
build the list, so this is a choice by reasoning and not by measurement. It has side effects that we did not foresee and like:

- The source keeps no state for a transfer, so loss, reordering and a change of leader in the middle need no code.
- An empty seal is also the retransmission, the start of a round and the vouching for a boot. The leader has one way to nag.
- The digest is stored with the mark, so at start it catches keys that the store has lost or brought back.

The costs: safety rests on 64-bit digests not colliding; one changed key costs a bucket; and a peer that has a mark and is very
far behind applies its difference in one large batch.

## What the root decides

Every view, which nodes exist, the plan of a rebalance, and who should lead. It only *records* who does lead. riak_ensemble
stopped reporting leaders to its root because that overloaded it; here reports are batched and one write takes all that have
come. The root has a single write in flight and decides only on committed state, which costs a few milliseconds for each
decision and removed every question about gossiping something uncommitted.

## Additions to the protocol

- **A poll before the prepare.** Without it, a node that wakes from a freeze promises itself a higher epoch in every ensemble that
  it follows, and forces an election in each. The poll costs one round trip and no sync.
- **A preferred leader in each record.** Leaders hand over to it by themselves, so leaderships even out after a restart
  without the root doing anything.
- **Reads pass uncommitted writes** until those can have timed out; see [hot-path.md](hot-path.md).
- **No event loop.** The goroutine that has an event steps the state machine under a lock, which saves a hand-off on each hop.
