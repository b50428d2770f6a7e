# Overlapping baskets starve subscribers

An independent test of the fix for [W45](w45-feed-passes-a-basket.md) found it. While 64 connections sent baskets of 16 slots, a subscriber of other keys got plain writes up to 7.7 s late, and 3,700 baskets went through instead of 8,800.

Any mark held back its ensemble's feed, and each leader drains by itself. A basket that one has admitted keeps its marks there while it waits at another that is draining. So drains wait for each other, and are given up with nothing sent.

Now only a mark on a watched key holds the feed back, or one on a claim of a watched pool. Other requests change nothing that a subscriber sees, so it does not matter where they are placed. `TestMarksOnKeysThatNobodyWatchesHoldUpNeitherWatchersNorRequests` shows it. The cost is a lookup for each change in a watched ensemble that has marks.

The bug is still open where the baskets write watched keys (`TestKnownS55RequestsAcrossSlotsWaitForASubscriberOfTheirKeys`). A new watch also still waits until no key at all is marked. That is how the hub knows, without a search, that it has missed no mark.
