# S2: no election ended on disks with syncs of 400 ms

**How it showed.** Under light load, 129 of 256 ensembles stayed without a leader after a failure (earlier measurements).

**Cause.** A disk counts as stalled only when one sync takes two leases, and an election gave up after the same time. But on a disk that is in use, an answer waits for two syncs.

**Fix.** A campaign and a first seal wait two leases, plus two syncs of the candidate's disk and two of the slowest other member's. Heartbeats already carried those times.

**Tests.** `sim.TestElectionsEndOnSlowDisksThatAreInUse`, with the planted bugs `campaign-outruns-disks` and `seal-outruns-disks`. `sim.TestHardships` draws syncs of up to 1.95 leases.

**A second route,** found by seed 61300181 of `TestHardships`. One member was dead, three had slow disks, and the fifth promised at once but lost every request to confirm. A candidate then needed the last slow promise too, and sent nothing meanwhile
to those that had confirmed. After a lease they took its turn to be over, and one of them outbid it, again and again. Now a candidate goes on asking them for as long as a promise may be waiting for a disk. Those are copies of a request that it has already sent,
so they bear on no election's safety, and with quick disks there are none (`sim.TestACandidateKeepsItsVotersWhileItWaitsForASlowPromise`; `voters-left-waiting`). In that script's 16 trials the longest outage fell from over 20 s to 5.7 s.
Four trials went from under 3 s to about 5 s, and one the other way.

**What was rejected.** Doubling the patience after each failure needs no measurement, but would let a candidate that can never win hold the turn ever longer.

**Cost.** Beside a slow disk, a candidate that cannot win is given up later: after 1.65 s instead of 1.1 s in one script with syncs of 680 ms. With quick disks nothing changes.
On such disks a change of view still costs an election, and a write that takes over 1.2 s is answered with a timeout.
