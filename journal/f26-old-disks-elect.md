# F26: disks that were known to be old elected a leader

**Who found it.** An independent test of 0.5.0.

**How it showed.** A seat was sold while two nodes were down. The other three came back from earlier copies, logged that, and sold it again. `status --healthy` passed. One old disk beside two empty or lost ones did the same.

**Cause.** An election of all five ignored the veto, on purpose, because no command could have ended the wait.

**Fix.** [An old disk counts as an empty one](old-disks-prove-nothing.md), and no election takes its state. `status` reports lost data, and names both ways out. Putting the good disks back loses nothing.
`recover --accept-data-loss` founds the ensembles again from the newest copy, and closes their slots. The node that takes that command tells the root which disks are old, and a new root's census does not count those as survivors.
`status --healthy` fails while any disk is known to be old.

**Tests.** `sim.TestOldDisksElectNobodyUntilTheirDataIsGivenUp`, `sim.TestGoodDisksThatArePutBackAfterOldOnesLoseNothing`, `sim.TestAPeerThatHasBeenProvenSinceIsNotOld`, and on real processes `fleet.TestMostDisksThatAreKnownToBeOldStopUntilTheOperatorDecides`.

**Cost.** It needs cluster version 4. Old disks that nobody notices still lose writes if they are a majority.
