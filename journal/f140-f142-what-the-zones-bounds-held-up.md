# F140 and F142: the zones' bounds held up healing that they allow

**Who found them.** An independent test of [the bounds](zone-bounds.md). Both were new with those.

**How they showed.** A zone was declared lost, and ensembles stayed at three running peers where four were possible. One more death then stopped two thirds of them.

- **F140** took later losses that left an ensemble one spare node. `status` blamed the zones, falsely.
- **F142** took `--peers-in`. Waiting for the cluster to heal by itself would have given four.

**Causes.** With fewer spare nodes than seats, the planner may give a spare the lost zone's seat, and keep a lost member of the spare's own zone. The bounds then undid that move, and nothing tried the other. And other zones stood in for a zone that was down, but not for one that was declared lost. We had chosen that on purpose, as the strict reading of `--peers-in`, and had missed that it made the command worse than doing nothing.

**Fixes.** The planner empties no seat that no node may take. A node that would crowd its zone first takes the seat of a member of that zone which is to go. The others stand in at once for a zone that has most of its nodes lost. Those are noted as displaced, so the cluster rebalances when they are replaced under their names.

**A test that hid F140.** `root.TestAnyHistoryEndsWell` added nodes whenever the root said that zones were lacking, and so trusted the very code that was wrong. The model now works out by itself which seats no spare node may take. `root.TestNoHistoryCrowdsAZone` fails if any other seat waits.

That check found three more ways to wait for nothing, each in about one history of a thousand.

- Where no node fitted the planner's own limit, it took any, though one within the bounds was free. It now prefers that.
- A target that new bounds had cut back was not planned again. Targets are now trimmed before a plan as well as after.
- A seat could become free for a taker only once other steps had ended. The root now plans again then. We first had it plan again at once, and some plans then alternated for ever.

After those, 15,000 histories showed no other.

**Tests.** Those two, `root.TestALostZonesSeatKeepsNoOtherFromBeingFilled` and `root.TestOtherZonesStandInForOneThatIsDeclaredLost`.

**Cost.** While a lost zone of 333 nodes waits, a plan or a `status` takes about 30 ms.
