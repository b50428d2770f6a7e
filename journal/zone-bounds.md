# One rule for zones, which every step obeys

**The problem.** "No zone has a majority" was a preference of the planner, and three routes led past it: [F32](f32-a-zone-declared-lost.md), [F33](f33-a-drain-beside-a-restart.md) and [F34](f34-steps-that-crowd-a-zone.md). The planner's limit followed the nodes that were left, so it gave way just when a zone was lost. A seat for which no node fitted went to one that did not. And nothing looked at the steps between two good lists.

**The rule** is in `root/bounds.go`. A change of list may not give a zone more peers than it has already, or than its bound. The bound is the zone's count in `--peers-in`, or else half of the peers. There is none if the nodes are in so few zones that some zone must have more. A node that is leaving or lost counts for that as long as it has peers, so a cluster whose lists are spread cannot slip into that case.

The mover asks the rule for every step, and again while the step is under way. Every target is trimmed by it too, or a target that can never be reached would hide one that can. A member that no other node may replace keeps its seat, and `status` says why. `drain` and `remove` plan ahead, and refuse if they would leave such a seat.

**How an operator confirms a majority.**

| Option | Why not |
|---|---|
| `--yes` on `recover --lost`, `drain` and `remove` | The root decides the steps later, so it would have to store that consent, and know when it lapses. `recover --lost` must also work without a root, and its `--yes` already means something else. |
| A setting that allows majorities | It is a new format, and says less than the one below. |
| **`tutti set --peers-in a=3,b=2`** | Chosen. It exists, names the zone, warns, shows in `status`, and lasts through restores. |

**What the random histories found.** The model of the root now checks every step, in other terms than the rule's.

- With four peers in two zones, a rebalance turned 2 + 2 into 3 + 1. The planner had no limit at all below three zones. It now has one if the number of peers is even.
- Our first refusal looked only at the node that was being drained. A second drain could then take the last node that the first one needed, and draining a wiped node's heir could strand the lost one's seats. The command now compares all the seats that are stuck, before and after.
- A drain that was rightly accepted can still come to wait, about once in 10,000 histories, if a later loss happens to spread its lists.

**What it does not cover.** A founding view needs all its members to be running. So `init`, `restore` and `recover --accept-data-loss` use the zones that there are, and say so. A step may also leave the zone of `--leaders-in` without a member for a moment, which costs only speed.

**Cost.** In single runs of `root.BenchmarkDecide`, with 1,000 nodes and 4,096 ensembles, a decision amid a rebalance took 1.5 ms where it took 0.7. Planning a drain took 9.9 ms where it took 7.7.
