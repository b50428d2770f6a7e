# R7: a leader that cannot commit gives way late (open)

**How it shows.** It is promised to give way within 2 s. In an earlier measurement on overloaded real processes it took up to 3.4 s.

**The cause** of that is not known, and no fix has been tried yet. The simulator shows one route: beside followers with slow disks it takes 2.2 s.

**The test.** `sim.TestKnownR7AStuckLeaderAmongSlowFollowersStaysForOver2s` is expected to fail. No test of real processes guards the 2 s.
