# W59: `status` had the last copies emptied

**Found by** an independent test of recovery.

**How it showed.** Three nodes were recorded as lost by mistake, and came back. A node whose disk had hung since before they got their peers named each in turn as safe to empty. Of 300 sold seats, 88 were gone.

**Cause.** A node with no peer in the answering node's metadata was spared at once. `status` would have gone on to a better informed node, but it passed over those that the root had not confirmed, and the root was down. The console never went on.

**Fix.** A node is named only on [current evidence](current-evidence.md), in the console too. Both say when the metadata may be old. `status` goes on to any node with a later revision and a working disk.

**Tests.** `admin.TestNoLeaveIsGivenOnMetadataThatMayBeOld` and `admin.TestANodeThatIsBehindSendsTheOperatorToAWorkingOne`.

**Cost.** None beyond that of the rule.
