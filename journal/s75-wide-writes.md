# S75: wide writes froze a gateway

An independent test had 200 connections delete the same 4,000 keys of one slot, again and again. Answers took over four seconds, where 0.3.0 took 1.4.

**The cause.** Each key took several entries in [the fence](fence-that-refuses-nothing.md), and every sweep went through all of them under the lock that all commands share.

**The fix.** The fence keeps apart only a command's first 64 uses of keys. The rest stand for their slots, as a script's unnamed keys do. The longest of those deletes took 0.34 s, in one run. The cost is that a large write's further keys are protected only by its caller's hang-up, as in 0.3.0.

**Later.** [A later fence](fence-without-patience.md) has a cheaper sweep, and keeps all keys apart again.

**Tests.** `admission.TestASweepAsksAboutAWideWriteOnlyOnceForEachSlot` and `admission.TestAWideWriteIsWaitedForUnderItsLastKey`.
