# L50 to L69: promises that had got narrower

A review compared the documents of each commit up to 0.3.0 with the one before, and found twenty promises that had lost words or gained conditions. For each we asked whether the system can keep the old words.

## The old words hold again

| | The old words | What keeps them |
|---|---|---|
| L51 | A full cluster goes on confirming. | [A hold reserves room](l20-no-room-for-a-confirms-reply.md) for its confirm. The rest is listed as L20 and S6, and is not excused by the guarantees. |
| L64 | A version grows with every write. | [A take changes its pool's version](l3-guard-on-a-pool.md). |
| L65 | Commands on one key take effect in order. | [One step of admission](admission.md) at a gateway, whatever the verbs. |
| L66 | The peer port's traffic is over TLS. | [Signs of life are sealed beforehand](l17-signs-of-life-within-tls.md). |
| L69 | Three warnings, which had been deleted | They are back as the known issues L9, W13 and L46. |

## They cannot hold

| | The old words | Why not | In the changelog |
|---|---|---|---|
| L50 | Keys with one timer end at one instant. | In 0.2.0 a write had one slot, and there the words still hold. [Across slots](l4-holds-end-in-parts.md) they never did, which is listed as L4. | No program loses by it. |
| L52 | After an error, the request was not applied. | It is true of each copy. Only after a loss of data is the fate of an earlier copy unknown, and [the error says so](w81-replies-that-outlive-a-loss.md). Any other answer would be a guess. | 0.4.0 |
| L53 | No client uses a cluster of another name. | A caller that gives no name [has none to compare](l06-callers-without-a-name.md). That is listed as L6. | 0.3.0 and 0.4.0 |
| L54 | A hold never ends early. | A date is a time of day, which no node knows exactly. Ending dates 250 ms late would hide that, but then `TIME` would pass a key's date while it lived, which breaks programs that compare the two. Durations keep the old words. | 0.3.0 |
| L55, L68 | A hold is gone within 1 s of its time, through any outage or restore. | It holds again through restarts of processes. But across a power cut only the time of day runs on, and a wrong one would end holds early. So a duration [can only be late](l55-stalled-disk-and-restart.md). A date keeps the old words. | 0.3.0 |
| L56 | A lost node's clock keeps a say. | A dead machine has no clock. [What can be remembered](l10-outvoted-clocks.md) now is. | 0.3.0 and 0.4.0 |
| L57 | The next read tells whether a write applied. | It never could, if another client writes the same value or replaces it. `ONCE` tells. | 0.3.0 |
| L58 | Slow nodes are found while they are under half of the cluster. | A node measures only those with which it shares ensembles. That is listed as L33, since cells were our choice. | 0.3.0 |
| L59, L60 | An ordinary request never waits, and a flood's requests are not refused. | With more work than processors, somebody waits. What waits past its deadline must be refused, or its timeout would not be final. | 0.3.0 |
| L61 | A read across slots holds writers up for a few milliseconds. | [It takes three round trips](l31-reads-among-baskets.md) after the earlier writers, whose syncs we cannot bound. | It was never released. |
| L62 | Silent loss takes most disks to be old. | The old words were false. Two empty disks, one old one and two that had missed a write look like five that never had it. That is listed as L23. | 0.3.0 |
| L63 | Extend a claim with `PEXPIRE`, and release it with `DEL`. | The advice was wrong, since a late copy of either undoes a sale. | It was never released. |
| L67 | A write that may have applied is never sent again. | The exception is for requests that name themselves, which were new, and apply once. | 0.3.0 |
