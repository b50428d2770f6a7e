# W17: the operator's commands went to whichever cluster answered first

**How it showed.** An independent check removed the first of the three nodes in `TUTTI_ADDR`, and let another cluster have its address. `tutti backup` then said "Saved" for the other cluster's keys, and `status --healthy` passed
while three of the real cluster's five nodes were dead. It is the trigger of [W3](w03-another-cluster.md), whose fix covered only the Go client and gateways.

**Cause.** A command kept to one cluster once it had begun, but the first address that answered decided which.

**Fix.** A command that has several addresses first asks them all who they are (`admin.Client.settle`). It goes on with the cluster that has most of them: those at which it answers, and the silent ones that are its nodes or, under a rule given below, were.
So one survivor of an outage is still enough. If no cluster has most, it says what it found at each address, and does nothing.

A second check broke the first version twice. If both clusters had once had the silent address, the first in the list won; such a command is now refused. And a silent address that was spelt otherwise than its node advertises counted for nobody, so commands
were refused with one address of two down; names are now looked up before a command is refused.

Two more routes were closed later. A stranger that had once had most of the addresses was taken while the operator's cluster was silent. Now the address of a removed node counts only for a cluster that has had *all* the given ones.
And a stranger that answered at most of them was taken even while the operator's cluster answered at the rest. Now, if two clusters answer, a command goes on only with one that has had all the addresses, and only if the other has never had most of them.
The first version of that rule looked only for a rival that had had them all. A third check got past it with a restored cluster, and showed that it broke one tie the wrong way. Both are now cases of the test below.
A fourth showed that a command stopped listening once it had a majority, and so saw the rival only by chance. It now waits for every address (`admin.TestARivalIsHeardEvenIfItAnswersLast`), and that check covered the change to the test below.
Not counting removed nodes at all was rejected. Lost nodes are removed by themselves, so `status` would be refused just after a recovery from the loss of most machines.

**Tests.** `operate.TestACommandGoesToTheClusterThatHasMostOfItsAddresses` fails without the fix. `admin.TestWhichClusterHasMostOfTheAddresses` calls the new code, so it cannot run without it. It was seen to fail with each of four rules taken out in turn:
the majority, the refusal of a tie, the looking up of names, and the rule for removed nodes. `operate.TestAnAddressThatAClusterHasGivenUpDoesNotCountForIt` and `admin.TestACommandIsRefusedIfMostOfItsAddressesHavePassedToAnotherCluster` fail without the two later rules.
The first of these tests used to give the stranger an address that the cluster had never had, and demand that the command go on. That list looks just like the third check's, with the two clusters exchanged, so the test demanded a guess.
It now demands a refusal for that list, and makes its other checks with a stranger at the address of a removed node, as in the first find.
`operate.TestACommandStaysWithTheClusterThatItBeganWith` gave one address of each of two clusters, which is now refused.
Giving it a second node made it weaker, as that check showed. It now has one address, which passes from one cluster to the other, as does the node's own.

**Cost.** A command takes two more round trips, and up to a second longer if any of its addresses is frozen or cut off. It is refused if half of them or more are silent and unknown to the cluster, as those of a proxy are; it then works with the ones that answer.
`/v1/identity` can list the addresses of present and former nodes.
After a restore onto most of the old addresses and a new one, a list that still names a running old node is refused.

**What remains, and why it cannot be fixed.** While the operator's cluster answers at none of the addresses, a command goes to a stranger that has most of them now, or has had them all. So it does if the stranger has had them all, and faces a cluster that never had most.
Take a second run, in which the operator means that other cluster, and its remaining addresses are dead or have passed on. A command remembers nothing from earlier ones, so it has the same list and gets the same answers in both runs.
It must work in the second, or one dead node would stop every command. Only a name for the cluster, given with each command, would tell the runs apart, and that would be a new feature.
`admin.TestKnownW17ACommandGoesToAClusterThatHasMostAddressesWhileItsOwnIsSilent` and `admin.TestKnownW17ACommandGoesToAClusterThatHasHadAllItsAddressesWhileItsOwnIsSilent` are expected to fail.
