# F30: a neighbour whose disk hung has no veto

**Who found it.** An independent test of 0.5.0.

**How it showed.** With `--resume-with-majority`, one disk of three hung while a seat was sold. After a power cut a second node stayed dark, and the third came back from a copy. The two resumed, and sold the seat again.

**Cause.** Evidence outlasts a power cut only on a disk, and the hung disk saved neither the sale nor the evidence.

**This is a true limit.** Take the moment of the copy. In one history the power fails just then. In the other, one disk hangs, the other two sell a seat, the power fails, and the copy is restored.
The two nodes that start have the same bytes in both, and no clock says how long the power was off. The setting promises to resume in the first history, so it must in the second.

| What we tried | Why it fails |
|---|---|
| Send evidence from memory, before it is saved | The power cut takes that memory. Without one, the node votes only after its disk has saved the evidence anyway. |
| Keep it in the runtime directory | That is memory too. |
| Have the good disks note that a neighbour has stalled, and distrust it afterwards | It would stop the test's script, which copies the disk two seconds after the hang. A copy from just before lacks the note. |
| Commit nothing unless every peer outside the quorum can save evidence | One hung disk would then stop its ensembles. |
| Let nodes outside the ensemble keep evidence | They do, if they are neighbours. A cell of five has no others. |

**What changed.** The assumption named two cases, and now names this one too. The manual says that the setting is only for disks that are never restored. At default settings this history loses nothing.

**Test.** `sim.TestLimitNeighboursWhoseDisksHungDoNotNoticeAnOldOne` shows the loss, and checks that the hung disks are just as they were when the copy was taken.
