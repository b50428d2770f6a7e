# Confirms waited behind the crowd at a sold-out pool

An independent test of [the queue](one-order-of-waiting.md) found it. While 300 takers waited for holds that ended at 100 a second, a fifth of the confirms ran out of time.

A take that found the last units undecided shunned every mark in its pool, and a confirm is one. It now shuns only takes that would leave too little for it, so confirms pass, and so do as many takes as there is room for. Such takers also give way to a `POOL.GET` that came later, or that would wait with them, and the confirms behind it. `TestConfirmsAndReadsOfASoldOutPoolDoNotWaitBehindItsTakers` shows it.

The first in so long a queue is always nearly out of time. It then left its marks for the cluster to settle, and a read of the pool waited for that. So a request now stops waiting while an eighth of its time is left.

**Still open, as in 0.3.0.** Nobody is refused because of a take that may be undone. If units come back more often than a take can be decided, the pool is never surely empty, so the takers that get none run out of time instead of being told "too few". `TestKnownS65TakesOfAPoolThatIsNeverSurelyEmptyRunOutOfTime` shows that.
