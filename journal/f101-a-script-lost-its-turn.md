# F101: a script lost its turn at a busy key

An independent test found it. Zones were 40 ms apart, and eight fans took turns at one counter with baskets across slots. A script that added to the counter was passed by up to 9 later baskets, and 3 to 6 of 20 got `NOTAPPLIED`.

## Cause

A write that meets a mark changes nothing in its draft, so the script passed for one that only reads. When its turn came and its draft no longer held, it was run on a frozen copy. The freeze ended its place in the leader's queue, and by the time that its write was submitted, the next basket had marked the key.

## Fix

A script that may write, and whose draft was blocked by more than a plain read would be, now counts as one that writes. It runs again behind the gate, and keeps its place.
Keeping the place across a freeze was not chosen, since a frozen run that only reads is answered without its leader, and its keys would be kept for it.

`resp.TestAScriptThatHasWaitedToWriteIsNotTakenForARead` fails without the fix. In the test that found it, no basket passed any of 60 scripts afterwards, and none of those failed.

The cost is that the baskets behind such a script wait for its second run.
