# Identity, init and join

Quorums count ids. Two processes with one id, one node in two clusters, or a damaged disk taken for a new one would each
undo the protocol from outside. The options below were weighed by reasoning; only the chosen ones were built.

## Identity

A node's id is random, and is made with its data directory. A small checksummed file binds it to a name and an advertised
address, and later to a cluster.

- **The name as the id** was rejected: a wiped node would vote as its former self, and nothing could tell the two apart.
- **Bound to the address,** because only one process can answer there. A copied directory is refused anywhere else. The cost
  is that a node cannot move with its disk, unless it advertises a DNS name.
- **In a file beside the store, not in it,** so that each vouches for the other. An identity that names a cluster without a
  store that holds it, or a store without an identity, is damage. Inside the store, losing the store would look like a new node.

Every repair is the same: move the directory aside and start again under the same name. Refusals exit with status 78, so
that a supervisor does not restart them in a loop.

## Init

Two inits must not share a node, and one that dies must not strand any.

| Option | Verdict |
|---|---|
| One node founds, the rest join | no: two first nodes make two clusters, and 1,000 nodes need a rebalance to start |
| The command line coordinates | no: it has no disk, and would need a node's certificate |
| Claims that expire | no: a slow init could commit after its claims had lapsed |
| Two-phase commit through one node, abandoned unless that node says otherwise | chosen |

The coordinator finds the founders by following `--join` lists in both directions, and each syncs a claim. It commits by
starting from the genesis itself, and then hands that out. A claimed node that hears no more asks the coordinator: if that is
a member, the node joins; if it is no longer trying, the claim is dropped. While the coordinator is down its claims stand, and
the error says whom to start. Claims begin at the lowest id, so one of two rivals wins, rather than neither.

With 1,000 processes on one busy 32-core machine, all started with `--join` to the first, and
`tutti init --expect 1000 --lease 5s` (one run): the cluster was created after 4.7 s, and every ensemble served after 20.3 s.
That includes waiting out leases ten times the usual length. `tutti status` then took 0.35 s. The median process had 23 MB
resident while it waited and 33 MB as a member; the largest had 138 MB.

**A wrong guess.** A waiting node at first hung up on peers' connections. Founders start some milliseconds apart, so every new
cluster's log opened with warnings. Such connections now wait.

## Join

A new node asks any member, which calls it back to check that it is the node at the address that it gives. That catches a bad
`--advertise`, and a late request from a directory since wiped. The root then commits its record, and it gets the metadata.

A new id under an old name means that the old disk is gone:

| The name's owner | What happens |
|---|---|
| had the same address | it is marked lost at once |
| answers at another address | the newcomer is refused |
| is silent at another address | it is marked lost once the root counts it as down, or if the root has not been heard since this start |

Marking it lost needs no root. After a power cut the root's own election may be waiting for that very node, so asking the root
first would deadlock. A wrong mark is safe: a lost node counts as an empty disk, never as a proven one.

**The wiped seed.** The first node often has no `--join`, or only itself. Wiped, it has no way to find its cluster, so the cluster
must find it. The peers that dial it say who they are but not where. So every member greets the next in order of id, about every
2 s, and goes on past those that are silent. That is one small call per node, needs no root, and depends on no failure detector.
`TestPowerCutWithTheSeedWiped` covers both cases at once.

## Giving up the root

If the root has lost most of its disks, `tutti recover --accept-data-loss --yes` founds it again. Two refoundings would be two
roots, so every node that is not lost must answer, with the same revision, and all defer to the survivor with the lowest id.
