# No plan overfills a node

**The problem.** An earlier review removed one of four nodes that were 85% full. The others needed 113%, and every new hold got `OOM`. Draining and healing did the same. The root knew only that a node was overfull, which is too late.

**What the root must know.** Commands are functions of the metadata, so that a dry run works on any node, and a new leader of the root decides as the old one would. So sizes belong in the records, and must change seldom.

| Option | Outcome |
|---|---|
| Each ensemble's size in its record | Exact, but a sale would rewrite thousands of records again and again. Not built. |
| Each node's use | It changes with every move, and lags behind the count of peers that it must be divided by. Not built. |
| **Each node's limit, and the mean size of its peers** | Moves change neither. A node reports when its record is out by 2% of its limit, so a whole sale costs it 50 reports at most. |

A hash deals the slots, so a peer that moves counts as one of the mean size. One huge tag defeats that, and then only the old guard remains: moves onto an overfull node are called off.

**One filter.** The planner prefers nodes with room, but the promise rests on a last pass that undoes any change which leaves a node beyond its own. Every plan goes through it. A command is refused if it would get further with unlimited room, which also gives the figures.

**The bound is 90%,** so that holds go on. A full fleet could then never replace a machine one for one, so there the bound is the fleet's mean, and 2%. In the review's case, healing now stops at 89 to 90%, and none of 200 holds is refused.

**A wrong guess.** We first refused a restore that exceeded the limit at all. A test showed that a full cluster's own backup is estimated at a fifth more than that, so a restore is refused only where a node would be overfull. An independent test then had one refused that fitted, since we took large values for small ones of the mean size. The estimate is now a true lower bound, so a backup of small seats must be about two fifths too large to be refused.

**Peers that nobody has measured.** An independent test replaced a dead node by one with 24 MiB, while the others had no room to spare. It was given 93 to 102 peers where 59 fit, in four runs of four. A new node's record says that its peers take nothing until its first report, and any other node's report has the root plan again, so each plan gave it all its room once more. Our own test had missed this, because there the other nodes took what the small one left, and no second plan had anything to give it.

| Option | Outcome |
|---|---|
| Take every node's peers to be at least of the mean size | One huge tag would make the nodes without it seem full. Not built. |
| Take a size of zero for the mean | The same, since a node that is under 2% full never reports. Not built. |
| **The same, but a node with peers reports once any other has** | Zero then means only "not measured yet". It costs one report for each node, and none in an empty cluster. The replacement ended at 21 MiB in three runs of three. |

**A limit that falls.** The same test restarted a node with 16 MiB in place of 64 during a rebalance, and the old plan filled it to 32. When a limit falls by over a tenth, the root now calls off the moves onto that node, and plans again. We did not make every plan check all targets against the present room. The estimates move by 2% at each report, so a drain that just fits would be called off and begun again.

**S89.** A machine that replaced one that was lost during its removal inherited the removal, held nothing, and was removed at once, even if too few nodes remained. It now takes the lost one's peers while that is so, as the old machine would have kept them, and leaves when another joins.
