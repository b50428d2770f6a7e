# A leader that could not commit stayed for as long as an overload lasted

**Found by** a review that looked for exceptions to the rule that such a leader gives way. The simulator then showed two.

**How it showed.** Every node of an ensemble kept waiting for a processor, for up to 150 ms at a time, and the leader's data was cut while its heartbeats got through. After a minute it still led. The known issues admitted only 3.4 s (R7) and 5.6 s (L34).

**Causes.** Two excuses had no end.

- A follower that was [strained](heartbeats-apart.md) never challenged a stuck leader.
- Each pause of the leader's own, which is any wait of over a lease, began its stall anew.

**Fix** (`ensemble/stuck.go`). A strained follower challenges a leader that has got nowhere for 16 leases, which is its patience for everything else. And while a write waits, only one pause is excused between two commits.
The follower must still reach a quorum with its probe, so nothing moves unless it could do better. Neither rule bears on safety.

| Longest wait for a processor | Seconds until a follower promises another, with the first rule alone | With both |
|---|--:|--:|
| 150 ms | 7.7 | 7.7 |
| 250 ms | 7.9 | 7.9 |
| 400 ms | over 60 | 9.4 |
| 950 ms | over 60 | 12.5 |

These are single runs. The last column is from before the second rule was narrowed to waiting writes.

**What failed.** At first only one pause was excused whatever the leader waited for. `sim.TestNodesThatAreAllOverloadedKeepTheirLeaders` then failed on 23 random streams of 25: a sound leader that had only its lease to wait for seemed to get nowhere, and was set aside.
We also tried counting unanswered seals like a waiting write, for a leader that has no lease and so begins none. That changed no outcome in 90 streams, since the lease comes back now and then, so it was not kept.

**Tests.** `sim.TestAStuckLeaderGivesWayToFollowersThatStayOverloaded` and `sim.TestAStuckLeaderGivesWayThoughItKeepsPausing`, with the planted bugs `strained-followers-never-object` and `every-pause-is-excused`.

**What remains.** That is still far over 2 s, so R7 stays open. With waits of 400 ms the election that follows was seen to take over 9 s more.
L34 is unchanged. A leader that does no work for 2 s looks the same as the sound leader of an overloaded machine, and a shorter patience would bring back the elections in overload that the 16 leases ended.
