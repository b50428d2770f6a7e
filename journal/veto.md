# The veto, and resuming with a majority

## The problem

After a power cut no peer can tell its disk from an old copy, so an ensemble waits for all five. An earlier review measured what that costs on 15 nodes:
with one machine dark, a third of the seats stayed down until a person acted, and with a zone dark, two thirds. `--resume-after` excuses only one peer.
The same review lost a sale in silence through that setting, beside two old disks.

Three of five can never be safe against every old disk. Say that A, B and C saved a sale while D and E were cut off, and that C's disk then went back.
C, D and E hold exactly what they would if the sale had never been made. So the choice must be the operator's. What can be done is to make that case rare.

## How a neighbour can know

Only the last option was built.

| Option | Why not |
|---|---|
| Neighbours save the stamp of each batch | A stamp is a random boot plus a count, so those of two runs have no order. |
| Neighbours save a count that lasts through restarts | An old disk that runs for a while counts past the record. This is the planted bug `veto-by-counting`. |
| Each vote carries the voter's history, and its records of the others | That is some hundred bytes more in each of 4,096 elections. A neighbour would still have to know when it may replace its record. |
| A record for each ensemble | A disk goes back as a whole, so one ensemble's evidence is good for all. |
| **A position that names its run; the node judges its own disk** | Chosen. It lives in heartbeats, and an election sees two bits. |

Three things were wrong in the first sketch, and each has a story in `lab/sim/veto_test.go`.

- **Evidence must outlast a second power cut.** A neighbour that saves the old disk's new run has forgotten why it was old. So it waits until the heartbeats say that
  the verdict is on that disk, and the node keeps the verdict until every peer's proof is.
- **Saving a neighbour's position is a save.** If it advanced the node's own position, two idle nodes would keep each other syncing for ever.
- **A witness may vote without being heard.** If C and D cannot hear each other, E could count both. So a peer offers its disk only once a quorum have had their say.

A node saves the book at most once in a lease, and its neighbour does the same. So an old disk that lacks less than about two leases and a heartbeat, or 0.75 s, is not noticed.
That is the very loss of a disk that lies about its syncs. Saving with every batch would narrow the gap to one heartbeat, but never close it, and would cost a record in each.

The cost is about 25 bytes in a heartbeat, and up to three more syncs a second on a node that is nearly idle. An idle one makes none.

## What an independent test found

- **A crash loop outran the veto.** A disk remembered 32 runs, and a position from before those had the benefit of the doubt. After 31 starts alone, an old disk lost a sale. Counting such a position as a veto then condemned a good disk after 40 starts. Any fixed number of runs is wrong one way or the other. A disk now keeps, for each neighbour, the two runs of which that neighbour can have a position.
- **A further voter could undo an election.** The first rule wanted each voter to have heard from every other. With five peers up and three links cut, nobody was elected, though three were fully linked. A quorum's say protects as much as if the rest were dark.
- **A neighbour that hears a node, but is not heard by it, keeps its old evidence and saves no new.** That would need a list of positions for each neighbour, and was not built. The assumption now speaks of working links.

## What a veto stops

The earlier review proposed that nobody be excused while any voter is known to be old. That would have taken away what `--resume-after` promises, which is to resume beside one old disk.
The rule is instead that the other voters must be a majority by themselves. For `--resume-after` that changes only the case which lost the sale.

An election of all five ignores the veto. With three disks known to be old it might lose a write, but the other two may well have everything, and no command exists by which an operator could say so. [Release 0.6.0 reversed that](old-disks-prove-nothing.md).

## Results

Fifteen nodes in three zones, with 600 ensembles and `--resume-with-majority`, were killed and started again. Each figure is from one run on a busy machine.

| Left dark | Until every ensemble served, s |
|---|--:|
| Nobody | 0.7 |
| One machine, of the root or not | 6.0 |
| Two of one cell | 5.9 |
| A whole zone | 6.0 |

Of that, 5.6 s is the wait for the rest, in which a late machine can still bring its veto or make trust needless.

## A restart still needs `--runtime-dir`

A token in `/dev/shm` by default would spare the flag. It cannot be made safe. Stop a node, snapshot its disk, run that disk on another machine, and then put the snapshot back on the first, which has not rebooted.
The token matches. The veto notices unless the other voters were cut off meanwhile, but today's default keeps the sale even then. The systemd unit and the manifests give the flag.
