# F74: a group that started at `0` got a gap at once (partly open)

**Who found it.** An independent test.

**How it showed.** A feed of 256 ensembles was older than its `--keep` of 40 s. A consumer that was 25 times as fast as the writers got `FEEDGAP` in all of 10 starts at `0`.

**Cause.** Each ensemble trimmed when its own oldest entry was due, so at any moment some ensemble was about to.

**Fix.** All trim at the same times, which are an eighth of `--keep` apart. In the same case 1 start of 10 then failed, in one run. A start just after a gap has nearly a whole eighth, which is 45 minutes by default.

| Option | Why not |
|---|---|
| Read the oldest entries first. | A trim takes an eighth at once, so it overtakes any reader in that order. |
| Let a new group pass trims in silence. | A group that is created long before its consumer starts would lose entries with no error. |

**Test.** `recorder.TestAllEnsemblesAreTrimmedForAgeTogether`.

**Cost.** Trimming for age now comes in bursts, as that of a full feed does. The same pacing spaces its writes out.

**What stays open.** A trim can still come while a group is catching up, and a full feed is trimmed whenever it has to be. `recorder.TestKnownF74ATrimMayComeJustAfterAGroupHasStarted` shows the first.
