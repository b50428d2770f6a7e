# U3: through tunnels, one client counted as many

**How it showed.** It was suspected from the code, and `resp.TestAClientIsOneThroughAnyNumberOfTunnels` shows it. A client that hoarded memory through eight tunnels had a polite one refused, which needed less than the hoard in all.

**The cause.** A client is an address and a password, and the address of a tunnelled connection is that of the node in the middle. So one client had a share for each node of the cluster.

**The fix.** All tunnelled connections with one password are one client. We did not have the node in the middle name the client's address, since the far node cannot check that, and any client could then name many.

**What it cost.** Honest clients that all need tunnels have one share among them, instead of one for each node in the middle. Their ordinary requests are not charged in any case.
