# W74: a command passed a hung-up caller's write of other keys

An audit found that [the fence](admission.md) had narrowed a promise. In 0.3.0 a command waited for every write of its slot whose caller had hung up. The fence went by key.

**The fix.** A command also waits for the launched writes of its slot, unless their callers are seen to be there after it arrived. Up to eight sockets are asked at once. If there are more, it waits for the commit or for 5 ms, and then one round of questions serves all who wait.

Waiting without asking would be simpler, but a flood of writes would then delay every read by as long as the flood's own writes take. Waiting across all slots would let one frozen leader, whose callers keep timing out, stop the whole gateway. No command's reply depends on another slot, and 0.3.0 went by slot too.

**Tests.** `gateway.TestACommandWaitsForAWriteOfOtherKeysOfItsSlotWhoseCallerHasHungUp`, and `sim.TestGateways`.

**The cost.** Beside 200 writers in one slot, reads of its other keys fell from 72,700 a second to 40,200, [in one run](fence-that-waits.md).
