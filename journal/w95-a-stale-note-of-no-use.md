# W95: a stale note let init found a cluster over sales (partly open)

**Who found it.** An independent test of nodes. Release 0.3.0 has no guard, and does the same.

**How it showed.** Founders were restarted, before any client had come, with another path to their data directories or with another state directory. They sold a seat.
Then they started as at first, but without their volumes. `init` went through without `--replace`, and the seat was sold again.

**Cause.** [The note that a cluster was never used](remembering-the-cluster.md) was found by the spelling of the data path, in the present state directory. The run that served clients removed the wrong one.

| Option | |
|---|---|
| Key the note by cluster and node | It covers other paths, but no other state directory. |
| Let the note count for one run only | The last run cannot tell whether another came in between. And scripts that restart trial nodes would be refused. |
| Make the note a hard link to a file in the data directory | Any user or container could take it back. But the two are meant to be on different volumes, and a copied directory loses the link. |
| Refuse to serve until the note is seen to be gone | A node that was founded by hand could not run as a service with a user of its own, which works in 0.3.0. A hidden note also looks like one that is gone. |
| **The data directory says where its note is** | Chosen. |

**Fix.** Before a founder leaves its note, it writes the place in the file `unused` of its data directory. Any process that serves from that directory, or from a copy, removes that note before its first client or new member.
Like the note, the file needs no sync. Other releases ignore it.

**Test.** `allegiance.TestUseTakesTheWordBackUnderAnyPathAndStateDirectory`.

**Cost.** A process reads one small file before its first client.

**What remains.** A run may be unable to reach the founder's state directory, as in a container, or as another user, in which case it logs a warning. It then changes nothing but the data directory.
A later run that has the founder's state directory and no data sees exactly what it sees after an unused trial, so it must do the same in both.
It takes every founder's having been run that way, within one boot. Only giving up the note closes it, and then every second trial at the same paths needs `--replace`.
`allegiance.TestKnownW95TheWordOutlastsUseByAProcessThatCannotReachIt` shows it.

## A second look

| Option | Why not |
|---|---|
| Also leave a mark of use where every user can write, such as `/dev/shm` | A container has its own, and so can a service. Cleaners and logouts delete such files, so a missing mark would show nothing. |
| Let the note count only for some seconds after the founder's process has ended | That is a guess, since a script can sell a seat within any such time. A person who deletes a trial takes longer, and would be refused. |
| Have the process hold the note, so that it ends with it | A trial's nodes are stopped before their directories are deleted, so no note would ever count. |

Nothing was changed.
