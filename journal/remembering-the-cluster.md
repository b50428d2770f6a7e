# Nodes and gateways remember their cluster

**The problem.** An empty data directory looks the same on a new machine and on one whose volume is missing, so `init` could found an empty cluster in place of a real one ([W21](w21-a-second-init.md)).
A name in `--join` prevents that, but only once the operator has added it. Something that outlives the data directory must know the name.

| Option | |
|---|---|
| Serve no client until the node's own settings have the name | It covers a reinstalled machine too, if its settings are kept. But every installation gains a step, every script that follows the documents of 0.3 stops, and a rolled node would refuse its clients. |
| Have `init` write the name into the settings | A node does not know where they come from, and may not write there. |
| A file beside the data directory | The volume is usually mounted above that directory, so the file goes with it. |
| A file for each address | It would also catch a changed `--data`. But it refuses every test that starts a second cluster at the same ports in a new directory. |
| **A file for each path of a data directory, in the user's state directory** | It arms itself, before the node serves a client. An upgraded node writes it at its first start. |

**Nodes.** An empty node tells `init` which cluster it remembers, and `init` refuses unless `--replace` names that one. The flag takes the name so that it cannot be left in a script. A restore needs no flag, because it leaves the cluster closed.
A node may still join whichever cluster `--join` leads to, as a late one must after a restore.

The place is set by `XDG_STATE_HOME` and not by a flag, so the same unit can take a node back to 0.3. The unit and the image give it a directory of its own. In Kubernetes it lasts as long as the pod, and a later pod has the name from the ConfigMap.
`tutti dev` keeps it in the cluster's directory, so deleting that starts afresh.

A node that cannot write the file warns, and serves. Refusing would stop a roll under the unit of 0.3, which has no writable home.

**Gateways.** Requiring the name on loopback would have been simplest, and would have broken `tutti gateway` with no flags. So a gateway without a name records the first cluster that it reaches, for its hosts and its own address, and refuses others.
It records only the id, because after a loss of data the lost slots stay closed until an operator opens them. For the same reason `tutti restore` frees its user's gateways for the same hosts. A running gateway still never changes its cluster.

A loopback address means something only within a network namespace, and test rigs run many of those with one home. So the record is also keyed by the namespace. Its inode was the first idea, but the kernel gives that to the next namespace.
Its cookie, with the boot's id, is never used again. A container that gets a new namespace at each start therefore remembers nothing, and needs the name.

The Go client writes no files. `Options.AcceptName` is how the gateway does this, and a program can do the same.

**Cost.** One small file for each data directory and each gateway, synced once. A script that deletes its nodes' directories and runs `init` at the same paths, or restarts a nameless gateway beside a new cluster,
must set `XDG_STATE_HOME` to a directory that it deletes too.

**Why a deleted directory is not told from a missing volume.** Such a script starts a node with the same user, name, address and path, and the directory and its parent are gone. A volume that is not mounted leaves exactly that.
Recording the directory's file system, and forgetting the cluster if the empty one is on the same, would tell the two apart. But it would drop the guard for a directory that was moved aside, or wiped by mistake, while the other members still hold the sales.
Keying by the network namespace, as gateways do, would not help a script that stays in one, and would forget the cluster at a reboot, which is when volumes go missing.

## A cluster that was never used

A script that tries an upgrade eight times, each on a new cluster at the same paths, was refused its second `init`. So was a person who gave the wrong `--ensembles`, deleted everything, and began again. We looked once more for a sound difference.

| `init` goes on if | |
|---|---|
| every member is among the empty founders | One bad mount unit does that to every machine, and the sales are still on the volumes. |
| a hard link in the state directory shows that the data was deleted, and not unmounted or moved | A wrong `rm` on every machine deletes too, and so does `mv` to another file system. The sales are then in a backup, and `init` would sell them again. |
| **the cluster cannot have had a key** | Chosen. Intent cannot be seen, but here it does not matter. |

Keys come only from a restore, or through a member's client port. Each founder of an `init` leaves a note beside its record, and removes it before it reads from its first client, and before it admits a node.
The first node to join is admitted by a founder. So if every founder still has its note, there was never another member, and never a client. `init` goes on only if all those notes are among the new founders, which also shows that none still runs.

A note counts only in the boot that wrote it. Its removal therefore needs no sync, and no client waits for a disk. Outside Linux there is no note.
The data directory [says where its note is](w95-a-stale-note-of-no-use.md), so a run under another path or state directory removes it too.

A trial cluster that has had a client is, to a node, a cluster with sales. That still takes `--replace`.

**Tests.** `server.TestEmptiedNodesFoundAgainOnlyAClusterThatCanHaveSoldNothing`. `server.TestAnEmptiedNodeFoundsAClusterOnlyInPlaceOfTheOneThatItRemembers` used to expect the refusal for clusters that no client had reached, and now connects one.
