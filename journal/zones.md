# Making good a lost zone, and choosing zones

## The problem

An earlier review ran fifteen nodes in three zones, and killed one zone. Every seat served, but nothing was copied again: a third of the fleet counted as an outage, which holds healing back. Two cells of three were left with three peers. One more
death stopped them, and so did a mere reboot, for good, since two proven peers cannot prove a third.

The same review put the zones 20, 40 and 60 ms apart, and sold from one. Two thirds of the leaders were elsewhere, and a hold's p99 was 156 ms against a floor of 20.

## How many copies, and where

A commit must still reach two zones, or the loss of a second one would lose sales in silence. With five peers and two zones left:

| List | Running | Further failures survived | A commit reaches | Room on the rest |
|---|--:|--:|---|--:|
| As it was: 2 + 1, and two that are down | 3 | 0 | two zones | 1.0 |
| 3 + 2, which is what the planner did with a zone of one or two nodes | 5 | 2 | **perhaps one** | 1.5 |
| 3 + 2, with a quorum rule that knows zones | 5 | 1 in the smaller zone | two | 1.5 |
| 3 + 3 | 6 | 2 | two | 1.8 |
| **2 + 2, and one that is down** | 4 | 1 | two | 1.2 |

These are counts, and only the last was built. It needs no new quorum, no new length of list, and no change to the proof: it is the old limit of a minority in each zone, with the nodes that are down still counted. A list that had one peer in the
lost zone does not move at all. And the peer that stays behind is repaired as soon as the zone returns, before anything is moved. The third option would have put the metadata's zones into the safety argument.

So the planner has a new role, *away*. Such a node's seat is replaced only where another node fits, whereas a lost node's is replaced by any. That holds for a single dead node too, which used to be able to give a zone a majority in a small fleet.
The price is that a list may stay at four running peers although a spare node exists, in a zone that has two already.

## What counts as a lost zone

More than half of its nodes, and at least two. "All of them" would have let one surviving machine hold everything back. But a survivor is the only node that fits the fifth seat of every ensemble, so it would have been given three times its share in
a fleet of fifteen, and forty times in one of 200. The survivors of a lost zone therefore take nothing.

For the same reason, the wait for healing begins again when the first node of the zone is back. Machines boot one by one, and the first would otherwise inherit from all the others.

## Moving back

We considered storing each ensemble's former list. It would restore the cells exactly, but every drain, removal and replacement meanwhile would have to keep those lists up to date. A flag on each displaced node, and an ordinary rebalance once they are
all back or healed, needs none of that. The flag is in the metadata, so it outlasts the root's leader, and it passes to a machine that returns with an empty disk. The rebalance also fills any node that had joined and was still idle.

## Leaders

Choosing the preferred leaders from one zone is not enough. When such a leader dies, the others stand in a fixed order, and at least three times in four the next is in another zone. So the order itself now puts the zone's members first, and a leader outside
the zone hands over to any member inside it. That needs no decision of the root, so it works while the root is down, and the fall-back is simply the rest of the order.

With more than three zones an ensemble may have no peer in the chosen one, so the planner keeps one seat for it.

`--peers-in` is the planner's limit for each zone, given by hand. While a named zone is lost, the others may go up to a minority, and one that has a majority already has no limit.

## On real processes

These are single runs of fifteen nodes and 600 ensembles, on five cores of a shared machine.

- **A zone was killed, with `--heal-after 3s`.** Fourteen seconds later every ensemble had four running peers, and the remaining nodes held 200 to 261, where 240 is even. A further death, and that node's reboot, stopped nothing.
- **It returned.** After 18 s every node had 200 again, and no answer of the sale had been wrong. But the three cells had become twelve lists of members, so nodes have more neighbours than before. That is the price of not storing the former lists.
- **With `--leaders-in a`,** and zones 20, 40 and 60 ms apart, a hold from that zone had a p50 of 23 ms and a p99 of 27, against a round trip of 20. Beside other work on the same cores, the p99 was 40 and 54, and once 117 when the disk stalled.

The first of those runs showed a mistake. While the leaders' zone was down, each move chose a new preferred leader outside it, by counts that left out those which stood in. Nodes then led from 0 to 142 ensembles. The preference now stays in the zone.
