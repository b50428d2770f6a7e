# W38 and L8: a copy that comes after its KEEP

An independent test of gateways lost the reply to an `ONCE` with a `KEEP` of 10 s, whose caller then read nothing for 11 s. The gateway sent it again after that, and it applied twice.

**The cause.** A line renews its deadlines while it is answered or waits for its caller. Nothing bounded the age of a write in doubt, and a least `KEEP` of 10 s stood in for a bound.

**The fix.** `admission.Doubt` lets no copy start after half the `KEEP`, in the gateway and the Go client alike. The least `KEEP` is gone. It costs nothing.

**Tests.** `gateway.TestAWriteInDoubtGainsNoTimeBeyondHalfOfItsKeep`, `sim.TestGateways`, and `e2e.TestKnownL8ARequestThatItsCallerRepeatsAfterItsKeepAppliesOnce`.

## Why L8 cannot be fixed

A caller that itself repeats a request after its `KEEP` still has it applied twice.

Take two runs. In one, a request named `a` applies and its reply ends. In the other, the same happens to one named `b`. Then `a` arrives in both. It must be refused in the first and applied in the second, and its bytes are the same, so the cluster's states must differ. That holds for any two sets of names. After *n* requests with names of 128 random bits, the cluster must therefore hold about 128 − log₂ *n* bits for each, for ever. At 60,000 a second that is some 60 GB a day, before replication. A store with bounded room must in the end either forget a name or refuse fresh ones.

| Way round | Why it fails |
|---|---|
| A Bloom filter of ended names | At one mistake in a million it takes 29 bits a name, which is still 19 GB a day. Each mistake tells a fresh request that it may have applied, and a full filter tells all. |
| Keep a digest for some multiple of `KEEP`, or until room is short | That is a longer `KEEP`, which callers can already ask for, up to a day. It would also refuse programs that use a name again after its `KEEP`, as for "once a minute". |
| Have the Go client or a gateway remember names | The copy may come from another process, and their room is bounded too. Their own resends are already bounded. |
| Put a time or a rising number in the request | This works, since the cluster can then refuse whatever is older than its memory. But only the caller knows that two sends are one request, so it must pass the same time with both. That is a new form of request, and does nothing for the present one. |

A caller can have the last today: a `CAS.DO` with an `IFVER` clause that names a version other than 0, of a key that it also writes, can never apply twice, because no such version comes back.
