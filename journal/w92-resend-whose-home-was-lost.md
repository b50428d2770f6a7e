# W92: a resent basket whose request key was lost was told that nothing had changed

**Who found it.** An independent test of recovery.

**How it showed.** It mirrors [W81](w81-replies-that-outlive-a-loss.md). A basket's seat was in a sound ensemble, and its request key in one that was then given up. The sale stood. Under the old name its resend got `NOTAPPLIED renamed`, with no word of that. Under the new name, after `tutti open`, it was refused by its own sale.

**Cause.** Only a saved reply gave the warning, and the reply had gone with its ensemble.

**First fix, in 0.4.0.** The errors `renamed` and `closed` say that a write which was sent before may have applied then. They say so to every command, since a step of a basket, a `ONCE` and a library's own resend all need it, and a node cannot tell a resend. Those two errors are all that such a slot gives under the old name, and under the new one until it is opened.

**Tests.** `e2e.TestSlotsThatWereGivenUpAreRefusedToTheOldName` fails without the fix.

**Cost.** None.

## What remained

An application may carry a request over its restart with the new name, and send it within its `KEEP`. That runs as a new one, so a basket without checks applies twice.

No node can tell, from what nodes store. In one history, `order1` buys a seat. In another, `order2` has the same clauses and buys it. Both request keys are in the lost slot, and a settled part keeps nothing of its request, so the survivors hold the same keys. Now `order1` arrives. It is a resend in the first history, and in the second a new request, which must run.

| Option | Why not |
|---|---|
| Refuse a basket whose home was founded less than its `KEEP` ago | It refuses new sales there too, and the operator's replay, for up to a day after `tutti open`. |
| Save the reply in every slot of a basket | That would close it. But a basket would take up to 64 times the room for replies, each part could be refused for lack of that, and every prepare would look for one. It was not built. |
| Have the request say under which name it was first sent | Only the application knows that. One that does can simply read the order's keys, as the manual now says. |

## The second fix, in 0.5.0

The argument above stands: no node can tell the two apart. But it was wrong to conclude that both must run. The first option was rejected for its cost in time, and the
alternative is a wrong answer. So that option is now built, and made as narrow as it can be. The home answers `LOST`, and changes nothing, only if all of these hold:

- The request spans slots. In one slot, a reply and its writes are lost together.
- The cluster has given up data. A restore is one instant of all ensembles, so it too parts no reply from its writes.
- The home's generation began less than the request's own `KEEP` ago. With the default two minutes, that is usually over before `tutti open`.
- It is no part of a replay, which gives fresh request keys.

| Other options | Why not |
|---|---|
| Run it, and say `LOST` only in place of a refusal | Guarded keys do stop most second runs. But a hold that has since ended or been released would be taken again, and every loser would get `LOST` anyway. |
| A receipt of the request in each of its slots | It has no outage. But every basket would write and later sweep one more entry for each slot, always, for the sake of a few minutes after a disaster. |
| A second copy of the reply, in one other ensemble | It doubles the room for replies, and a cell that is lost takes many ensembles at once. |
| Tickets | [See there.](cancel.md#the-options) |

**Which clock.** A generation is a second of the time of day, but holds must be granted while that is unknown, and an ensemble keeps its generation for ever. A timed entry, written as the
ensemble is founded, would go by the elapsed clock, but would add a stored form and a step to every founding. Instead the age is the most that any of three things proves: the time of day, the
latest time of day in the horizon, and how long the leader has had its view. The last also ends the refusals if a wrong clock has put the generation in the future.
A clock that was behind at the loss shortens them, which the assumption about the time of day excludes.

**Cost.** After a loss, new baskets whose request keys are in the lost slots are refused until their `KEEP` has passed. An application that keeps replies for a day must choose other request keys, or a
shorter `KEEP`, for that day. If a backup of such a cluster is restored within that time, the restored one does not know of the loss, and runs the resend, as it does any whose reply the backup lacks.

**Tests.** `sim.TestAResendWhoseReplyWasGivenUpIsNotTakenForANewRequest` was the test of the known issue, and catches `lost-reply-runs-again` and `cancel-trusts-lost-slot`.
