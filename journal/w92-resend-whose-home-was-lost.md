# W92: a resent basket whose request key was lost was told that nothing had changed (partly open)

**Who found it.** An independent test of recovery.

**How it showed.** It mirrors [W81](w81-replies-that-outlive-a-loss.md). A basket's seat was in a sound ensemble, and its request key in one that was then given up. The sale stood. Under the old name its resend got `NOTAPPLIED renamed`, with no word of that. Under the new name, after `tutti open`, it was refused by its own sale.

**Cause.** Only a saved reply gave the warning, and the reply had gone with its ensemble.

**Fix.** The errors `renamed` and `closed` say that a write which was sent before may have applied then. They say so to every command, since a step of a basket, a `ONCE` and a library's own resend all need it, and a node cannot tell a resend. Those two errors are all that such a slot gives under the old name, and under the new one until it is opened.

**Tests.** `e2e.TestSlotsThatWereGivenUpAreRefusedToTheOldName` fails without the fix. `sim.TestKnownW92AResendUnderTheNewNameIsRefusedByItsOwnSale` shows the rest.

**Cost.** None.

## What remains

An application may carry a request over its restart with the new name, and send it within its `KEEP`. That runs as a new one, so a basket without guards applies twice.

No node can tell, from what nodes store. In one history, `order1` buys a seat. In another, `order2` has the same clauses and buys it. Both request keys are in the lost slot, and a settled part keeps nothing of its request, so the survivors hold the same keys. Now `order1` arrives. It is a resend in the first history, and in the second a new request, which must run.

| Option | Why not |
|---|---|
| Refuse a basket whose home was founded less than its `KEEP` ago | It refuses new sales there too, and the operator's replay, for up to a day after `tutti open`. |
| Save the reply in every slot of a basket | That would close it. But a basket would take up to 64 times the room for replies, each part could be refused for lack of that, and every prepare would look for one. It was not built. |
| Have the request say under which name it was first sent | Only the application knows that. One that does can simply read the order's keys, as the manual now says. |
