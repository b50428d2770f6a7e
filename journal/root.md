# The root's decisions

**Problem.** Any process can die in the middle of a rebalance, the root's leader included, and no view may stay pending.

**The plan is a target list in each ensemble's record.** A log of steps, or a plan in the leader's memory, would need its own
recovery. With targets, the next step is a function of the committed records, so a new leader needs no hand-off. Cancelling
is clearing targets: a joint view that is not a step towards its target is aborted. Overlapping requests are ordered by
planning each from where the last will end. Timers live in memory, so a new leader only waits longer.

**One peer per joint view,** and only if the members that stay are a live majority of the new list. A new peer is proven by
a quorum, so without that the ensemble would stop until every member of the new list answered an election. The same test
aborts a view under way. Dead members are replaced first.

**Leaders hand over before they retire.** A step that drops the preferred leader names another. The root at first also held an
installed view back for the handover (a5f38cc); that went, since a retiring leader with an heir does not report the install. Leaders are evened out at each ensemble's last step, not in one burst at the end.

**A dead incoming peer** has its views aborted as soon as it is down (two leases after its neighbours report it, if the root
cannot hear it either). Its targets are kept for twenty leases more, so that a restart resumes the plan; then the fleet is
planned again without it.

**Founding views cannot be aborted, and need every member.** No client is served under one, so the root replaces it by another
founding view without the missing node; the list grows back when there is a spare. After data has been given up, it waits for
a member that is merely down, which may hold the last copy. The root's own founding view does hold data, so it is finished as it
is: the stable view has the same quorums, and one of them commits that very decision.

That can leave a founder that was never sealed, and an election refuses a list in which most disks are empty or lost. So one lost
disk of three stopped the root (F11; seed 996826). Three ways out were weighed, and only the last was built:

- Wait for every founder that is not lost. A founder that stays down would then block healing, removal and every rebalance.
- Drop the test for empty disks in the root. It only matters beyond the tolerated faults, but there it turns a silent loss into a refusal.
- Let the view say that its founders may be unsealed, for as long as each is a member, and count those as intact if any peer has a
  mark. The root does not know which were sealed, so it names them all. The price, in such a cluster only: a founder restored
  to a copy from before its first seal counts as an old disk, and not as an empty one.

**Healing** starts on one node every ten leases, and not at all while three or more nodes that hold peers, and a fifth of
the fleet, are down: that is more likely a switch than the machines. A healed node stays active, and a rebalance refills it.

**A lost node's peers wait six leases for an heir** before they go elsewhere; see bugs.md.

**Throttle and pace.** At first the only limits were 512 joint views and 32 copies onto a node. That was quick, but every step
makes an ensemble's clients wait for a moment, and too many met one. So routine steps are now paced, at one for each ensemble in
4 s; replacing a dead peer is not. Five nodes gaining five (4,096 ensembles, 10,240 moves; 30,000 reads and 3,000 writes a second),
`go test ./e2e/fleet -run xx -bench Change/rebalance -benchtime 1x -long`, six runs of each in turn, the pace lifted by its two constants:

| | Time | Hold p99 in ms, before → during | Median ratio |
|---|---|---|---|
| unpaced | 3.1 to 4.4 s | 7→38, 12→33, 11→25, 11→34, 7→14, 11→17 | 2.6 |
| paced (chosen) | 10.5 to 11.1 s | 26→23, 18→26, 18→39, 15→24, 14→12, 11→13 | 1.3 |

No request failed. The 32-core machine had a load average near 100 from other work, and the paced runs happened to get the worse
quiet figures, which flatters their ratio: this is weak evidence, to be repeated on a quiet machine. In the model
(`go test ./internal/root -v -run Throttles`), 200 nodes gaining 40 is 3,386 moves in 71 rounds of decisions, against 10 unpaced.
On 200 real nodes even this pace was too fast, and it now also depends on the size of the plan: see [rebalance.md](rebalance.md).

**Cost under the node's lock,** at 1,000 nodes (`go test ./internal/root -run xx -bench . -benchtime 20x`):

| Decision | 4,096 ensembles | 16,384 |
|---|---|---|
| nothing to do | 1.5 µs | 1.5 µs |
| record one leader | 14 µs | 26 µs |
| next steps, amid a rebalance | 0.27 ms | 0.75 ms |
| a new leader's first | 1.3 ms | 2.3 ms |
| plan a drain | 3.6 ms | 6.8 ms |
| plan a rebalance onto 40 nodes | 14 ms | 18 ms |

**Found by the property test** (`TestAnyHistoryEndsWell`, 20,000 histories once fixed): a node that held nothing could be
drained although it was the only spare for a lost one, which then stayed in its lists for ever. Such a drain is now refused.

## A gap that remains in release 0.3.0

- **A root founded while a founder was away does not notice a disk that is as old as `init`.** Until [all its members have been sealed](l14-founders-that-were-sealed.md),
  one that is restored to a copy from before its first seal is taken for one that was never sealed. That is an old disk: with most of the root's disks bad,
  which is beyond what is assumed, it may go on from a peer that lacks decisions. With most of them empty it stops, like any ensemble, since a wiped machine comes back as a new node
  (`sim.TestRootFoundedWithoutAMemberStopsWithMostDisksEmpty`).
