# R63: a lone command could take over 1.5 s at a gateway

**Who found it.** The audit, in `-scenario baskets -seed 1`, during slow syncs. Two of 66,480 answers took over 1.5 s, and the longer took 1.73 s. In `-scenario gateways -seed 1`, eight took up to 2.4 s. An independent test of pools saw up to 1.92 s, where 0.3.0 never passed 1.42.

**Cause.** This is from reading, since no run was traced. A command that waits at [the fence](fence-that-refuses-nothing.md) for another connection's write starts its time afresh when that is answered. The guarantee's words allow for an earlier answer, but in 0.3.0 that was always one on the caller's own connection, which the caller could see.

**Fix.** Only a bulk load, which is a connection with over 16 commands in the fence, gains time there. Any other command keeps its deadline, and the fence's sweep wakes it when that is up. [The first fence](admission.md) treated all alike, and refused plain pipelines. Both scenarios broke the promise again before the fix. After it their longest answers took 1,414 and 1,413 ms, of 109,206 and 45,165.

**Cost.** With very slow disks, the second of two writers of a key now gets an error where it had a late answer. A bulk load's answers can still be over 1.5 s apart, as the guarantee allows.

**Tests.** `gateway.TestALoneCommandGainsNoTimeBehindAnothersWrite`, `gateway.TestACommandNeitherPassesAWriteNorWaitsBeyondItsTime` and `sim.TestGateways`.
