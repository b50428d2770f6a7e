# W31: a new root called off moves that the old one had finished

**Who found it.** An independent test of recovery.

**How it showed.** One of two sites was cut off during a drain, and the other went on selling and was destroyed. After the recovery, up to 22 of 2,000 sold seats were sold again, under the old name and with the same versions, in slots that had not been listed.

**Cause.** The survivors held the joint view, and had a majority of its old list. The old root had ended the move, and the lost nodes were a majority of the new list. Only a root that knows that it has not ended a move may call it off.

**Fix.** A new root changes no view until [its census](eras.md) has given up every ensemble in doubt. The same argument showed that an ensemble which the survivors know only as being founded, or not at all, may have served too. Those were founded afresh, empty and open.

**Tests.** `admin.TestWhatMayHaveGoneOnWithoutTheSurvivorsIsListedAndClosed`, and `sim.TestDisasters`, which catches `new-root-aborts-a-finished-move`, `new-root-trusts-a-founding` and `new-root-moves-at-once`.

**Cost.** Some slots are closed that have lost nothing, since nobody can tell whether their move had ended.
