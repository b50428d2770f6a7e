# Leave to stop, empty or give up a node needs current evidence

**The problem.** Five judgements picked a node's ensembles from the metadata of whichever node answered: `ok-to-stop`, the `--yes` guard of `recover --lost`,
the advice on which returned node to empty, the ousting of a name's owner, and dry runs. A node that holds nothing *in old metadata* passed each of them. Their only
guard was `Confirmed`, which is set once in a boot. [W50](w50-ok-to-stop-on-old-metadata.md), [W57](w57-lost-on-old-metadata.md) and [W59](w59-emptying-on-old-metadata.md) are three results.

**The rule** is in `admin/current.go`. The judgements are methods of the type `current`, and one function makes such a value. It does so only if both of these hold:

1. No report shows anything later: no node's revision, no leader's view, and no view that a peer has ahead of gossip. A gathering first waits up to a second for gossip to bring what the reports show.
2. Somebody who would know has answered. That is the root's leader or, with the root down, a majority with intact disks of every list of every ensemble. No change of a view can finish without such a majority having seen it begin.

The set of nodes that data depends on was also turned round, into the set that is *dispensable*. So a set that nobody has worked out allows nothing.

**Options.**

| Option | Why not |
|---|---|
| Ask the root to bring the node up to date, before every judgement | Dry runs do this, since the real command needs the root anyway. But `recover --lost` and a replacement must work while the root waits for them. |
| Only compare revisions | After a power cut the one node that is up has the highest revision that anybody reports. That is W57. |
| Ask for a majority of the root's peers, with no later revision | A peer reports what gossip has brought it, not what it has stored for the root. The ensembles' own peers know their views first-hand. |
| Have each node report how many peers it holds | The node that is to be given up is silent. |

**Cost.** With the root down and any ensemble short of a majority, `recover --lost` wants `--yes` even for a node that holds nothing. A node that lags takes up to a second longer for each round
of reports, and then names a better one to ask. Reports are as before, so nodes of 0.3.0 can supply the evidence.

**What it does not cover.** A verdict reserves nothing, and a move may begin just after it. With the root down, a majority made up only of old copies of disks and of peers that missed a move can vouch for an old view. [Release 0.6.0 closed that](f28-recover-on-an-old-view.md).
