# Reads had no turn among baskets, or held them up for long

A review of the journal found both. A plain read had to find a gap between marks, and one of 30 busy keys in a slot never did. A read across slots held writers up for 0.2 s, since its guards were writes.

Both now wait in [the queue](one-order-of-waiting.md). `TestAPlainReadOfKeysThatAreNeverFreeTogetherDoesNotStarve` shows the first. A read across slots holds later writers up until the earlier ones are done, and for about three round trips more. In the simulator their longest request fell from 46 ms to 19, with syncs of 1 ms. Only old versions of keys would let a read hold nobody up.
