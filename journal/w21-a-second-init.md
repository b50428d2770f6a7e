# W21: `init` succeeded again on nodes that a cluster was looking for

**How it showed.** An independent check started three of five nodes without their volumes. They were the three in `--join` and `--addr`, and with the root down they could not join the other two.
`status` said only that they were waiting for `tutti init`. That command then made a second cluster, and a new gateway sold a seat again.

**Cause.** The other two had come looking for the empty nodes, which remembered who had invited them. But they told neither `init` nor `status`.

**Fix.** `init` now asks each founder who has invited it, and calls that node.

| The inviter | `init` | `restore` |
|---|---|---|
| is in a cluster | is refused | is refused |
| is silent, and so may only be paused | is refused | goes on, since its first step is to stop the old cluster |
| is empty too, and so may only lack its volume | is refused | goes on |

The first version let `init` go on if the inviter was empty too, and a second check sold a seat twice that way.

`status` at an invited node says not to run `init`, and gives the inviter's address. A member now greets a silent node about three times a second, and not every two seconds, so that the invitation comes soon after the node's start.

**What that left open.** Empty nodes that no member has reached since they last started look just like new ones. If the other members are down or cut off, no node can tell. If they are running, the gap lasts up to three seconds, or longer while their calls
to silent machines time out. Having every `init` wait would narrow that, but no wait is long enough for a member that is paused. `--expect` refuses all these cases, as long as it counts the missing nodes.

**Tests.** `server.TestInitRefusesNodesThatAClusterIsLookingFor` fails without the fix. It also restores, and starts afresh, at the same addresses.

**Cost.** If empty nodes were started before the old cluster was stopped, they must be restarted before `init`. The refusal says so.
A node that is down gets about three small calls a second from one member. The greeting and `/healthz` each have one more optional field.

## The second fix

A review found that the guard against the rest, a name in `--join`, was off as shipped (L44), and that a gateway on loopback followed a second `init` once it restarted (L6).
Nodes and such gateways now [remember their cluster](remembering-the-cluster.md) outside the data directory, with no step by the operator.

**Tests.** `server.TestInitRefusesEmptiedNodesThatNoMemberHasReached`, `server.TestAnEmptiedNodeFoundsAClusterOnlyInPlaceOfTheOneThatItRemembers` and `server.TestARestartedGatewayOnLoopbackFollowsARestoreButNoSecondInit`.

**What remains, and why.** New machines that no member has reached, with no name in their settings, have exactly the files and get exactly the messages of a first installation. If `init` succeeds on one, it succeeds on the other.
`server.TestKnownW21InitOnNewMachinesThatNoMemberHasReached` shows it. Gateways do not follow such a cluster. A stock client that connects to nodes does, since it says nothing of which cluster it means, and so does a restarted Go program on loopback
that gives no name.
