# T13: a tunnel's refusal was taken for the reply to a write

**How it showed.** `fleet.TestNodesLostByMistakeComeBackByFollowingStatus` failed once in a full `.ci/run` at e3f4b97, under the race detector. Six writes were rightly reported as not applied, but their errors held an `ERR` that no such write can get.

**The cause.** The client had taken a tunnel to a node, and the node in between then refused it, as leading to no member. The writes that waited for that path ran out of time, and their errors wrapped the refusal as a `ServerError`.

**The fix.** Such a refusal is now passed on as text only.

**The test.** `client.TestATunnelsRefusalIsNotTakenForTheReplyToACall` fails without the fix. Nobody else has tried to break it, and it came after [the final audit](final-audit.md).

**The cost.** None.
