# F34: a step between two good lists gave one zone a majority

**Who found it.** An independent test.

**How it showed.** A node died during a rebalance. Within 1.3 s some stable views had three peers in one zone, which then confirmed sales alone.

**Cause.** Only targets were held to the zones' limits. Among the steps towards one, replacing a dead member came before keeping zones apart. While the newcomer of the right zone was busy with other copies, the dead peer's seat went to one that was meant for another zone.

**Fix.** A step that breaks [the zones' bounds](zone-bounds.md) is not viable, so the ensemble waits for the right newcomer. Some step is always left: a dead member's zone either gets a newcomer, or gives its seat to a zone that has room.

**Tests.** `root.TestAMoveThatReplacesADeadPeerCrowdsNoZone` and `sim.TestADeadPeersSeatIsNotGivenToANewcomerOfAnotherZone`. The model behind all the root's tests now checks every step. The planted bug is `steps-ignore-zones`.

**Cost.** Such an ensemble has four running peers until the newcomer has a place among its 32 copies at once.
