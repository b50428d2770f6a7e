# W81: a resent basket was told that it had a seat which had been lost

**Who found it.** An independent test of recovery.

**How it showed.** A basket's reply was saved in a sound ensemble, and its seat was in one that was then given up. Somebody else bought the seat. The resend was still told of its success, through a gateway with the old name, or once the cluster had been backed up and restored.

**Cause.** A reply counted as outdated only by the generation in its sender's name for the cluster. An overlooked gateway has the old one, and a restored cluster's name has none.

**Fix.** The home also goes by the last loss in its own metadata. `tutti open` waits until every leader has heard of that. A reply now records it too, so that the old name's later sales in sound slots can still be resent. A backup's manifest has the generation, and the restore marks the earlier replies for good.

| Other options | |
|---|---|
| Record only the home's generation | A request that prepared before the loss and committed after it would pass for a later one. |
| Drop those replies at the restore | The resend would apply again, in the slots that had kept its writes. |
| Turn them into saved errors | A client takes such an error to mean that nothing was applied. |

**Tests.** `sim.TestAResendUnderTheOldNameIsNotAnsweredFromAReplyThatHasOutlivedItsWrites`, which catches `old-name-hides-a-loss`, and `backup.TestAReplyFromBeforeALossStaysOutdatedThroughRestores`.

**Cost.** After a loss, a reply can be six bytes longer. Release 0.3.0 ignores those bytes and the manifest's field, so no format's number changes, but the backup and the restore must both be run with a later command. As under the new name, the resend of any earlier basket across slots gets the error, even if its own slots lost nothing.
