# F111: a stranger's certificate at a node's old address ended watches and failed writes

An independent test found it. In a rolling restart onto new IP addresses, a node of another cluster had each old one. With DNS at 30 to 50 ms, 11 to 13 watches ended and up to 8 writes failed at once, in that earlier measurement.

## Cause

A dial gives DNS 20 ms, and then tries the last address. The stranger there failed the TLS handshake, which `appeal.isFinal` took for a lasting mistake in the client's settings. The next dial would have reached the node.

## Fix

Only a refusal that a node of the cluster has *said* is final now. A failed handshake makes its node unreachable, like a refused connection, so calls try again or go through another node. `Dial` still fails at once if every address fails the handshake.

Calling it final once all nodes have failed was not chosen. In a roll each does so in turn, and one that is then reached by a tunnel is not dialled again for a while.

`client.TestAStrangersCertificateFailsNoCall` fails without the fix.

The cost is that a running client which no longer trusts any node gets that error at each call's deadline, and not at once. Its watches wait, as in an outage, and go on when it has the new authority.
