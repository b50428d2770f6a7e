# S49: a refounding stalled if the old root had removed the refounder

**Who found it.** The simulator, in seeds 21988 and 22849 of `sim.TestDisasters`.

**How it showed.** A node that had missed its own removal founded a new root. Before another survivor heard of that, a returning node told it of the removal. It then refused the refounder, so the census never ended.

**Cause.** The stall was the simulator's. Its network dropped a removed node's packets in silence. The real transport closes that node's connections, and answers its next handshake with "removed", at which it exits.

**Fix.** The simulator now stops such a node too, by the transport's own rule, which has moved to `meta.State.MayBeOfEarlierEra`. If nobody else has heard of the new root, its operator begins again, and the whole audit follows as before. In seed 22849 another survivor then founds the root. In seed 21988 no root need be founded again, since the nodes that have returned have a working one.

**Why the system is left as it is.** We considered having a survivor accept a later era from a removed node, so that the first command would succeed. In seed 21988 that would have stopped a majority of every ensemble, with the newest data, at the word of a node that held none. Nothing is given up before the census, so giving way costs only a second `tutti recover`, which lists the slots at risk afresh.

**Test.** Those two seeds. We have not run the race on real processes.
