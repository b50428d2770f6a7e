# F24: a refused basket saw a later one of its own pipeline

An independent test found it. One connection pipelined an extension of an absent seat, and then a hold of it. The first must get `[0, 1]`. In that earlier measurement, 472 of 6,447 got `GUARDED`, which only the hold can have caused.

## Cause

Once a basket may save its refusal, later baskets of its connection may use its keys. If the home turns that decision down, after an election or for a subscriber's sake, the basket checks again and sees their writes.
`Place.Ask` let the new refusal through if it named the same clause. But `PEXPIRE`, `PERSIST`, `RESIZE` and `TAKE` can both fail and give an error, and can give several errors.

## Fix

`basket.Outlook` carries the error too, and only the very same refusal may follow. Any other gets `NOTAPPLIED`, as a different clause did already. A saved refusal is a clause and an error, so nothing else is left to compare.

`sim.TestARefusalThatIsCheckedAgainShowsNoLaterBasket` fails without the fix. The cost is that those few requests must be sent again.

## What is left

The test once saw a copy of the first basket, sent through another gateway at the same time, save a refusal that the later basket had caused. All copies share one reply, and that copy is in no order with this connection.
Making every later basket wait until the refusal is saved would not close that either, since baskets that share a pool or a check overlap from their start.
