# F171: a machine that was resumed from before a restart went on

**Who found it.** An independent test of [the fix for snapshots of memory](g11-a-machine-resumed-with-its-memory.md), with a frozen process as the snapshot.

**How it showed.** The node had restarted after the snapshot. Once resumed, it logged that its disk was old and, at once, that it had caught up. It then helped to sell seven seats twice.

**Cause.** Its neighbours named the later run. Evidence of another run ended only the proofs that a token had given, since we took a proof by a seal in the present run to be later than any lost run. That is false of a run that has itself been brought back.

**Fix.** Any proof from before the position that the disk lacks is void, however the run began.

**Test.** `sim.TestAMachineThatIsResumedWithItsMemoryLosesNoSale` now has snapshots from before a restart.

**Cost.** If a system clock was wrong, late evidence against a disk that has been repaired can stop its node once, needlessly.

**A seed that failed.** Seed 211 of `TestWatchedMarkets` gave a node an old disk under a clock that had gone back. It proved a peer, then heard of a lost run with a higher step, stopped and dropped its token. The checker demanded that it start proven. But the node sees just what a resumed machine sees, which must not keep its proofs. So with wild clocks, and a proof whose step is no higher than that of a disk which the node has lost, the checker now demands that it start unproven. Our first form asked only whether a disk had ever gone back. An independent review showed that five seeds then missed the planted bug `resumed-by-any-veto`. The cost is one needless restart in that case.

**Until an upgrade is finalized** proofs have no dates, and this bug remains (F204).
