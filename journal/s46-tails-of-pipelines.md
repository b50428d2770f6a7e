# S46: the fence had deep pipelines refused on a healthy cluster

**How it showed.** An independent test of [the fence](admission.md) found it before any release. One `POOL.GET` had 814 of another connection's 1,500 baskets refused. Twenty connections that each pipelined `INCR` and `GET` of one key had 2,887 of 4,000 `INCR`s refused.

**The cause.** A whole pipeline entered the fence at once. Other commands waited for all of it, and after a second had the rest refused.

**The first fix.** A write that waits for its own connection stays outside the fence until it is next to be sent. Its caller's socket is asked after that, so a hang-up is as final as before.
If the caller gets no reply for 100 ms, all such writes enter, because that is when a client gives up without a sign.

| Option | Why not |
|---|---|
| Let a command pass only writes that are under 250 ms old | A later reader would still have the tail of a long pipeline refused. |
| Enter late, and refuse what others have passed meanwhile | Every failover would refuse the pipelined writes of a busy slot. |
| Enter at once, and move a flowing tail to the back when somebody insists | Each command would wait 5 ms, and go through the whole queue. |

**Tests.** `gateway.TestAReadHasNoPartOfADeepPipelineRefused`.

**The cost.** A client may give up on a pipeline that is still being answered, and give no sign of that. Its next command can then pass the tail, as in 0.3.0. This is part of W13.

**What an independent test of the fix found.** No write applied late in 7,031 hang-ups. But after a pause of the gateway, the first tail to enter counted as a later command against the others, and three quarters of their writes were refused.
A write's visit to its slot is now dated when it is read.

**What remained.** Contention alone can put replies over 100 ms apart, and a tail that has entered never leaves again. Twenty connections that each pipelined 20 `MSET`s of the same two keys had about half refused.

**The second fix** was [a fence that waits](fence-that-waits.md), which has no tails and refuses no write for being slow. The test above now has its pipeline stall, and no longer gets a second try.
