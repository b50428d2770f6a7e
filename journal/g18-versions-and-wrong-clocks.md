# G18: wrong clocks let a restored cluster repeat versions

**Who found it.** It was an assumption of 0.5.0, with a test. An independent review judged that it could be closed.

**How it showed.** Only by arithmetic. A restored cluster's versions [start from the time of day](backup.md#versions-that-nobody-has-used). Wrong clocks can give it the generation of its source, or of another restore. Both then count from the same number, and a restore writes the same keys in nearly the same order. So a version that a program has kept was likely to match, and its stale compare-and-set would win.

**Cause.** The first version followed from the clock alone.

**Fix.** It also follows from the cluster's id, which every restore draws at random. A generation starts up to 2^20 versions into its second, and the keys that survive a loss get that version too.

We had thought that a random start must be large enough to keep the two clusters' *ranges* apart, and [had ruled it out](l09-generations-that-leapt.md#why-no-rule-closes-the-rest) for using up the generations. That was the wrong measure. A stale compare-and-set wins only if one key has one exact version. Whatever the clocks and the writes do, just one start in 2^20 brings that about.

| Option | Chance that a stale version matches | Why not |
|---|---|---|
| A floor that the operator gives | None, if it is right | Nobody knows the old cluster's last version, and an operator who knew that the clocks were wrong would mend them. |
| A note beside the backup | None, for restores from that directory | Backups are copied and read-only, and it knows nothing of the source. |
| A random leap of days | 2^-40 | With right clocks, a later restore could start below an earlier one, which the guarantees rule out. The generation also serves as a date. |
| A larger offset, and a wait until the clock has passed it | 2^-24, for 16 s | It delays every restore and every recovery, for a small gain. |
| **An offset of half a second's versions** | 2^-20 | Chosen. With right clocks, nothing changes. |

**Tests.** `operate.TestARestoredClustersVersionsStartAtAPlaceThatItsIdChooses` and `root.TestClustersWithOneGenerationStartApartAndBelowTheNext`. The simulator demands the new start after every loss, and the planted bug is `generations-start-alike`.

**Cost.** None. No format changes, and a leader of 0.5.0 starts where it used to.

**What remains.** The chance is not zero, and [no rule can make it so](l09-generations-that-leapt.md#why-no-rule-closes-the-rest). With wrong clocks, versions can also still fall. `root.TestKnownG18` shows two ids that end alike.
