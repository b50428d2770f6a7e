# A subscriber saw half of a hold end

An independent test of watches found it. One of a hold's two seats was guarded by a request whose gateway died. The subscriber saw the other seat end on time, and this one 0.35 s later.

A marked key does not end until it is settled. Reads of it wait meanwhile, but the feed sent the advance that ended its sibling. [The fix for W45](w45-feed-passes-a-basket.md) covers it, at the same cost: both ends come in the message that follows the settling. `TestAWatcherSeesAHoldEndWholeAlthoughOneOfItsKeysIsMarked` shows it.
