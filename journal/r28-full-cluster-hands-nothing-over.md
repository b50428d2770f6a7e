# R28: a full cluster handed no leadership over

**Who found it.** An independent test of rolling restarts.

**How it showed.** Five full nodes had a lease of 3 s. One was stopped in order to raise its `--memory-limit`. All 9 of its ensembles needed an election, and over 20 requests failed. `ok-to-stop` refused every node, so the runbook could not be followed at all.

**Cause.** An heir had to be fit, and no full node is. `ok-to-stop` counted every full peer as gone, in order to protect growth that was being refused already.

**Fix.** A node that is stopping, and finds no fit heir, hands over to a full member that is in step. `ok-to-stop` counts on full peers in an ensemble that has no majority with room anyway, unless their disks refuse even overwrites.
Once a majority has room, it protects that majority as before. So a roll can pass through all the nodes.

**Options.** Letting every unfit leader do this would pass leaderships round a full cluster whose nodes have all just started. A flag in the heartbeat could say which full nodes are willing, but only after an upgrade is finalized.

**Tests.** `sim.TestAFullClusterHandsOverAtAShutdown` and `admin.TestOKToStopCountsOnlyOnSoundPeers`.

**Cost.** A full heir may be stopping too. It then hands over again.
