# Learners: a move must not use up a failure

## The problem

An independent review left one machine dead, drained a second, and rebooted a third. Between 32 and 96 of 4,096 ensembles stopped, and stayed stopped until
the dead machine returned. In the simulator, moves and restarts together stalled 67 runs of 4,323. (Both are earlier measurements, at 19f91e9.)

Say that the old list is A B C D E, and the new one A B C D F. D is dead, and C has rebooted, so it is unproven. F is new, so it is unproven too. The new list now has two
proven peers of five. Only a quorum can prove a peer, so nothing can ever make it three. The joint view had spent one of the two failures that five peers can bear, on a peer that
had not failed at all.

Our own tests had missed it because they demanded progress under lasting faults, and made moves under short ones, but never both at once.

## The options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| Begin no move while a member is dead | The machine can die during the move, and replacing a dead member is the move that matters most. |
| Let the root abort the stuck view | It leaves the root itself stuck. And a view that has just been finished, with F still unproven, has nothing left to abort. |
| Count an empty F as proven, since it has nothing to forget | An old disk from before F was added looks just the same. |
| Let a majority of the old list alone prove F | An earlier leader may have installed the view. The new list can then elect without the old one, so an old majority no longer shows that this epoch is the latest. |
| Grow to six, then shrink | A majority of six is four, and only A, B and E are left. |
| Let peers put off adopting the joint view until F is proven | It is safe, and needs no further decision of the root. But the metadata would show two lists while writes went by one, and we promise a majority of every active list. |
| **A learning view, which the root decides** | Chosen. |

In a learning view, F is a member that no quorum counts. It is sealed, repaired and proven by the code that does so for any follower. When the leader reports that, the root
decides the joint view. The report is the one that already ended joint views, and it now requires the added peer to be *proven*, which closes the second hole.

Two things became simpler. The copy, which is the long part of a move, now runs under the old quorum. And the root no longer needs its rule against adding a node that it has not
heard to its own view, since a learner that never starts stops nothing.

## The price

A step takes three decisions where it took two, and each view costs its leader one round before it has a lease again.

We expected that to show, and it did not. These are four runs each of `tutti scenario rebalance --nodes 20 --add 4`, which moves 2,982 ensembles under load, in turn on a quiet machine.

| | 19f91e9 | With learners |
|---|--:|--:|
| Hold p99 during the moves, over that before | 1.49 (1.31–1.95) | 1.50 (1.37–1.88) |
| Longest outage of a row | 83 ms (71–142) | 97 ms (80–104) |
| The whole run | 43.6 s | 43.7 s |

## What went wrong on the way

- We first promoted the learner where reports are read. The planner runs after that, and could abort the move in the same decision, so that a version was skipped. The root's model
  test found it after 293 histories. A check of viability at the first place was not enough, since the plan itself could change. Promotion and abort are now one choice.
- Two scripts waited until "the view names the joiner" when they meant "a quorum needs the joiner", which is no longer the same moment.

## The smaller stalls of the same review

| Stall | Cause | Change |
|---|---|---|
| A move onto an overfull node never ended | The root did not know about room | A node reports that it is overfull, its record says so, and moves onto it are called off. An operator's rebalance can still take peers off it. |
| Two overfull followers restarted, and then one death stopped the ensemble | They sat out every seal until they were needed, and by then no quorum could prove them | An unproven one catches up once the members with room have none to spare, if that grows it by at most a sixteenth |
| After a power cut, a leader whose large packets were lost led for ever | Each repeated request for the same step of a repair counted as progress | Only a new request does, and a leader that fails to seal stands last |
| A read waited 1.2 s behind a hold, on a node without the time | The hold was parked, and requests start in order | The hold is refused at once, unless the time is only being corrected |
| A wiped node's replacement got no peers | The root's wait for it was forgotten when the root's leader changed | A new leader starts the wait again |

Our first rule for overfull followers also made them catch up when *every* member was overfull. A script showed that this spends the last room of a full cluster on a copy, so that case is
left as it was: such a peer stays unproven until there is room. Our second rule went too far the other way, and an independent review stopped
an ensemble with three overfull peers. The same review founded an ensemble again on an overfull node, where it never served, and made `status` blame a learner for an outage. It found no way to stop a move beside a dead
machine, in 2,160 combinations of stage, victims and timing.

The third rule filled two real disks for good, on ten machines of ten (`fulldisk.TestTwoDisksOfFiveFill`). It let a peer copy any amount, and the simulator, whose disks have levels but no sizes, could not see that.
So the growth is now bounded. A peer that is further behind has no room for the data, and counts as absent until it has, as `status` shows. Two such peers and a death still stop an ensemble.

One other stall remains. A learner whose heartbeats arrive, and whose data does not, keeps its move waiting until an operator drains it too. The ensemble serves meanwhile.

## What the tests showed

The seeds now end with an act of moves and reboots beside a dead machine (`internal/sim/moves.go`), and `tutti chaos` has `move-beside-dead`. The review's own soak, with up to two
lasting faults besides the restarts, stalled in 1 run of 3,647. There a leader that lost all packets over 300 bytes went on committing, but could repair neither of two followers that had rebooted.
That makes three faulty peers of five. It would have been avoided had that leader given way earlier, which it does only when it cannot commit.
