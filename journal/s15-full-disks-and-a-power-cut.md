# S15: full disks and a power cut left no leader

**How it showed.** In the simulator, every disk was at the last level, and the power was cut while one write was on the leader's disk alone. No leader ever served again, so reads were refused too.

**Cause.** The peer with that write won each election, and the others had no room to be sealed. As candidates they give way once before they fetch, but each of its seals gave them a new "once".

**Fix.** A peer gives way again only after it has been sealed, or has had a leader with a quorum. So in the end the others fetch the write. That takes about 4 s.

**Tests.** `sim.TestFullDisksElectALeaderAfterAPowerCut` and `sim.TestACandidateWithNoRoomAtAllCopiesNoLargeState`, with the planted bugs `overfull-gives-way-for-ever` and `no-room-candidate-copies`.

**What failed.** An independent review showed that the first version let a node with no room at all fetch 20 MB, which would stall its other ensembles. At that level it now fetches only what grows it by a sixteenth.

**Cost.** None known.

**What remains.** An ensemble that has no majority without a peer that has no room at all, and is further behind than that, waits for room. Letting it copy would stall its node's other ensembles, as above, and counting it without the copy could lose writes.
`sim.TestKnownS15AnEnsembleThatNeedsAPeerWithNoRoomAtAllHasNoLeader` is expected to fail. [S16](s16-overfull-followers-cannot-elect.md) leaves the same wait after a reboot.

**Why that wait stays.** Say that B and C have a write, D and E have no room for it, and A is down. Nobody can tell whether A has it, so it may have been acknowledged, and must not be dropped. Nor may it be shown: if A lacks it, the loss of B and C, a minority, would take back what a read has seen.
It must first be on a third disk. For the same reason D may not [give up its old state](a13-no-room-for-a-second-copy.md) to make room, since that may be the third copy of the last committed write. Only keys on which all agree could be served, and a lease for part of an ensemble was not built.

What has changed is how a cluster gets there. With [credit](disk-credit.md), a node's own writes no longer leave it at the last level, and a leader begins no more than its full followers can copy. A follower that has fallen behind catches up in place while the others still serve.
So it now takes a follower whose disk cannot hold the keys, or a second failure before it has caught up.

**That argument was too strong.** D's state may be the third copy only if E has less. If B, C and E have all promised with marks at least as high as D's, every election hears one of them. So D may give its state up, though nothing later is known to be committed.
A leader that waits for a cramped follower now tells it so (`ensemble/hollow.go`). Between equal marks the node's number decides, or D and E would each rely on the other. With four peers of five running, the ensemble thus serves again if the lowest has room for the new values in place of the old.

The first try looked only at the ballots that had won the election, and never helped: those are a bare majority, and the fourth promise comes just afterwards.
The tests are `sim.TestOneOfTwoAwaitedFollowersCatchesUpInPlace`, `sim.TestAwaitedFollowersCatchUpInPlaceThroughCrashesAndCuts` and `sim.TestAnAwaitedFollowerKeepsItsStateUnlessAQuorumOfOthersHasAsMuch`, with the planted bug `hollow-without-a-quorum`.
The simulator's check of hollow peers now accepts this second ground. The general storms did not reach it in 600 runs. It needs cluster version 2, and costs each leader a small map.

The wait remains where the follower is part of a bare majority, or cannot hold the new keys at all.
An independent test found the argument sound, and two more cases that wait: the followers have rebooted, so that their promises do not count, or the dead peer is being replaced, so that the view is changing.
