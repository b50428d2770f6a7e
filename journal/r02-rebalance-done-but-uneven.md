# R2: `rebalance --wait` said "Done." with most peers unmoved

**How it showed.** The new node paused for 10 s. The command said "Done." and exited 0 with a sixth of the peers moved (earlier measurements).

**Cause.** The root rightly calls off moves onto a node that stays down. The command took an empty plan for a finished one.

**Fix.** The command compares the end with what was planned. If a node is over a tenth short, and went down meanwhile, it waits up to 30 s for that node and plans again, three times at most. If the
node does not return, it fails and says so. If the node was away from the start, or the moves were called off for another reason, it says "Ended, but", and names the node.

An independent review found that the first version undid a `--cancel` given from another terminal. A cancel now writes the settings again, and the command plans again only if their revision is unchanged.

**Tests.** `operate.TestARebalanceGoesOnWhenANodeThatPausedIsBack` and `operate.TestARebalanceThatIsCancelledDuringAPauseStaysCancelled`.

**Rejected on paper.** Having the root plan again by itself. It would have to remember a rebalance for as long as a node is down, and data might start to move at any later time, with nobody watching.

**What remains.** A rebalance that nobody follows is not planned again. Running the command again does that.
`root.TestKnownR2ARebalanceThatNobodyFollowsEndsUnevenAfterAPause` shows it.

**Cost.** `rebalance --wait` asks for one status first.
