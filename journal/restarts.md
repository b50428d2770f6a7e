# Restarts that need no operator

## The problem

A restarted peer cannot tell its disk from an old copy, so it counted for nothing until a leader had proven it. That made a restart as bad as a
death. An independent audit found that one graceful restart beside two dead nodes, or two beside one, stopped an ensemble until an operator
declared the dead nodes lost (an earlier measurement). Three good disks of five were up the whole time. After a power cut, one dark machine did the same.

These are two problems. A process that restarts leaves the machine's memory behind as a witness. A power cut leaves nothing.

## A restart of the process

Only the last option was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| Trust every disk, as Raft does | One restored snapshot then loses acknowledged writes. |
| A "clean shutdown" flag on the disk | A snapshot of a stopped node has it too, and SIGKILL leaves none. |
| A token that is written at shutdown | The same for SIGKILL, which is the case that matters. |
| Ask the neighbours what this node last told them | The ones that know may be the dead ones. |
| A token with the store's count of commits | Roll a disk back, run it, and put the first one back: the counts can be equal. This is the deliberate bug `stamp-counts-commits`. |
| A token that says only "the disk is current" | An old disk is current by its second start. This is `token-proves-all`. |
| **A stamp in every batch, and a token with two stamps and a bit for each proven peer** | Chosen. |

The stamp is the run's random boot plus its count of batches. It is one word, so the token is updated by single stores to a mapped file, and SIGKILL
cannot tear it. There are two stamps because the disk and the token cannot change together: the batch being synced may or may not have arrived, and
nothing has been answered from it, so both disks are current. A commit pays two stores and 12 bytes in its batch, and no system call. That cost was
counted, not timed: the machine was too busy to show so little.

The bits need the opposite order on the way up and on the way down. A peer is proven in memory before the seal is on its disk, so its bit waits for the sync.
A retired peer's keys may be gone from a disk that the token accepts, so its bit goes at once.

Nothing else in the protocol changed. A node whose disk is current has lost only what it never reported, and its bindings to leaders. It still draws a new boot, so
it cannot confirm an old promise (F1) or repeat an epoch (F7), and it still promises nobody for one lease.

On five real nodes with 4,096 ensembles and two nodes dead, a write succeeded 0.12 to 0.58 s after a third was killed and started (median 0.14 s of seven,
on a shared machine). The two slow ones are probably those in which the key's leader was the one killed.

### A runtime directory that is on a disk

The first plan was to warn, and to rely on the kernel's boot id. That is not enough: a volume can be rolled back with no reboot, and the token on it
then agrees with the data beside it. Refusing is safe, but makes the flag useless wherever somebody passes a temporary directory. So the node keeps the token in
`/dev/shm` and leaves a link to it. That also keeps the kernel's write-back from stalling a store to the token. The boot id and the file's inode are
checked as well, which catches a token that was copied away and back.

What still fools it is listed in [the guarantees](../docs/guarantees.md#assumptions). That is why it is a flag.

## A power cut with a machine missing

Five unproven peers elect because at most two have bad disks, and a write is on three. Four unproven peers include two of those three, so they may
elect if at most **one** of the four is bad. Nothing can check that, so the operator must choose it: `--resume-after`.

- **The missing machine may be alive, and even leading.** That does no harm. Its lease and its commits need two of the four, which promise only when unbound, and a
  restarted node waits out a lease first. `TestTheMissingPeerMayBeLeadingBehindAPartition` does this with a wait of one nanosecond. So the time is no part of safety.
- **It is not only about power cuts.** No peer can tell a power cut from two restarts and a partition. So with the setting on, two old disks at once are unsafe
  whenever a third peer can be out of reach for that long. The simulator had to be told so: in those runs it allows one old disk in a list of five.
- **Declaring the machine lost automatically** would have needed no new rule, but it would expel a good disk for being slow to boot.
- **A lost peer and a missing one together** are within the arithmetic, but leave no room for any old disk. That is the reason for refusing lists of three, so it is refused too.
- **The time counts from when only one is missing,** not from the start. Machines come up minutes apart, and the fifth may be just behind the fourth.
- **Founding views excuse nobody.** After data has been given up, the missing peer may be the one that has most of it.

With `--resume-after 10s`, all 4,097 ensembles of those five nodes were serving 10.5 s after four had been started (one run).

## What the tests showed

Twelve deliberate bugs cover the two rules, and the stories catch them all. The 1,500 fixed seeds alone caught the eight in the token, but at first **none** of the four in
the election: too few runs have the old disk that would turn a wrong election into a lost write. So the simulator now checks the promises behind every election, and
the seeds catch three of the four. The fourth only resumes early, which is a matter for a story.

The assumption is needed. When the simulator was allowed two old disks with `--resume-after` on, one seed of 8,000 found a quorum that could elect a state without an
acknowledged write.

In 170,000 seeds, on three commits, no check of safety failed. Three seeds missed the bound on an outage while a leader's node lost some kinds of message. No node had
restarted during those faults, and every peer was proven.

## Turning it off, and a peer that is heard but never votes

An independent review found two faults in `--resume-after`, at 19f91e9.

**Old disks remembered it.** The candidate went by its own copy of the setting. So after the operator had turned it off, two restored disks could resume without the one peer that had the last write, and a sale was lost.

| Option | Why not |
|---|---|
| Use the setting only once the root has confirmed it | After a power cut the root needs the setting in order to run. |
| A flag of `serve` | A snapshot restores unit files too, so every voter would have to have it. That is the chosen rule, with more to deploy. |
| Put the setting into each ensemble's view | It costs 4,096 changes of view, and a peer that is away still keeps the old one. |
| **Every vote carries its sender's consent** | Chosen. Four voters include at least two whose disks are not old. |

That leaves a case which no protocol can mend. Two nodes are away while the setting is turned off, a write goes to the other three, and two of those are then restored. The four disks that meet are
exactly those of a cluster in which nobody turned anything off, and which must resume. So the setting cannot be off before the nodes have heard, and the only honest thing is to say so.
`tutti set --resume-after 0` now waits until every node has it on disk, and fails otherwise. The cluster's record says "turning off" meanwhile. Without that, `status` could not tell a node that is down and
has never heard from one in a cluster that never had the setting.

**The wait started again whenever the missing node was heard.** A node in a crash loop, or one whose heartbeats alone got through, therefore held four healthy peers for ever. Heartbeats were the wrong evidence, since
what is missing is a vote. The wait now runs whenever there is no leader and at most one member is down, and only a leader sets it back. That also removed the tracking of *which* member is missing.

A second independent review broke the first version of both changes. The wait ran from the first such moment, so it was used up while two were missing, or while an unproven peer had a leader, and an ensemble
resumed 0.85 s into a wait of 20 s. And the command believed any node that said "off", even one that had never heard that the setting was on.
