# S18: with TLS, a wrong clock kept a node out

**How it showed.** A node whose clock had fallen back, as with a flat battery, refused its own certificate and exited with status 78. After a power cut every ensemble with a peer there waited for it.
A clock that was years ahead did the same.

**The cause.** A minority of system clocks may be wrong in any way, but certificates were checked by the system clock. The fleet's time is not enough, since it comes over the very connections that are being checked.

**The fix.** A node believes its clock only within the life of its own certificate (`auth.Node.timeFor`). Otherwise it goes by the latest start among its own certificate and those that it is shown, which the authority has signed.

**Tests.** `auth.TestAWrongClockCutsNoNodeOff` fails without the fix. `auth.TestACertificateThatEndedBeforeARenewalIsRefusedByAnyClock` shows what is still refused.

**The cost.** A node cannot tell that its own certificate has ended from a clock that is far ahead. So it now starts and logs an error, and nodes whose certificates have all ended go on talking to each other.
Such a node also accepts the certificate that its own replaced, even after that has ended.
Clients still refuse them. `auth.TestKnownS18ANodeWhoseCertificateHasEndedAcceptsAnotherThatHasEnded` shows it, and is expected to fail.

**A clock that is wrong within the life of its own certificate** was still believed. During a renewal it refused the certificates of another age, which it took to have ended or not begun, and so its node was cut off.
Now a node that would refuse a certificate checks it once more, by the fleet's time, if it knows that. A running node does, and goes on learning it from the renewed nodes. One that has just started needs one answer from a node that it accepts.
That time is right whenever most clocks are, so a sound node accepts nothing more than before. `auth.TestTheFleetsTimeOverrulesAWrongClockDuringARenewal` and `server.TestANodeWhoseClockIsBehindTheFleetsAcceptsARenewedNode` fail without it.

**What stays open** is such a node that starts when it accepts none of the nodes that it asks, and so cannot learn the time (`auth.TestKnownS18AWrongClockWithinItsCertificateRefusesARenewedNode` and `auth.TestKnownS18AClockThatIsAheadRefusesANodeThatIsNotYetRenewed`, which are expected to fail).
With a clock that is ahead, it has just what a sound node has when it is shown a certificate that has really ended, which must be refused. With one that is behind, all that it has is its clock and a certificate that begins later. A sound node has just the same when it is shown a certificate from a machine whose clock is ahead, and must refuse that: the first version of this fix accepted
any certificate that had not begun, and an independent review showed that such a renewal then locked every client out, at the last restart. `auth.TestACertificateThatHasNotBegunIsRefusedByASoundNode` guards that.
Nor would it help for the other node to vouch for its certificate in the handshake. A node that made its own, by a clock that is ahead, would vouch too, and would then lead ensembles while clients refused it.

**Rejected on paper.** A renewed certificate could begin when the one that it replaces did, so that a clock within the old life is within the new one too. But the start would then never move, and the latest start is all
that lets a node with a wrong clock refuse a certificate that ended years ago. It would also do nothing for a clock that is ahead, or for certificates from another authority.

## Judging again once the time is known

An ended certificate that a node accepted just after its start kept that connection for good. A node now judges its connections once more, when it first knows the fleet's time and its own certificate is current by that.
`auth.TestAnEndedCertificateLosesItsConnectionWhenTheTimeIsLearned` fails without it. If its own has really ended, it closes nothing, since a cluster whose certificates have all ended would otherwise cut every link.

**The two open cases cannot both be closed.** A node starts, and is shown a certificate that has ended by its clock. In one run the clock is ahead and the certificate is good. In another the clock is right and the key was stolen.
Its disk, its clock and its messages are the same, so whichever it does is wrong in one. Today it accepts if its own certificate seems to have ended too, and otherwise refuses. Two ways round that were weighed:

- It could accept any date on a connection that only tells the time. But the holder of an ended key could then tell a time at which that key was good, to a node whose clock is right.
- It could keep the last time that it knew on disk, as a floor. That says nothing of how long it was down. And if most clocks were once far ahead, the floor would lock the nodes out after the clocks were mended.

## The rule in release 0.3.0

A node checks other nodes' certificates by [the fleet's time](../docs/protocol.md#the-time-of-day). So if most clocks leave the life of the certificates, nodes make no new connections to each other until the clocks are set right.
A node that does not know that time, as just after a start, believes its system clock only within the life of its own certificate, so that a flat battery does not cut it off. Otherwise it accepts every certificate that was good when its own began.
During a renewal, a wrong clock can still make it [accept none of the others](../docs/known-issues.md). A node whose certificate has ended, or not begun, still starts, and logs an error. Clients refuse it, and so do nodes that know the time. So destroy the keys that
a renewal replaces, and change the authority if one has leaked.
