# A8: overload sets sound nodes aside (open)

**How it showed.** On 40 VMs, 14 s of too many writes set four nodes aside, whose syncs then took 43 to 129 ms ([earlier measurements](few-rules.md#results)). The same flood moved nothing on two other fleets.

**The cause.** A node is judged by how late it answers beside its neighbours. The margin grows with the requests that it serves, but not with their bytes. So a node whose link or disk is filled by writes looks like one whose link or disk is bad.

**The test.** `sim.TestKnownA8OverloadSetsASoundNodeAside` is expected to fail. It gives five nodes the same links, and floods one ensemble. Leader after leader is set aside, six times in 14 s. Nothing is lost, and all return after the flood.
It shows the route through the link only, since the simulator's syncs do not slow down under load.

**Why it is open.** No fix was built. A margin for bytes could hide a thin link, which is also late only while it is written to, and which must be found within 3 s. To tell them apart, a node would have to know what its neighbours' links and disks can carry.
Any new constant would have to be fitted on real machines, as the present ones were.
