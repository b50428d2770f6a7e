# W57: `recover --lost` gave up most copies without `--yes`

**Found by** an independent test of recovery.

**How it showed.** A node was down while three others got their peers, and was the first to start after a power cut. It let all three be declared lost without `--yes`, and 22 ensembles of 64 then had lost their majority.

**Cause.** Data was taken to depend on a node only if the answering node's metadata gave it a peer.

**Fix.** A node is dispensable only on [current evidence](current-evidence.md). A node that knows itself to be behind marks nobody, even with `--yes`, since a name may have a new owner. The command then asks another.

A newcomer at another address ousts the owner of its name on the same evidence. Before, a node that had restarted made no check at all, and one that had not restarted waited for the root to record the owner
as down, even while the root was waiting for that very loss (S32). With the root down, the owner is now ousted if nobody hears it and no data depends on it.

**Tests.** `admin.TestNoLeaveIsGivenOnMetadataThatMayBeOld`, `admin.TestANodeThatIsBehindPassesOnEvenALossThatIsSure`, `admin.TestWithoutARootANodeIsOustedOnlyIfNoDataDependsOnIt` and
`server.TestADeadNodeIsReplacedElsewhereWhileTheRootWaitsForIt`.

**Cost.** To replace most of an ensemble's machines at new addresses while the root is down, the operator must first run `recover --lost --yes`.
