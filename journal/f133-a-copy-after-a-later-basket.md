# F133: a basket's copy applied after a later basket of its pipeline

An independent test found it. One connection pipelined the payment of an absent seat, and then a hold of that seat, while a copy of the payment went to a second gateway. In that earlier measurement, 182 of 6,201 payments succeeded, which needs the hold.

## Cause

A basket that was about to save its refusal let later baskets use its keys. If its home turned that decision down, the copy could run after the hold, and save the reply that both then gave. [F24](f24-a-refusal-saw-a-later-basket.md) had the same cause, and we had compared the answers afterwards in place of removing it.

## Fix

No basket writes a key until the earlier ones that name it have ended, so their replies are saved by then. The short cut existed for a crowd on one seat, which is now [refused together](takes-are-concurrent.md#what-is-kept) in another way.

`gateway.TestAHoldWaitsUntilTheRefusalOfAnEarlierPaymentIsSaved` fails without the fix. The independent test's script now finds none in 67,804 pairs.

## Cost

A basket behind one loser waits for a commit, and not only for a check. Losers that share a counter with `INCRBY` take one commit each.

A copy on another connection can still run *before* an earlier command of the pipeline. Nothing can order those two.
