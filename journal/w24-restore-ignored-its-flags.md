# W24: a restore that was run again ignored its flags

**How it showed.** An independent review found it in the code, and a test confirmed it. A restore is begun without `--rehearsal`, interrupted, and run again with it. The second run reported success, and opened a cluster that
the real one's clients would take for its successor, where they could sell a seat again. The reverse gave a real restore that no client followed. `--ensembles`, `--peers`, `--lease`, `--heal-after` and `--resume-after` were ignored too.

**Cause.** The flags were used only to create the cluster, and a second run finds it created.

**Fix.** A second run compares the cluster with what it is asked for, before it sends a key (`operate.sameFlags`). If they differ, it changes nothing and says which flags to give. The first half of the cluster's id shows whether it is a rehearsal.
`--expect` is not compared, since it only says how long to wait for founders.

**Test.** `operate.TestARestoreThatIsRunAgainRefusesOtherFlags` fails without the fix.

**Cost.** A second run must repeat the flags of the first. `/v1/leaders` has three more fields. Nodes of earlier releases leave them out, and those three settings are then not compared. Nor is a missing `--rehearsal` refused there: a second check showed that the nodes of 47501fc make every restore look like a rehearsal. So on nodes of 115c14e, a rehearsal that is run again without the flag still ends as a rehearsal. That exception has no test.
