# F32: declaring a dead zone's nodes lost let one zone sell alone

**Who found it.** An independent test. One sentence of the manual admitted it.

**How it showed.** Of nine nodes in three zones, one zone died, and `recover --lost` named its nodes. The command warned of nothing, and `status --healthy` passed. One zone then confirmed sales alone in over half of the ensembles, and those were gone when it died too. Removing a whole zone did the same.

**Cause.** Lost and leaving nodes did not count as a zone. The cluster seemed to have two, for which the planner has no limit.

**Fix.** They count while they have peers, and [one rule](zone-bounds.md) keeps every step within the limit. Each ensemble ends with two peers in each zone that remains, and its fifth waits, just as after healing. `recover` and `status` say so, and `--healthy` fails. `drain` and `remove` refuse to empty such a zone.

**Tests.** `root.TestOnlyPeersInGivesAZoneAMajority`, `root.TestNoHistoryCrowdsAZone` and `sim.TestAZoneThatIsDeclaredLostKeepsOnePeerUntilItIsReplaced`. The planted bug is `lost-zone-counts-no-more`.

**Cost.** Such ensembles have four running peers in place of five, until an operator starts nodes or sets `--peers-in`. With three peers in three zones they have two.
