# S1: peers that were all set aside elected nobody

**How it showed.** Five of twelve nodes were 15 ms late, or one hot row filled some links. An ensemble whose live peers were all on such nodes had no leader
for as long as that lasted (earlier measurements).

**Cause.** A candidate that was set aside was never left undisturbed, although its polls were granted when there was nobody better. So each outbid the last before it could seal.

**Fix.** One rule now decides both: a candidate is disturbed exactly while its polls would be refused. New seeds and an independent review found two more ways to the same stall.

- **Probes choked thin links.** With a majority on links of 1 Mbit/s, the followers' probes held up the answers that a stuck leader was waiting for, so it stayed stuck and they went on.
  A node now pauses its probes for 8 leases if, soon after one, its data is more than a lease late to every neighbour.
- **A leader that had stopped seemed to come back.** Its release was lost, so its followers took it for their leader whenever its node asked for support. That restarted the 8 leases after which
  members that are set aside may stand. Now only a message from a leader does.

**Tests.** `sim.TestPeersThatAreAllSetAsideElectALeader`, `sim.TestProbesDoNotChokeAMajorityOfThinLinks` and `sim.TestAMajorityInARackThatLosesAllOtherDataTakesOver`, with the planted bugs
`aside-candidates-duel`, `probes-choke-links` and `ghost-leader-ends-the-wait`. The seeds had missed all this because lasting faults only hit a minority; `sim.TestHardships` slows whole lists.

That test at first waited up to 160 s for any node that was set aside, and checked nothing meanwhile, which an independent review found too lax. Now the cluster must heal within the usual patience.
A node may stay aside beyond that only by as much as its relapses have lengthened its probation. The planted bug `every-probation-is-the-longest` shows that this is checked.

**What failed.** The first pause went by the median neighbour, whatever the cause. A rack that was cut off from most nodes then never objected to a stuck leader. Counting only
the pings that came back left the thin links choked.

**Cost.** A node on a congested link objects to a stuck leader up to 16 leases later.
