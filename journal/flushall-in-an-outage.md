# FLUSHALL said that it might have deleted keys, though it had not begun

**Found by** an independent test of gateways. In an outage, `FLUSHALL` replied "only some keys may have been deleted, so send it again", even on a cluster that never allows it.

**The cause.** Every passing error was given those words, including one from the gateway's first question, which only asks whether the cluster allows the command.

**The fix.** Only a step that deletes is reported in that way. An earlier failure is `NOTAPPLIED`. The test is `gateway.TestAFlushThatNeverBeganSaysThatNothingWasDeleted`.
