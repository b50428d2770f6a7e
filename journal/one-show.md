# One show in and out

## The problem

No command could put one show back, or delete one. `FLUSHALL` works only in development, and a loop of `SCAN` and `CAS.DEL` leaves a show half deleted while it runs. An absent seat is a free one, so half a show sells seats twice. The same goes for half an import, and for as long as nobody notices that the command has died.

## Where "closed" is stored

| Option | For | Against |
|---|---|---|
| Nowhere: ordinary writes, and the operator stops the sale | No change to the protocol. | One forgotten shop sells a seat twice. |
| Close whole ensembles, as a restore does | It exists. | Every show is in every ensemble, so all sales stop. |
| A setting of the root, which each ensemble adopts, as with feeds | `status` reads it from the metadata. | It needs the entry in each ensemble too, since gossip may lag. It adds a form of metadata, root commands and a chore, and fails while the root is down. |
| **A hidden entry in each ensemble, with ensemble 0 as the job's home** | Elections, repairs, moves and backups carry it unasked. The count of what is done is in the same write as the keys. | `status` must ask the leaders, which it does anyway. |

Only the last was built. A leader keeps a pointer to its decoded closures, which is nil unless there are any. An open cluster pays one test of that for each key that a transaction uses, and one for each lookup. That was not measured apart.

The test sits where a transaction meets a lock, which every read and write of a key passes. Five paths go round that place, and each needed a line: the short path of reads, scans, a script's draft, its frozen copy, and subscribers. Each has a planted bug, except the draft, which the frozen copy's probe goes through.

## Second runs, and two operators

A second run must tell an ensemble that has not been closed yet from one that has been opened again. In the second, a hold may have been released since, and writing it again would revive it. So the home has a stage, which says that the keys are whole before any ensemble opens.

There is no lease on a job, and no timer. The later command takes over, and the earlier gets an error at its next order. A run's number is a seq of the home, so it rises even after a loss of data. An ensemble remembers only the highest run that has opened it. That also turns down a slow job on another prefix, which then takes a new number. One job at a time would have been simpler, but an import that fills the cluster must not keep another show from being deleted.

## The error

`NOTAPPLIED` was the first thought. But gateways and Go clients retry it until the deadline, and replies come in order. So one request for a closed show would have held up its connection's other shows for 1.4 s. `PREFIXCLOSED` comes at once. The word is not `CLOSED`, since a node must keep scripts from using such a word, and a shop's script may well say that a sale is closed.

## What exists already

| Option | Trouble |
|---|---|
| The prefix must be empty. | A command that is killed just after its last step cannot be run again. |
| Only the file's own keys are checked. | A CSV file whose keys have little in common closes a live sale, and the way out deletes it. |
| **The prefix may hold only keys that equal the file's,** unless `--merge` is given | It costs a scan before closing, and another after. |

The file is parsed once, into a temporary file by ensemble. So it may be a pipe, cannot change between the check and the write, and duplicates are found one ensemble at a time. Hashes of all the keys would have taken 96 MB at 12 million.

## Pools across the prefix's edge

A delete takes a pool's claims with it, wherever they lie. It never deletes a pool outside the prefix, which may be a fan's limit for all shows. It makes a pool end with its last claim, so one pass does, in any order.

Such a pool stays open during an import, so each claim is a take, and must fit. A pool may rightly be over its capacity, as after `POOL.SET pool 0`, so an export says how much was used.

## Wrong guesses

An independent test found the first five within twenty minutes.

- **That equal values make equal keys.** A claim has the same value when held and when sold. An import left the hold in the place of the sale, it ended, and the seat was sold twice. Timers and guards are now compared.
- **That a pool always needs all its claims back.** A pool outside the prefix stays through a delete, and another show's claim that had been refunded since came back for good. Those are now written only if the pool has to be made again.
- **That saved replies could be closed with the rest.** The resend of a sale was told that nothing was done.
- **That rehearsing each batch is enough.** Claims that fitted batch by batch stopped an import half-way, and its only way out deleted a live show. The check now sums them, and `tutti open --prefix` exists.
- **That a full cluster may simply stop an import.** It stops every other sale too, so the room is checked first.
- **That a show of any usual size would need a brake.** See below.
- **That an export cannot disturb a sale,** since it needs no cluster. Written to the nodes' own disk, 90 MB held up their syncs, and the p99 was 36 ms in one run and 364 ms in another.

Of 15 planted bugs, the simulator missed two at first. No basket took from the pool without also marking a seat, and nothing compared the home's stage with the other ensembles.

## Speed, and the sale beside it

`bench/show/run.sh` had five nodes and 4,096 ensembles on 16 cores, with 2,000 orders a second through rueidis. Eight ensembles are worked on at once, each with one write of at most 128 keys under way. The commit "operate: rest after each order of an import or a delete" also rested for as long as each order took. Each row is one run, in which the faster design went round twice.

| Keys | Rest | Calm p99 | Import | Its p99 | Delete | Its p99 |
|---|---|---|---|---|---|---|
| 60,000 | no | 13.0 ms | 3.7 s | 13.5 ms | 3.0 s | 12.9 ms |
| 60,000 | yes | 12.9 ms | 8.2 s | 13.3 ms | 6.9 s | 13.8 ms |
| 1 million | no | 15.5 ms | 10.6 s | 20.2 ms | 5.8 s | 20.3 ms |
| 1 million | yes | 13.1 ms | 18.0 s | 14.3 ms | 11.3 s | 34.0 ms |

The rest doubles the time for which a show is closed, and at these sizes the sale is well within twice its calm p99 without it, so it was taken out. The 34 ms came just after the export's stall of the disk. A small show's time is nearly all the rounds over 4,096 ensembles.

With nodes, sale and command all on two cores, 256 ensembles and 100 orders a second, an import of 60,000 keys took the p99 from 23 to 48 ms. So run the commands on another machine.

## Twelve million keys

Here the aim was missed at first. Each row is one run without the rest, with the commands' files in memory.

| | Calm p99 | Import | Its p99 | Export | Its p99 | Delete | Its p99 | p99 in the 2 s after |
|---|---|---|---|---|---|---|---|---|
| As released | not apart | 76 s | 22 ms | 31 s | 14 ms | 34 s | 187 ms | 93 ms, with the calm |
| Files given back slowly, on a busier host | 17 ms | 84 s | 102 ms | 31 s | 15 ms | 33 s | 36 ms | 87 ms |

The sale is still slow after the delete has returned, so the orders themselves are not the whole cause. On one node, a delete of 6 million keys shrank the directory from 1,020 to 230 MB, by up to 300 MB at a time, and the filesystem discards freed blocks. So the commit "store: give spare files back a few at a time" removed only about 16 MB at each look. The delete's p99 fell, but not that of the moment after. The import's rose, though the change hardly touches it, and the processors waited 41 s for their host in that run, against 4 s. That proves nothing either way, so the change was taken out again.

### The cause

A run on a calm host set each stall of the sale beside the nodes' collections and the disk's counters, every 50 ms.

| | Length | p50 | p99 | Holds over 30 ms | Collections | Discarded |
|---|--:|--:|--:|--:|--:|--:|
| Calm | 5 s | 8 ms | 19 ms | 33, in one stall | 5 | 5 MB/s |
| Import | 76 s | 9 ms | 19 ms | 32, in one stall | 247 | 12 MB/s |
| Delete | 32 s | 12 ms | 57 ms | 1,816, in 19 stalls | 204 | 284 MB/s |
| After it | 3 s | 8 ms | 104 ms | 991, in 7 stalls | 3 | 268 MB/s |

So the import is harmless, and its 102 ms had been the host. In each of the 15 worst stalls the filesystem was discarding 400 to 3,000 MB a second, and only three met a collection. A stall lasted about a millisecond for each megabyte. The collections, the tables' growth, the snapshot and the command's pace were all wrong guesses. A trial of removals on another machine's disk showed almost no stall, and nearly made me drop the right one.

That also explains why the first limit failed. The five nodes had started together, so their looks fell together, and five times 16 MB is the 87 ms that it left. A store now removes 8 MiB of written segments at a time, at random moments about a second apart, unless its disk is short of room. On one node, the most that a delete of 6 million keys removed within 100 ms fell from 144 MiB to 12. The price is that a gigabyte takes two minutes to come back.

The one full run with that change had a busy host, for which the processors waited 267 s. The delete's p99 was 29 ms, against a calm 14, where it had been 57 on a calm host. The import's was 44, and its p50 rose from 9 to 15 ms, which I put down to the host but have not shown. The sale ended too soon to time the seconds after the delete. So the aim is about met for the delete, and still wants three runs on a calm host.

## A loss of data during a job

An independent test gave up one cell's data during an import. Those ensembles came back without the closure, so half the sold seats read as free. If ensemble 0 was among them, a backup took the half show for whole. And an old copy's closure of a job that was long over could be removed only by deleting the show. I had counted on closures going wherever the keys go, and they do: they are lost with them.

| Option | Verdict |
|---|---|
| Keep jobs in the root as well. | The root can be lost in the same way, and jobs would fail while it is down. |
| Close everywhere whatever is closed anywhere. | An old copy would stop a show that has been selling for weeks, and a second run would revive its released holds. |
| **Go by the ensembles that kept their data, before the others open.** | Chosen. Keys change only while all are closed, so one sound ensemble that is open shows that the job was not half done. |

A backup judges by the same function. A test stops three jobs at every step, and sends every set of ensembles back to every earlier one.

My first version took the restarted ensembles from `status`, as those that waited to be opened. A second independent test froze one node during the recovery. Ensembles that were still being founded then counted as sound, their empty closures proved that nothing was half done, and the half show was opened everywhere, which was worse than the first bug. Each leader now says in the same answer as its closures whether it has restarted. And `open` waits if no sound ensemble serves, since nothing then shows whether there was a job. The same test ran an import again before anything had been mended, and interrupted it. It believed the empty home, and opened the prefix. So a job now mends first if the home has restarted.
