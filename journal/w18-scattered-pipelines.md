# W18: a node that was cut off scattered a pipeline over its peers

These fixes, and their tests, have been replaced: nodes now [forward commands](steering.md).

**How it showed.** An independent check cut a leader off from its peers, and had go-redis, rueidis and ioredis send it the pipeline `SET k 1` … `SET k 6`. The last write was answered `OK`, but the key ended as 2 or 4,
in 14 and 16 pipelines of 30. 47501fc did not do it.

**Cause.** The fix of [W7](w07-pipelines-sent-again.md) caused it. A node without a majority redirects every second command to another peer, and it drew that peer afresh for each one. A library follows each redirect by itself, and
some took one hop to the new leader while others took two.

**Fix.** A connection is now referred to one peer of an ensemble (`resp.referrals`). The choice must still change at times, since that peer may be cut off too.

At first it changed after 3 s, for any request that had arrived since the last refusal. A second check aimed a pipeline of several packets at that moment, and split it for 4 to 6 clients of 40. Now it changes only after half a second without a referral.
If referrals have followed each other for 3 s, the node makes such a gap, by only refusing.

Redirecting only a connection's last outstanding request would leave nothing to overtake. That was rejected on paper: a client that never stops sending has no last request, and would never leave the node.

**Tests.** `resp.TestAPipelineIsReferredToOnePeer` fails without the fix, and `resp.TestAReferralChangesItsPeerOnlyAfterAGap` and `resp.TestCommandsThatArrivedTogetherAreReferredAlikeHoweverLongTheyWait` check the rule. The check's script then found no wrong value in 60 pipelines.

**Cost.** A connection may be referred to a dead peer for 3 s, or longer if it draws the same one again, where it used to get another at each try. With one peer dead, a second check saw no write of 6 pipelines in 30 get through, where some always had.

**What no redirect can promise.** A command that is redirected is a new request when it comes again. If the leader changes in the middle of a pipeline, later commands may have run by then, as at 47501fc and in Redis Cluster.
[The commands](../docs/commands.md#pipelines) now say so. A gateway follows redirects itself, and keeps the order.
`resp.TestKnownW18APipelineAcrossAChangeOfLeaderLosesItsOrder` shows it, and is expected to fail.

No node can prevent it. Take two runs, in which a node redirects `SET k 1`, becomes the leader, and then reads `SET k 2` from the same connection. In the first the two were one pipeline, whose second packet was slow, and the first write has yet to be sent again.
In the second the client has followed the redirect, has had its `OK`, and has come back with a new write. The node gets the same bytes at the same times. Nor can the other node tell it, since a request has no id, and a `SET k 1` there may be anybody's.
If it runs the write, the first run goes wrong. If it redirects or refuses it, it must do so for as long as a packet can be late, and a client that keeps its connections never reaches the leader. If it closes the connection, libraries [send writes again](w07-pipelines-sent-again.md) that may have applied.

**The narrowing.** All that a node has *read* before a redirect cannot be an answer to it, so it now goes the same way, even if the node has become the leader meanwhile (`resp/detours.go`).
A refusal for want of a majority binds the rest too, since it may be put to the client as a redirect. `resp.TestAllThatWasReadBeforeARedirectIsRedirectedAlike` fails without it.
A check found that such refusals still took turns with redirects within one pipeline. The turn is now taken once for all that has arrived.
That leaves the case above, and commands can still part at the next node if the leader changes again. Binding all that is waiting in the socket as well was rejected on paper: a client that never pauses would never be served.
