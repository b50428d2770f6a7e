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
