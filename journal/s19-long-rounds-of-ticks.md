# S19: 16,384 ensembles on two cores never elected leaders

**How it showed.** Five idle nodes shared two cores, and `init` had not ended after 90 s.

**Cause.** A node ticked all its waiting peers in one hold of its lock. Its heartbeats came late, its neighbours changed their minds about it, and that woke every peer again.

**Fix.** A round of ticks is broken off after 5 ms. The rest go first 1 ms later. The same cluster now starts in about 10 s.

**Test.** `sim.TestANodeThatIsShortOfCPUTicksItsPeersInShortRounds`, in which sending takes time, with the planted bug `endless-round-of-ticks`.

**What it broke.** An independent review found that this could end a hold early. A leader learned that the time of day was being corrected only by ticking in the 5 ms for which none is told, and a round that was
broken off could outlast those. The node now tells every leader itself, as it withdraws the time: `sim.TestACorrectionDuringALongRoundOfTicksShortensNoHold`, with the planted bug `lost-time-left-to-ticks`.
No seed could have found it, since their events take no time. Nothing else that bears on safety waits for a peer's tick.

**Cost.** A very long round takes a fifth longer, and the clock is read once in 16 ticks.
