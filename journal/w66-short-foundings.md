# W66: `init` founded ensembles short of peers

**Who found it.** Two independent tests, one of backups and one that checked clients' records.

**How it showed.** Two of five founders stopped during `init`. Seven seconds later every ensemble was founded on the other three, and `init` said that they had five peers. Two disks then confirmed a sale, and losing those two lost it.

**Cause.** A founding view needs all its members, so the root took out a founder that was down or lost. It never asked whether another node had taken the place. The first plan likewise took however few nodes were open.

**Fix.** A missing founder keeps its place until another node takes it, and the ensemble waits meanwhile. The first plan fills its lists from the root's. `status` says whom they wait for.

| Option | Why not |
|---|---|
| End the view early with the whole list, as the root does for itself | The root has had every founder's vote by then. An ensemble that elected without the missing could later be elected again by those two and one old disk, from nothing. |
| Never shorten a list at all | A founder that runs, but gets no data, is promised to be left out after half a minute. |

That last case remains, so `init` and `restore` now wait for whole lists, and fail without them. The peers report a dead founder just as they do a deaf one, and go on for a moment after it is back. The root therefore shortens no list for a node that is down, within 96 leases of any node's return, or in the first 20 leases of its term.

**Tests.** `sim.TestNoEnsembleIsFoundedShortOfAFounderThatStops`, `root.TestFoundsWithoutAMissingMemberOnlyOnceAnotherTakesItsPlace` and `root.TestAFounderIsNotLeftOutForTheTimeThatItWasDown`.

**Cost.** A new cluster with no spare node serves nothing until its missing founder is back or replaced.
