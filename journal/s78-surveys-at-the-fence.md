# A bulk load had SCAN and DBSIZE refused

An independent test ran 100 pipelines of 400 commands through a gateway, beside 24 callers of `SCAN` and `DBSIZE`. In three runs, 11 to 18% of those surveys got `NOTAPPLIED`. 0.3.0 refused none.

**The cause.** A survey waits at [the fence](fence-that-refuses-nothing.md) for the launched writes of all its slots. Unlike other commands it lost its time there, and it held one of the eight places for surveys meanwhile.

**A wrong guess.** A survey also took the fence's lock several times for each busy slot. Taking it once for all slots removed no refusal. It was kept, since every command now takes the lock less often.

**The fix.** A survey waits before it asks for a place, and its time starts afresh from the answer that it waited for. A `SCAN` ends its page where it would have to wait again. In three runs none was refused. The median `SCAN` took 311 to 376 ms, against 178 to 193 ms with 0.3.0.

**Later.** A survey's time no longer starts afresh, because of [R63](r63-time-gained-at-the-fence.md). The same load still had none of 374 refused, so the places were the main cause.

**Tests.** `gateway.TestASurveyHasNoPlaceWhileItIsAtTheFence`.
