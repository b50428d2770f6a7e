# A8 and L89: a busy leader was taken for a slow node

**How it showed.** On 40 VMs, 14 s of too many writes set four nodes aside, whose syncs then took 43 to 129 ms ([earlier measurements](few-rules.md#results)). On 200, one pool's orders filled its leader's link, and [leader after leader was set aside](where-the-time-goes-now.md#what-stands-in-the-way).

**The cause.** A node is judged by how late it answers beside its neighbours. Its own writes make it late too, and they follow the leadership to whoever gets it.

| Option | Result |
|---|---|
| A margin for the bytes that a node sends | Not built. A thin link is also late only while it is written to, and must be found within 3 s. No constant tells the two apart. |
| Let late data only start a challenge | Not built. A challenge needs a leader that is stuck for a lease, and one that sheds holds never is. It would then limp for good. |
| Move once, and remember that the heir did no better | Not built. It costs a handover at the worst moment of every large sale. |
| **Try the neighbours' own links** | Kept. |

**The fix.** A node counts the writes that each neighbour sends it. If one sends twice as much as is usual, and over 400 kB a second in all, its lag and its losses do not count at first. If it does lag, the node sends the others 60 ms' worth of as much in padding, just before its usual pings, and times those. The lag counts after all if its own link is twice as fast. A leader that is busy in this sense is not challenged either, as long as it gets on. The padding is an ordinary probe, so 0.5.0 reads it.

**The tests.** `sim.TestOverloadSetsNoSoundNodeAside` and `TestAHotPoolsLeaderStaysThoughItsLinkIsFull` were known failures, and keep their loads. `TestSendingMuchExcusesNoFaultOfTheLeadersOwn` has such a leader go within 3 s for five kinds of fault.

**What went wrong first.** On real links the leader was still set aside in three runs of four. A ping with no echo passed for the trial's, the last of three neighbours was not waited for, and the link let a third of a short trial through at once.

**What it costs.** A trial takes up a follower's link for at most 60 ms, and soon comes only once in 5.6 s. A leader that uses over half of what its neighbours' links can carry is not set aside for any lag, though it still gives way if it is stuck.

**What is still open.** Between distant zones [a trial shows nothing](f250-an-idle-cluster-refused-holds.md). A node's syncs count as before, so disks that are full of writes can still set a sound node aside. The simulator's syncs do not slow down under load, so no test shows that.
