# W21: `init` succeeded again on nodes that a cluster was looking for

**How it showed.** An independent tester started three of five nodes without their volumes. They were the three in `--join` and `--addr`, and with the root down they could not join the other two.
`status` said only that they were waiting for `tutti init`. That command then made a second cluster, and a new gateway sold a seat again.

**Cause.** The other two had come looking for the empty nodes, which remembered who had invited them. But they told neither `init` nor `status`.

**Fix.** `init` now asks each founder who has invited it, and calls that node.

| The inviter | `init` | `restore` |
|---|---|---|
| is in a cluster | is refused | is refused |
| is silent, and so may only be paused | is refused | goes on, since its first step is to stop the old cluster |
| has been emptied too | goes on | goes on |

`status` at an invited node says not to run `init`, and gives the inviter's address. A member now greets a silent node about three times a second, and not every two seconds, so that the invitation comes soon after the node's start.

**Still open.** Empty nodes that no member has reached yet look just like new ones. If the other members are down or cut off, no node can tell. If they are running, the gap lasts up to three seconds, or longer while their calls
to silent machines time out. Having every `init` wait would narrow that, but no wait is long enough for a member that is paused. `--expect` refuses all these cases, as long as it counts the missing nodes.

**Tests.** `server.TestInitRefusesNodesThatAClusterIsLookingFor` fails without the fix. It also restores, and starts afresh, at the same addresses. `server.TestKnownW21InitOnEmptyNodesThatNoMemberHasReached` shows what is open.

**Cost.** If empty nodes were started before the old cluster was stopped, they must be restarted before `init`, unless their inviter has been emptied and started too. The refusal says so.
A node that is down gets about three small calls a second from one member. The greeting and `/healthz` each have one more optional field.
