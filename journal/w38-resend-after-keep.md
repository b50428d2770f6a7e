# W38 and L8: a copy that comes after its KEEP

An independent test of gateways lost the reply to an `ONCE` with a `KEEP` of 10 s, whose caller then read nothing for 11 s. The gateway sent it again after that, and it applied twice.

**The cause.** A line renews its deadlines while it is answered or waits for its caller. Nothing bounded the age of a write in doubt, and a least `KEEP` of 10 s stood in for a bound.

**The fix.** `admission.Doubt` lets no copy start after half the `KEEP`, in the gateway and the Go client alike. The least `KEEP` is gone. It costs nothing.

A caller that itself repeats a request after its `KEEP` (L8) still has it applied twice. Once the reply has ended, the copy is byte for byte a new request with a fresh key. Telling them apart takes a time inside the request, or keeping every name for ever.

**Tests.** `gateway.TestAWriteInDoubtGainsNoTimeBeyondHalfOfItsKeep`, `sim.TestGateways`, and `e2e.TestKnownL8ARequestThatItsCallerRepeatsAfterItsKeepAppliesOnce`.
