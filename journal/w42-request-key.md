# W42: a basket applied after a read of its request's key

In an independent test, a caller hung up on a `CAS.DO` across slots, and `EXISTS request` then gave 0. The basket committed afterwards, in 5 tries of 5.

**The cause.** A span relied on its marks to hold up later commands, and the request's own key is never marked.

**The fix.** A span is in [the fence](admission.md) for all its keys, from when it is parsed.

**Tests.** `gateway.TestACommandWaitsForAWriteThatHasYetToBeSent`, and `sim.TestGateways`.
