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

**S89.** A machine that replaced one that was lost during its removal inherited the removal, held nothing, and was removed at once, even if too few nodes remained. It now takes the lost one's peers while that is so, as the old machine would have kept them, and leaves when another joins.
