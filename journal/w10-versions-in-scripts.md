# W10: scripts rounded the versions of a restored cluster

**How it showed.** A script used `tostring(version)` as a hold's ticket. That worked on a new cluster. After a restore, an expired holder bought 9 or 10 of another fan's 10 seats (an earlier measurement).

**The cause.** A restored cluster's versions start from the time of day, and have 16 digits. Lua shows 14, so about a hundred versions in a row became the same text.

**The fix.** Wherever Lua turns a number into text of its own accord, a whole number up to 2^53 now keeps all its digits (`lua.AppendNumber`). Every version is one.
Shorter versions would not have helped a cluster that has been restored already. Marking the numbers that are versions would have missed one that comes back through `tonumber(ARGV[1])`.
A script can still ask for rounding, with `%g`, or cut a number to 32 bits with `bit`, as it can anywhere.

**The test.** `script.TestAVersionPassesThroughAScriptExactly` sends six versions by sixteen routes, and fails without the fix.

**The cost.** Tutti now differs from Redis for whole numbers from 10^14 to 2^53, and [says so](../docs/scripts.md#how-it-differs-from-redis). The comparison with Redis keeps all its programs. One that differs is run
again with only this rule switched off, and must then agree exactly. Three numbers in `testdata/replies.txt` were moved out of that range, and the new test has the range's ends instead.
