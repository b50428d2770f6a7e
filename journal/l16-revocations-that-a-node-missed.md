# L16: a revoked password worked at nodes that had not heard

**Who found it.** A review of the history, and an independent test of logins.

**How it showed.** A node that was stopped during `tutti user revoke` took the password for 20 ms after it started, and without end if it reached nobody. A new gateway took it for 2 s through a node that was cut off. `revoke` exited 0 in both cases.

**Cause.** A node judged by the users on its disk as soon as it had read them. A gateway learned the newest revision by asking one node a second, and began with none. `revoke` only named the silent nodes.

**Options.**

- A lease on the users, from the root, would end every stale list. But logins would need the root.
- Failing `revoke` until every node has heard needs no check at a start. But each stopped process would fail every revocation, and an old disk would bring the password back.
- The choice is two rules whose sets of nodes always meet.

**Fix.** `revoke` succeeds only if most members have the change, and each of the others is stopped: no node hears its heartbeats, and its machine refuses connections to all three ports. That is probed last, so a node that starts just afterwards can ask only nodes that have heard. A stopped node of 0.3.0 does not count, since it would ask nobody.

A node that starts lets no named user in until the root confirms its metadata, or it has caught up with all the nodes that answer. Those must be half of the members, or include one that has passed this check. A login waits up to 2 s for that, and then gets an error that invites a retry.

A gateway with no named user asks all the nodes about the first.

**What is left.** A node that is cut off while it runs accepts the password until it is back, and `revoke` then fails and names it. A firewall that rejects all three ports looks like a stopped process. Without a root, half of the members can be wrong if one has an old disk, or if the cluster has grown much since they stopped.

**Tests.** `e2e.TestANodeThatWasStoppedNeverTakesARevokedPassword`, `e2e.TestARevokedAdminChangesNothingThroughANodeThatHasNotHeard`, `admin.TestWhoCanTellANodeThatItHasMissedNoRevocation`, `admin.TestARevocationPassesOverOnlyNodesThatAreStoppedAndWillAsk` and `gateway.TestANewGatewayRefusesWhatOnlyOneNodeKnowsToBeRevoked`. The second used to get its stale node by a restart, and now needs a pause.

**Cost.** A machine that is off fails `revoke` until it is declared lost, though the revocation is saved. If every running node has restarted, and they are under half of the members, only the roles' own passwords work. Beside a silent node, a gateway's first named login takes 0.8 s.

An independent test of the fix found that a stopped node could go back to 0.3.0, and take the password after `revoke` had succeeded. A stopped node is now passed over only if its directory shuts that release out.

## Connections that outlived their authority

A certificate was judged only at the handshake, so a leaked node key kept its connections after its authority had been dropped. A node now judges the connections to its peer port, and the lanes that it has dialled, again when its authorities change (`auth.Node.reviewPeers`).
It leaves dates out of that. Closing a connection when its certificate ends would cut every link at once if most clocks jumped, and no new one could be made.

`auth.TestConnectionsEndWithTheirAuthorityButNotWithTheirCertificate` fails without it. The cost is that sound nodes dial each other again at the last step of a change of authority. Three such changes under a sale on five nodes cost no election and no failed request, and the slowest took 73 ms (one run).

Calls and client connections that were made *to* the holder of a leaked key are not closed. Those exist only if it has been a member, or has had a member's address.

## Why a node that is cut off must take the password

Take a node that hears from nobody. In one run the others are down, nothing has been revoked, and it must let a user in, since logins need no root. In another they are beyond a partition, and have revoked that user.
The node gets the same messages in both, so it lets the user in in both. A lease on the users would choose the other way, and lock every named user out during an outage of the root.
What can be kept is that `revoke` does not report success then. `e2e.TestKnownL16ANodeThatIsCutOffTakesARevokedPassword` shows it.
