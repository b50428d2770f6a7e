# F190: a dead zone that was partly declared lost never healed

**Who found it.** An independent test of [the fix of F142](f140-f142-what-the-zones-bounds-held-up.md). 0.5.0 did not have it.

**How it showed.** Under `--peers-in a=2,b=2,c=1`, both nodes of zone a died, and one was declared lost. Every ensemble stayed at three running peers, and one more death stopped them all.

**Cause.** One rule counted the nodes that were down, and left lost ones out. Another counted lost nodes, and took those that were down for living. Neither saw most of the zone. The second also stopped counting a lost node once it had been emptied and removed, so standing in could end halfway.

**Fix.** For `--peers-in`, a node is gone if it is lost, or is being healed. The others stand in once most of a zone is gone, and its nodes are noted as displaced before the plan is made. That lasts while any of them is gone and the zone has too few others for its quota. A node that is only restarting does not count, or a restart beside a loss would break `--peers-in`.

**What we left.** `lostZone` is still a second rule. It decides whether many nodes that are down are healed together, and keeps peers off the rest of their zone. If it counted lost nodes, their replacements would get no peers.

**Tests.** `sim.TestADeadZoneThatIsPartlyDeclaredLostIsMadeGood`, with the planted bug `lost-zone-takes-the-dead-for-living`, `root.TestOtherZonesStandInForOneThatIsPartlyDeclaredLost` and `root.TestNoZoneStandsInForALostNodeBesideARestart`. The model used to ask the root which zone was lost, and now judges that by its own clock. `root.TestAnyHistoryEndsWell` no longer adds nodes at its end, which would have forgiven a drain that should have been refused.

**Cost.** The cluster rebalances when such a zone's nodes return, as after any lost zone.
