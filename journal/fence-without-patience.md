# A fence without patience

## The problem

[The third fence](fence-that-refuses-nothing.md) let a command pass a write that had been unsent for 250 ms, and sent that write afterwards. A caller that had given up without a sign could read a seat as free, and then come to hold it (W13). Any stall of 250 ms was enough, and a stall is just when callers give up. The same fence let [a lone command take over 1.5 s](r63-time-gained-at-the-fence.md).

The gateway's tests hid this. Their helper raised the 250 ms to an hour. So `TestAReadHasNoPartOfADeepPipelineRefused` saw a read wait two seconds for the end of a pipeline, which no real gateway did. Nothing tested the gateway's one sign of a stuck write, `MetOutage`. Both are gone.

## What no design can do

A caller has pipelined five seconds of work in one slot, and its last command writes a key. Another connection reads that key. The gateway has seen the same bytes whether the reader is a stranger, or is the writer after its own timeout. It may not reorder the pipeline, and must answer the read within 1.5 s. If it answers with a value, that is the old one, and so the write must never apply. So it must refuse the read, or refuse the write, or risk a wrong answer. No fault is needed for this.

## The design

No length of time lets a command pass a write of a key that both name.

- If the write is held up by something that the command would not meet, it is **refused**, under the fence's lock, and can never be launched. That is so if one of its connection's requests across slots needs an ensemble that has been asked in vain for 400 ms, or if the connection has waited for as long for room for a reply. A write is refused only if somebody is waiting for it, and never for the sake of a slot that is itself down.
- Otherwise the command **waits**, and gets `NOTAPPLIED` when its time is up.
- A connection with over 16 commands in the fence is a bulk load. Its time does not run out there, so deep pipelines are not refused.

The signs of being stuck are guesses, as in [the second fence](fence-that-waits.md), but a wrong one only changes which of the two commands fails. The Go client now keeps the record of outages, since it alone sees every run, bundle and step that goes unanswered.

A write's keys beyond its first 32 are fenced again. [The freeze](s75-wide-writes.md) that had been the reason came from asking about every write of every queue, and a sweep now asks only about the first.

## What is still passed

None of these depends on how long a command has waited. By the proof above, closing one would refuse plain load.

| Case | What closing it would do |
|---|---|
| The write is unsent, both connections write, and the two commands came within 100 ms, or [longer where that key's writes are slow](busy-keys-on-slow-disks.md). Only a shorter timeout can notice. | A busy key would take one write for each commit. With 500 callers and commits of 5 ms, the queue would be 2.5 s long. |
| The write is unsent, its connection has several unanswered writes of that key, and the key has over 16 such repeats in all. | Nobody could read a pool while 1,500 baskets are pipelined on it, which was [S46](s46-tails-of-pipelines.md). |
| One of the two does not name the key, and the write is unsent, costly or across slots. | One client's scripts would stop their slot, which was [S67](s67-scripts-stall-a-slot.md). |

## The options

Only the chosen design was built.

| Option | Why not |
|---|---|
| Refuse every write that is passed | That was the first fence, and it refused plain pipelines. |
| Pass a write while its pipeline is being answered | It would refuse nothing on a healthy cluster. But a library's timeout may cover a whole pipeline, so the wrong answer would stay. |
| Take in only a few commands of each connection | The rule would hold by its letter. The same writes would apply just as late, from the socket. |
| Give bulk loads no more time than others | Eight pipelines of 400 `MSET`s over 1,000 keys already wait a second for each other. |

## What it cost

A command that is not part of a bulk load gets `NOTAPPLIED` if another connection's pipeline writes its key, and needs over 1.4 s to get there. A reader met that beside a caller who took 60 MB of replies at 30 MB/s before its `SET`. 0.3.0 answered at once, with the old value. Two of 44 reads also met it in a later run of the first load below. This is R67, which `gateway.TestKnownR67AReadIsRefusedIfItsKeyIsWrittenAtTheEndOfALongPipeline` shows. By the proof above, it can only be traded for a refused write or a wrong answer.

Five nodes, three gateways and the load shared four cores. Each figure is from one run.

| Load | 0.3.0 | Third fence | Now |
|---|---|---|---|
| `MSET`s in 3 s, by 8 pipelines of 400 over 1,000 keys | 13,200 | 10,000 | 9,600 |
| The longest `GET` of one of those keys | 0.06 s | 0.28 s | 1.15 s |
| Commands in 3 s, by 500 × 16 `INCR`s and `GET`s of one key | 193,000 | 176,000 | 170,000 |
| The median `GET` beside them | 9 ms | 132 ms | 23 ms |
| The median `GET` beside 100 callers' `MSET`s of the same two keys | 2 ms | 245 ms | 919 ms |
| Those `MSET`s that were refused | 0 of 398 | 106 of 331 | 28 of 411 |
| The longest take from a pool whose baskets want a dead ensemble | 0.06 s | 0.15 s | 0.72 s |
| The longest of 200 callers' `DEL`s of the same 1,000 keys | 1.49 s | not run | 0.80 s |

The first two columns of the last two rows are from earlier tests.

## Tests

`gateway.TestAWriteThatIsPassedNeverApplies`, `gateway.TestACommandNeitherPassesAWriteNorWaitsBeyondItsTime`, `admission.TestAnUnsentWriteIsWaitedForOrNeverSent` and `admission.TestAReadPassesOnlyTheWritesThatLoadItsKey`.

The simulation no longer excuses a pass by its time or by a stall. It does now excuse a failure without a fault, if the command's time was up and its connection had waited at the fence outside a bulk load. All 21 planted bugs in the fence are caught, and six are new.
