# W17: the operator's commands went to whichever cluster answered first

**How it showed.** An independent tester removed the first of the three nodes in `TUTTI_ADDR`, and let another cluster have its address. `tutti backup` then said "Saved" for the other cluster's keys, and `status --healthy` passed
while three of the real cluster's five nodes were dead. It is the trigger of [W3](w03-another-cluster.md), whose fix covered only the Go client and gateways.

**Cause.** A command kept to one cluster once it had begun, but the first address that answered decided which.

**Fix.** A command that has several addresses first asks them all who they are (`admin.Client.settle`). It goes on with the cluster that has most of them: those at which it answers, and the silent ones that are or were its nodes.
So one survivor of an outage is still enough. If no cluster has most, it says what it found at each address, and does nothing.

**Tests.** `operate.TestACommandGoesToTheClusterThatHasMostOfItsAddresses` fails without the fix. `operate.TestACommandStaysWithTheClusterThatItBeganWith` gave one address of each of two clusters, which is now refused. Its own cluster therefore has two nodes, and its check is unchanged.

**Cost.** A command takes two more round trips, and up to a second longer if most of its addresses are frozen or cut off. It is refused if most of them are silent and are not spelt as the cluster knows them; it then works with the one that answers.
`/v1/identity` can list the nodes' addresses. As with the Go client, a command cannot tell if another cluster has taken most of its addresses, or its only one.
