# S82: one basket that wanted a dead ensemble failed its connection's others

**Who found it.** An independent test of gateways, before any release.

**How it showed.** One connection sent 50 baskets a second on a sound pool, and one in 30 had its seat in a dead ensemble. Of the other 387, 277 got `NOTAPPLIED`. 0.3.0 refused none.

**The cause.** A connection's commands [take turns in each slot](admission.md). The doomed basket kept its turn in the pool's slot for all of its time, and those behind it had none left.

**The fix.** An undecided request across slots is called off if one of its ensembles has been asked in vain for 1.4 s, and a command waits behind it in a sound slot. When it fails during such an outage, those commands start their time afresh. All 387 were then served, both with killed nodes and with frozen ones.

Two options were not built. Only handing on time would leave each doomed basket its 1.4 s, so the queue would grow. Never starting such a request would leave nobody to notice that the ensemble is back.

**Test.** `gateway.TestARequestThatNeedsADeadSlotFailsNoLaterOneInSoundSlots`.

**A wrong guess.** The first limit was 400 ms. Another independent test then had 21 to 36 pipelined requests refused in one failover, with a lease of a second. `gateway.TestPipelinedRequestsAcrossSlotsWaitOutASlowFailover` shows that.

**The cost.** Each running request across slots has a timer.
