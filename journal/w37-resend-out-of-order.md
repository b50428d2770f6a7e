# W37: a gateway's resend turned a sold seat back into a held one

An independent test of gateways pipelined two `ONCE`s on one seat. The first got `NOSCRIPT`, the second sold the seat, and both replies were lost. The gateway sent both again, and the first now applied, in 10 tries of 10.

**The cause.** It repeated every named write at the end of a run. That assumed that an earlier one has a saved reply if a later one has, but `NOSCRIPT` and `OOM` are not saved.

**The fix.** `admission.Settle` repeats only the last write that may have started. The others get `TIMEOUT`, which is the cost: a pipeline of named writes on one slot no longer rides out a lost reply unseen. Having the node stop a run after an unsaved error would not have protected a cluster of 0.3.0.

**Tests.** `gateway.TestANamedWriteIsNotSentAgainAfterALaterOneMayHaveApplied`, and `sim.TestGateways`.
