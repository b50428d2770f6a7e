# W17: the operator's commands went to whichever cluster answered first

**How it showed.** An independent tester removed the first of the three nodes in `TUTTI_ADDR`, and let another cluster have its address. `tutti backup` then said "Saved" for the other cluster's keys, and `status --healthy` passed
while three of the real cluster's five nodes were dead. It is the trigger of [W3](w03-another-cluster.md), whose fix covered only the Go client and gateways.

**Cause.** A command kept to one cluster once it had begun, but the first address that answered decided which.

**Fix.** A command that has several addresses first asks them all who they are (`admin.Client.settle`). It goes on with the cluster that has most of them: those at which it answers, and the silent ones that are or were its nodes.
So one survivor of an outage is still enough. If no cluster has most, it says what it found at each address, and does nothing.

A second tester broke the first version twice. If both clusters had once had the silent address, the first in the list won; such a command is now refused. And a silent address that was spelt otherwise than its node advertises counted for nobody, so commands
were refused with one address of two down; names are now looked up before a command is refused.

**Tests.** `operate.TestACommandGoesToTheClusterThatHasMostOfItsAddresses` and `admin.TestWhichClusterHasMostOfTheAddresses` fail without the fix. `operate.TestACommandStaysWithTheClusterThatItBeganWith` gave one address of each of two clusters, which is now refused.
Giving it a second node made it weaker, as that tester showed. It now has one address, which passes from one cluster to the other, as does the node's own.

**Cost.** A command takes two more round trips, and up to a second longer if most of its addresses are frozen or cut off. It is refused if half of them or more are silent and unknown to the cluster, as those of a proxy are; it then works with the ones that answer.
`/v1/identity` can list the nodes' addresses. As with the Go client, a command cannot tell if another cluster has taken most of its addresses, or its only one. Nor can it if that cluster once had most of them, and its own is silent at all.
