# S19: 16,384 ensembles on two cores never elected leaders

**How it showed.** Five idle nodes shared two cores, and `init` had not ended after 90 s.

**Cause.** A node ticked all its waiting peers in one hold of its lock. Its heartbeats came late, its neighbours changed their minds about it, and that woke every peer again.

**Fix.** A round of ticks is broken off after 5 ms. The rest go first 1 ms later. The same cluster now starts in about 10 s.

**Test.** `sim.TestANodeThatIsShortOfCPUTicksItsPeersInShortRounds`, in which sending takes time, with the planted bug `endless-round-of-ticks`.

**What it broke.** An independent review found that this could end a hold early. A leader learned that the time of day was being corrected only by ticking in the 5 ms for which none is told, and a round that was
broken off could outlast those. The node now tells every leader itself, as it withdraws the time: `sim.TestACorrectionDuringALongRoundOfTicksShortensNoHold`, with the planted bug `lost-time-left-to-ticks`.
No seed could have found it, since their events take no time. Nothing else that bears on safety waits for a peer's tick.

**Cost.** A very long round takes a fifth longer, and the clock is read once in 16 ticks.

## What stays open

An independent review froze one node of nine, with 4,096 ensembles, on two cores of an overloaded machine. In 2 runs of 8, over half of the ensembles were still down a minute later. Leaders were withdrawing writes meanwhile,
so we compared the present code, the same without [withdrawals](s03-leader-that-cannot-repair.md), and 47501fc, on nine such nodes:

| CPU for all nine | Now | Without withdrawals | 47501fc |
|---|---|---|---|
| One core, and one node is frozen: runs that were whole again within 11 s | 3 of 3 | 2 of 2 | 3 of 3 |
| Two cores beside 8 busy programs, after 70 more have cost every leader: seconds until nearly all are back | 2 to 4 | 2 to 5 | 4 to 5 |
| Half a core, from the founding on | about a tenth have a leader at any time, for as long as we watched | the same | hardly any is ever elected |

So the storm is not new, withdrawals do not feed it, and it ends when there is CPU again. A profile shows two thirds of the time in ticks and in the messages of elections. Heartbeats then come late, leases end, and the winners are orphaned again.

**What failed.** We tried giving no token back for a win, and also a quarter of [the pace](election-storms.md) with an eighth of the burst. Neither ended the storm in any of four runs, probably because peers that wait for a token
still tick whenever a neighbour comes or goes. A remedy would have to lengthen leases under such load, or make those ticks cheaper, and has not been built.

The warning about withdrawn writes blamed only the network, and now names the CPU first. `go test -v -tags clients -run TestKnownS19 ./e2e` is expected to fail.

With [heartbeats that do not wait for data](heartbeats-apart.md), the storm ended in time in one run, and not in the next, in which the two nodes that we looked at had 338 and 441 of their 455 leaderships after 20 s. So it stays open.

It was closed in 0.5.0: see [storms that end](storms-that-end.md).
