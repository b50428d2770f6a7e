# A feed that can be replayed

## The problem

A hold that came and went while an auditing program restarted left no trace, and in an earlier trial 497 of 1,000 resales came through the outbox before their release. The protocol has no log, and a watch skips states. The aims were a cost under 15% of the peak of orders and 10% of their p99, a reader under 100 ms behind, and a catch-up of 500,000 entries a second.

Only the chosen design was built. The other options below were rejected on paper, and their figures are estimates.

## Where an entry comes from

| Option | Verdict |
|---|---|
| Each command adds its entry to its transaction. | Sweeps, applies, renewals and restores are not commands, and a new command could forget. |
| Store what subscribers are sent. | That needs positions, and holds writes back behind marks, so an entry would not be in the write of its change. Order between keys was not asked for. |
| **The leader compares each change with the table, just before it applies a write.** | One call, in the one function through which all writes pass. A cluster without feeds pays one comparison with zero, and a prepare carries its request's key. |

The comparison is of keys as clients see them, so marks, guards and pools' sums need no rule. Two things cannot be read from the changes.

- **A mark that is replaced by nothing.** That is an applied delete, a released hold that has ended, or an applied hold that has ended. So `Settle` notes the parts that it applies.
- **The request's key,** which only a basket's home knew. A prepare now brings it, and the part keeps it if the ensemble has a feed. Elsewhere it is the one saved reply in the write.

`expired` is recorded when a key that has ended leaves the table, and not when the horizon passes it. One advance can end a million keys, and finding them under the lock is what the horizon exists to avoid. The price is the sweep's delay of up to 1.5 s. Sweeping promptly, as a watched ensemble does, would make nearly a write of each saved reply that ends.

Leaders go by a catalog in their own table, and not by the metadata. Otherwise a node that had missed some gossip would win an election and record nothing, silently.

## Room

The first idea was an equal share for each ensemble, trimmed in the write. With 4 GiB and 4,096 ensembles that is about 10,000 entries, or two seconds of a hot pool, in a feed that is all but empty. Sharing what others leave unused fails too, since a feed is full in its steady state.

So trimming goes by age across a node, which also took it out of the write's path. `--max-memory` is for each node, since that is what must be reserved, and a total would change its meaning at every rebalance. A node knows only each shelf's size and its two ends in time. It assumes an even pace to find the cutoff, and bounds each trim by both that time and the bytes expected. A wrong guess then trims too little, and the next survey corrects it.

The first version trimmed an eighth at full speed, which is three million deletes for 4 GiB. It is now at most 32 MiB, and is spaced out. Under 80,000 plain writes a second, a feed of 64 MB was seen at 63 at most, and one of 8 MB at 12.9.

## Groups

| Option | Writes | Verdict |
|---|---|---|
| A position beside each ensemble's entries | Two for each ensemble in a reply, which in a sale is nearly two for each entry | It would double the cluster's writes. |
| The same, in the leaders' memory, saved now and then | Almost none | A new leader would give a key to a second consumer while the first still had it, and would repeat what was acknowledged. |
| All 4,096 positions in one value | Two for each reply | Each `XACK` of one entry would write over 12 kB. |
| **One ensemble keeps a hidden key for each position.** | Two for each reply | Chosen. While that ensemble is down, nobody reads. |

A reader fetches first and offers afterwards. The other way round, a leader that failed would leave entries pending that nobody had seen.

Order could have been kept by giving each ensemble to one consumer at a time. But programs leave a failed entry pending for later, and that would stop its whole ensemble. Four bytes of hash for each pending entry stop it only when the same key comes again. The rule ignores consumers' names: libraries repeat a command on a new connection without telling, so a consumer may never have seen what is pending for it.

An id is the time, and then the entry's number with its ensemble. Ids therefore rise for each key, and not across a feed. A single order would need one ensemble to number every entry.

## What the simulator found

- **A claim could pass an earlier entry that was pending for the same consumer,** whose reply had been lost. I had thought that safe.
- **An order that was sent again returned its entries,** although another consumer had meanwhile claimed an earlier one of the same key. Mending the first left the same seeds failing, which is how this one showed.
- **One entry was dated 1.3 years ahead,** as I saw by chance in the report on a planted bug. Times never fall, so the ensemble's later entries would all have that date, and never be trimmed for their age. I blamed the system clock, by which a leader went while it did not know the time, and it now counts on from the last entry by the elapsed clock. That flaw was real, and a planted bug shows it. But in that seed the whole fleet's time was wrong, and no rule here can help that.

## What a trial of the finished feed found

- **A follower held three times the feed's size,** in a fleet of 13. I had assumed that leaders are about as full as their followers, which is true only in cells of five. A node that stays too full now sends its trims to the leaders.
- **A pending entry that was trimmed was no gap** until somebody claimed it. A position now has its first unacknowledged entry, and a question has the oldest that the reader knows of.
- **Ensembles stayed blocked after a group had had too many pending.** A reader remembers that a position is blocked until it changes, and one with nothing pending never did. It now concludes that only when the group had room.
- **One ensemble that was down stopped a consumer's recovery.** An error keeps the usual loop from ever reaching `>`, and passing over would strand the entries. So they are passed over, and a later `>` brings them. Paging by id lost its leave to pass a key's earlier entry, since that may now be one that was passed over.
- **Versions cannot order a slow consumer's entries,** since an expiry and the next hold can share one. Any lower version for the expiry could be that of its own hold, so the manual goes by ids.

## Costs, one change at a time

These are shares of a profile of five nodes and a gateway on three cores, at 500 orders a second with one consumer.

| Work | At first | Now | The change |
|---|--:|--:|---|
| Answering the reader's questions, 40 times a second | 10.5% | 1.1% | An array of each ensemble's next number, in place of a lock and a lookup in each table |
| Surveying the shelves | 3.8% | 0.5% | Every two seconds, unless a feed may be too large |
| The group's orders | 1.6% | 1.2% | None |
| Recording, at the leader | 0.8% | 0.8% | None |

I had expected recording to be the cost, and had put a look at 4,096 idle ensembles at 2 ms. It took about 5, nearly all in cache misses. The array says nothing of leases, so a reader asks the slow way once before it answers null.

A catch-up first took 2.4 µs an entry at the home, which ran each order twice and sorted it under the lock. It now takes about 0.8. Half of the first figures' time was the tests' own watch on views, so they are not comparable with these, which are single runs on four cores that all seven processes share:

| Reader | Entries in a reply | Entries a second |
|---|--:|--:|
| Go client | 1,000 | 188,000 |
| Go client | 10,000 | 365,000 |
| rueidis | 1,000 | 111,000 |
| rueidis | 10,000 | 152,000 |
| rueidis, four consumers | 5,000 | 352,000 |

One consumer fetches, offers, handles and acknowledges in turn. rueidis takes more time to parse a reply than the gateway does to make it.

Whole orders, from rueidis with five nodes on 16 cores, without a feed and with one of the seats, in turn. The host was busy in the first two pairs.

| | Pair 1 | Pair 2 | Pair 3 |
|---|---|---|---|
| 3,000 offered: hold p99, ms | 21.3, 33.9 | 28.1, 30.9 | 24.1, 25.4 |
| 3,000 offered: CPU for a request, µs | 2,229, 2,180 | 2,095, 2,366 | 2,271, 2,365 |
| 12,000 offered: won a second | 4,520, 4,989 | 5,289, 5,284 | 5,640, 6,057 |
| 12,000 offered: CPU for a request, µs | 1,125, 1,285 | 1,178, 1,278 | 1,155, 1,084 |
| Age of the entries, p99 at the two rates, ms | 55, 84 | 53, 83 | 58, 70 |

Plain writes of one key cost more, since each becomes three changes: 110,000 a second fell to 88,000 on four cores, and to 80,000 while trimming. Saving the shelf only now and then would spare one of the three, but every reader of it would have to walk the pages.

## Fetching ahead

One consumer went through four round trips in turn: a look at its positions, a fetch, an offer and an acknowledgement. An offer may be out of date anyway, since the home takes only what is next. So while one is at the home, the next is fetched from other ensembles, with no change to the protocol. Those entries cannot wait for the last ones, so the Go client also sends its acknowledgement beside the next offer. It still waits for both before it yields a batch.

These are single runs on four shared cores, in thousands of entries a second. Only the Go client has the second change, so rueidis shows what the first gains alone.

| Reader | Entries in a reply | Before | After |
|---|--:|--:|--:|
| Go client | 1,000 | 143 | 216 |
| Go client | 10,000 | 324 | 535 |
| rueidis | 1,000 | 100 | 119 |
| rueidis | 10,000 | 154 | 180 |
| rueidis, four consumers | 5,000 | 363 | 356 |

On 32 quiet cores, the medians of three runs went from 160, 392, 106, 218 and 551 to 275, 728, 124, 231 and 632. The old and the new were not run in turn there.

What limits the rest:

- **Small batches wait for the disk.** At 500,000 a second, a batch of 1,000 has 2 ms, and one replicated write takes 1.5 before the home has done any work. A stock client needs two in turn. Making several batches pending at once would pass that, but they would be kept from other consumers while one is slow, and a larger batch does the same by choice. It was not built.
- **rueidis parses an entry in 2.7 µs,** by its profile, which alone caps one consumer at 370,000 a second.
- **A backlog in a single ensemble gains nothing,** since its next entries may wait for the pending ones.

## What a feed adds to the p99

I had taken the 29% for the host's noise. It is not all noise. These are pairs of 8 s at 3,000 orders a second, each on a new cluster, without a feed and with one. The host was calm in the first three.

| | Pair 1 | Pair 2 | Pair 3 | Pair 4 |
|---|---|---|---|---|
| Hold p50, ms | 10.1, 11.1 | 10.0, 11.3 | 9.7, 10.5 | 13.6, 19.6 |
| Hold p99, ms | 22.3, 21.0 | 18.5, 25.1 | 16.8, 25.1 | 28.2, 50.6 |
| CPU for a request, µs | 2,124, 2,223 | 2,147, 2,254 | 2,111, 2,230 | 1,986, 1,955 |

The CPU rises by 5% and the p50 by 10% in every calm pair. One stall of 50 ms moves the p99 of so short a run, so its rise is known only roughly. A profile at 400 orders a second has no one part to cut: the gateway's side of the reader is 2.3%, the group's orders 0.9%, answering questions 0.8%, recording 0.6% and the surveys 0.4%. Asking for news half as often would save about 1.5%, and bring the entries' age at the peak to its limit of 100 ms.

## Backups

At first a backup had only the feeds' terms, since a restore undoes what readers have seen, and each must start its copy again anyway. But an auditor that was an hour behind then lost that hour, although the backup's keys reflect it.

| Question | Choice | The other way |
|---|---|---|
| When does the error come? | After the backup's last entry. Each position notes that number, and the group counts what is left. | At once, with the old entries left for `SETID 0`. The reader would get all that it had acknowledged too, and cross the gap unawares. |
| Does it wait for pending entries? | No. They can still be claimed. | A consumer that leaves one failed entry pending would get null for ever. |
| What of entries that were pending? | The group goes back to its first unacknowledged ones. | Their consumers and their clock belong to the old cluster. |
| Other numbers of ensembles? | The feed starts empty, with a warning. | Entries would need new ids, and groups new positions. |
| Fewer nodes? | The newest entries that fit. Pages are sent newest first, so a shelf has no hole wherever they stop. | Trimming afterwards: 200 full nodes restored onto five would not fit in memory meanwhile. |

Two guesses were wrong. I left the catalog to the leaders' usual look at the metadata, and had the restore wait until each had a shelf. But now the restore itself writes shelves, so it waited for nothing, and an independent test lost the first 200 writes of a cluster that was opened at once. The restore now writes the catalogs. And the feeds' terms came from a survey of all nodes before each cut, which would wait for a frozen one. I took them from the cut's own catalogs next, but those lag, so a feed that had just been removed came back. They now come with the other settings, from the latest metadata of any node in the cut.

Another independent test found a restored reader spinning, where it should have got null. It took a position's version of zero for "not blocked". Before restores, a position that blocked had always been stored.

## Pending entries at `>`

A consumer that read its own pending entries page by page, without acknowledging them, had those left out whose keys were in earlier pages. To keep them from being stranded, its next `>` brought all of them again, with no failure anywhere. `NOACK` also took the entries that the same consumer was to acknowledge.

| Option | Verdict |
|---|---|
| Let a page pass any earlier entry of the same consumer. | Ids have no order across ensembles, so a program that goes on from a stored id would get a key's entries out of order. A planted bug shows it. |
| Repeat a key's earlier entries in the page. | It breaks `COUNT`, and a busy key could keep the pages from advancing. |
| Give `>` only those that were left out. | They are still pending ones. |
| **Pages that follow each other share the token of their orders.** | Chosen. The home passes an earlier entry only if that token has claimed it. |

Pages that go through different gateways still leave such entries to `0` or to a claim. `>` repeats entries only after a read by id has met an ensemble that was down.

## What was left out

- **The box office keeps its outbox.** A feed would spare it one delete. But a feed trims, and a sale that never reaches the database is what that example must not have.
- **A user with only some of a feed's keys is refused.** Filtering would let it acknowledge entries that its group's other consumers never see.
