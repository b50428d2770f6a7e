# S18: with TLS, a wrong clock kept a node out

**How it showed.** A node whose clock had fallen back, as with a flat battery, refused its own certificate and exited with status 78. After a power cut every ensemble with a peer there waited for it.
A clock that was years ahead did the same.

**The cause.** A minority of system clocks may be wrong in any way, but certificates were checked by the system clock. The fleet's time cannot be used, since it comes over the very connections that are being checked.

**The fix.** A node believes its clock only within the life of its own certificate (`auth.Node.timeFor`). Otherwise it goes by the latest start among its own certificate and those that it is shown, which the authority has signed.

**Tests.** `auth.TestAWrongClockCutsNoNodeOff` fails without the fix. `auth.TestACertificateThatEndedBeforeARenewalIsRefusedByAnyClock` shows what is still refused.

**The cost.** A node cannot tell that its own certificate has ended from a clock that is far ahead. So it now starts and logs an error, and nodes whose certificates have all ended go on talking to each other.
Such a node also accepts the certificate that its own replaced, even after that has ended.
Clients still refuse them. A clock that is wrong, but within the life of its own node's certificate, is believed, and refuses a certificate of another age that it takes to have ended or not begun
(`auth.TestKnownS18AWrongClockWithinItsCertificateRefusesARenewedNode`, which is expected to fail).
That can happen only while nodes have different certificates. It is what must happen if the clock is right: the first version of this fix accepted any certificate that had not begun, and an independent
review showed that a renewal on a machine whose clock was ahead then locked every client out, at the last restart. `auth.TestACertificateThatHasNotBegunIsRefusedByASoundNode` guards that.

**Rejected on paper.** A renewed certificate could begin when the one that it replaces did, so that a clock within the old life is within the new one too. But the start would then never move, and the latest start is all
that lets a node with a wrong clock refuse a certificate that ended years ago. It would also do nothing for a clock that is ahead, or for certificates from another authority.
