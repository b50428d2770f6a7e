# T10: the simulator's operator misjudged a disaster during a move

**How it showed.** Seed 2027032737, one of 50,000 fresh ones, ended with "ensemble 0 is not served".

**The cause.** The test was wrong. An ensemble of one peer began a move during the audit that precedes the simulator's disaster, because an earlier command was still on its way.
The disaster then destroyed the new peer just as the root was committing the end of the move. So the only copy was gone, and Tutti rightly refused service until somebody gave the data up.
But the simulator's operator judges by the old list, which still had its node, and never did.

**The fix.** If a view is changing, the simulator lets the cluster settle before the disaster. No check, limit or other seed has changed.

**The test.** The seed is in `sim.TestSeedsThatOnceFailed`, and fails without the fix.

**The cost.** None.
