# S19: 16,384 ensembles on two cores never elected leaders

**How it showed.** Five idle nodes shared two cores, and `init` had not ended after 90 s.

**Cause.** A node ticked all its waiting peers in one hold of its lock. Its heartbeats came late, its neighbours changed their minds about it, and that woke every peer again.

**Fix.** A round of ticks is broken off after 5 ms. The rest go first 1 ms later. The same cluster now starts in about 10 s.

**Test.** `sim.TestANodeThatIsShortOfCPUTicksItsPeersInShortRounds`, in which sending takes time, with the planted bug `endless-round-of-ticks`.

**Cost.** A very long round takes a fifth longer, and the clock is read once in 16 ticks.
