# R1: a retired peer redirected to an old heir for ever

**How it showed.** A healthy node answered `MOVED` with the address of a node that was dead and removed (earlier measurements).

**Cause.** A peer that is retired just after a handover sends clients to the heir, until the metadata names a later leader. But its route took its epoch from that same metadata, which so was never later.

**Fix.** It names the heir only while no later leader is known, and the heir is still a member and is not believed dead.

**Tests.** `sim.TestARetiredPeerDoesNotSendClientsToAnOldHeir`, with the planted bug `heir-for-ever`. Every seed now checks the routes of retired peers once it has recovered.

**Cost.** None.
