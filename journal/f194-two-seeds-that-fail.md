# F194. Two seeds of the simulator fail

**Who found it.** Long runs after the fixes for [old disks](old-disks-prove-nothing.md): 10,000 ordinary seeds and 4,000 of upgrades. Both seeds fail at 88e7a681. A later change of the protocol may give them other histories.

    go test ./lab/sim -run 'TestTraceUpgrades$' -seed 3353
    go test ./lab/sim -run 'TestReplay$' -seed 6432

**Seed 3353** ends with "no recovery". Most of an ensemble's disks have gone back around the end of an upgrade, and the root stops. That history is beyond the assumptions, but the simulator expects a recovery without an operator. Of the two nodes that count as old, one had in fact been repaired in the root. But it ran 0.5.0 then, which does not date a peer's proof, and it restarted before its last peer had caught up. Its disk says only that it is old, so no later release can do better than to stop.

**Seed 6432** says that a leader was elected without a proven majority. The cluster has `--resume-with-majority`. Node 1 confirms its vote at 2.568 s, its disk is rolled back at 2.569 s, and the confirmation arrives at 2.570 s. `checkElection` then judges the voter by the disk that it has now, and not by the one with which it voted. The leader could not have known.

**Fix of the checker.** It notes what a peer had promised when its disk went back, and expects no veto of that one vote. Every later vote is judged as before.
