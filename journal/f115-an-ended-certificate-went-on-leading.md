# F115: a node whose certificate had ended went on leading

An independent test found it. One certificate of five ran out while its node ran. A new gateway was then refused 10 to 16 of 60 keys for as long as was tried, and `status` said to check the network and wait for an election.

## Cause

A certificate that runs out keeps its connections to other nodes, [on purpose](s18-certificates-and-wrong-clocks.md). So the node kept its leases, although no client could dial it any more.

## Fix

A node that cannot be dialled *yet* already leads only where nobody else will. One whose certificate has ended, by the fleet's time, now counts as the same. It hands over what it leads, keeps its votes, and takes its share back once it has a new certificate.
Closing its connections was not chosen, since a cluster whose certificates all end together would then stop for the clients that are still connected.

`status` names the certificate in two ways. If the other nodes still have connections on which to ask it, the node says so itself, and the cluster is not healthy. Otherwise the command dials each node that is running and silent, and shows why it refuses the certificate.

`e2e.TestANodeWhoseCertificateEndsLeadsNothingUntilItIsRenewed` fails without the fix. The cost is that `status` takes up to 0.3 s longer while a node with TLS is cut off.
