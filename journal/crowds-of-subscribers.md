# A crowd of subscribers at one gateway

## The problem

After a gateway restarts, all its subscribers come back at once. An earlier review found two faults there.

- 2,000 that joined one prefix stalled that watch, also for those who were already following it.
- Of 120 that asked for three new prefixes, 63 were refused as overload.

## The stall

A newcomer may have a snapshot only once the gateway's copy is known to be as new as its subscription. Twenty times a second, the gateway asked that for every waiting
subscriber and every ensemble, which was 8 million questions under the mirror's lock. Meanwhile the answers that would have ended the wait could not come in.

Subscribers are now listed in the order in which they came. A copy that is new enough for one is so for all before it, so two bisections for each ensemble find those
to admit. Those who make snapshots also take turns before they take the mirror's lock, so the changes queue behind one of them, and not behind 2,000.

These are single runs on a busy machine, with 4,096 ensembles. The Python client's own thread is probably most of what is left in the middle column.

| | A Python crowd is complete after, s | Its first subscriber falls behind by, s | `BenchmarkACrowdOfSubscribersJoins` |
|---|--:|--:|---|
| Release 0.4.0 | 20.3, 18.8, 15.3 | 2.4, 1.0, 5.1 | Failed: subscribers' streams ended before they were complete |
| Now | 7.6, 6.9, 6.4 | 1.8, 1.6, 1.4 | 0.11 s behind |
| With at most 131,072 admissions for each event | 6.8, 7.4 | 1.8, 1.6 | Not run |

I had guessed that the admissions themselves held the lock too long. Bounding them gained nothing, so that was taken out again.

## The refusals

Opening a watch costs 82 ms of an allowance, and each subscriber that waited for the same new watch paid that.

| Option | Verdict |
|---|---|
| The first waits in the queue, and the others for it. | A client that has used up its share would then hold up others with the same password. |
| Open the mirror at once, and let it wait by itself. | `SUBSCRIBE` could no longer refuse, and nothing would bound the mirrors that wait. |
| **All wait in the queue, and leave it unpaid as soon as one has opened the watch.** | Chosen. None of the 120 is refused. |
