# A guard on a pool passed after a take

A review found it, and the manual had admitted it. A take left its pool's version alone, so `IFVER pool v` said that nothing had happened when others had taken.

A take now gives the pool a new version. Across slots that happens when the take is applied, so one that is undone leaves no trace. Until then the version is unknown, and a read of the pool's key waits as `POOL.GET` does. `TestAGuardOnAPoolNoticesEveryTakeThatCommits` shows it.

Releases, confirms and ends leave the version alone. An end writes nothing to the pool, so the rule that can be kept whole is this: while the version stays, no more has been given out.

The cost is that `GET`, `EXISTS` and `CAS.GET` of a busy pool pause its takes across slots, and that subscribers get the pool's key with each take.
