# R63: a lone command can take over 1.5 s at a gateway (open)

**Who found it.** The audit, in `-scenario baskets -seed 1`, during slow syncs. Two of 66,480 answers took over 1.5 s, and the longer took 1.73 s. In `-scenario gateways -seed 1`, eight took up to 2.4 s. An independent test of pools saw up to 1.92 s, where 0.3.0 never passed 1.42.

**Cause.** This is from reading, since no run was traced. A command that waits at [the fence](fence-that-refuses-nothing.md) for another connection's write starts its time afresh when that is answered. The guarantee's words allow for an earlier answer, but in 0.3.0 that was always one on the caller's own connection, which the caller could see.

**Why it is open.** [The first fence](admission.md) let the wait use up the command's time, and refused plain pipelines for it. Capping the gain only for a command that is alone on its connection has not been tried. The audit's check is unchanged.

**Test.** `gateway.TestKnownR63ALoneCommandTakesLongerBehindAnothersWrite`.
