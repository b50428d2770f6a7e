# Tests for the known issues that had none

Many rows of the README's list rested on the journal's word. Each of these now has a test that fails as expected. Those in the simulator repeat exactly, and show their bugs with each of twelve streams of random numbers.

| Row | What its test sees | Where |
|---|---|---|
| F133 | A payment succeeds by the hold that follows it in its pipeline. | real processes |
| K19 | A node that had version 6 of a view starts with 4. | simulator |
| K20 | A new basket gets `LOST`, and so does a cancel long after its `KEEP`. | simulator |
| K21 | A pool's sums change under one version. `APPROX` counts a refund as held. | simulator |
| K13 | After 3,328 sales of a small seller, a large one can make no hold. | simulator |
| K14 | A reader takes all 16 groups, and the admin's is refused. | real processes |
| K25 | A drain takes a node past its limit. | simulator |
| K27 | A filter that returns an error does no harm, and one that kills ends the first write. | a real filter |
| K29 | A pipeline of 600 writes gets `TIMEOUT` from a node that makes 125 a second. | a gateway and a stub |
| K30 | Hot ensembles stay on the only node of the leaders' zone. | simulator |
| K31 | A release takes 334 ms at a sold-out pool, and 149 ms without its orders. | simulator |
| K32 | Nothing heals with three peers in three zones. A zone's return turns 4 lists of members into 11. | simulator |
| L25 | A payment behind 8,000 holds is not made in a second, and one on another connection is. | a gateway and a stub |
| L92 | On links of 2 MB a second, an order takes 1 ms with a node dead, and 5 s once healing begins. So healing alone can cause it. | simulator |
| S90 | While a large reply is held up, another caller's read of 20 KB fails, and its small read does not. | a gateway and a stub |
| L94 | A failover takes 1.6 s after a voter's two pauses. | simulator |
| S65 | Losers at a watched pool get `NOTAPPLIED`, and none does without the subscriber. | simulator |

The other ways that these rows name have no test.

**Wrong guesses.** K29 did not show at 500 writes a second in one slot, though the manual allows for it below 2,000. S65 did not show with syncs of up to 30 or 40 ms, and did with 60. K31 did not show until the simulated caller waited at the leader, as real ones do.

## Three scripts that missed their bugs on two busy cores

None of the bugs had gone.

| Script | Why it missed | Now |
|---|---|---|
| F46 | Slow nodes could not send a gigabyte of small entries before the reads timed out, so the gateway peaked at 887 MiB. | The same 60 MB are 600 entries, and the group reads them again until the limit is passed or a minute is over. The limit is the same. |
| F53 | The seller was stopped at 63%, as it was by 0.5.0 on that machine. The five nodes shared a disk with 44 GiB free, which by all signs filled first. | The simulator has nodes of 20 GiB. It gives the first report's 95.1%, against the same 92%, and passes on nodes of 4 GiB. |
| F87 | Its set-up failed. A last-second payment came too late, or a stalled gateway closed connections that had not named themselves. | The simulator overlaps the payments step by step. One loser who is not told fails the test, and it passes if all pay early. |
