# F41: a revoked password bought seats after `revoke` had succeeded

**Who found it.** An independent test of 0.5.0.

**How it showed.** Three nodes of six were stopped, a seventh joined, and `tutti user revoke` exited with 0. The four that knew went down, and the three came back. The password logged in there, and bought seats in half of the ensembles. Two stopped nodes of five and one old disk let it log in too.

**Cause.** `revoke` passed over a minority of *today's* members if they were stopped. A node that starts is content with half of the members that *it remembers*. The two sets were meant to meet, but they are counted in different lists. The sign of a stopped node was weak as well, since a firewall that rejects connections gives the same one.

**Options.**

| Option | Why not |
|---|---|
| Pass over stopped nodes only if they are a minority of those that had joined before they stopped | Nothing records when a node joined, or what a stopped node has heard. It would leave the firewall and the old disk. |
| Pass over two nodes at most, and have a starting node ask three | That needs no history. But three nodes would then all be needed for a login, and the firewall and the old disk remain. |
| A lease on the users | Logins would need the root. |
| **Pass over nobody** | Chosen. |

The [first fix](l16-revocations-that-a-node-missed.md) had rejected the last, because each stopped process would fail every revocation. But a machine that is off, or a pod that is gone, failed it already. The exception served only a stopped process on a running machine.

**Fix.** `revoke` succeeds only if every member that is not declared lost has the change. The probing of ports is deleted. The check at a node's start stays, for revocations that have failed and for old disks. After a success, the nodes that lack a revocation are only those with old disks, which are assumed to be a minority.

**Test.** `e2e.TestANodeThatWasStoppedNeverTakesARevokedPassword` now demands that `revoke` fails and names the stopped node. The unit test of the probing went with it.

**Cost.** A script that revokes while a node is stopped gets status 1, although the revocation is saved.
