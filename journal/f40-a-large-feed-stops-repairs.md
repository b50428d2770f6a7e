# F40: a repair counted a feed's entries twice

**Who found it.** An independent test.

**How it showed.** Five nodes had 128 MiB each, and a feed of 112 MB. Two were down while it filled. They never caught up, and one more failure stopped the ensemble.

**Cause.** A node counts a feed's whole size as needed, and so leaves its entries out. But a peer with a draft counted all that it held as needed, entries included. The node then looked too full to go on with the repair.

**Fix.** The entries of the keys or of the draft, whichever has more, are left out there too. What both hold at once still counts against the memory that repairs may take.

The same mistake was in the last resort. A follower that has no room for two copies gives its old one up, if the new one would fit. It judged that by the room that is left for keys. So a follower whose feed had been most of the way full, and had since been replaced, stayed stuck. It now counts the feed's unused room too.

**Test.** `sim.TestAFollowerCatchesUpWithAFeedThatTakesMostOfItsRoom`. The planted bugs are `feed-counts-twice-in-a-repair` and `feed-keeps-a-peer-from-hollowing`.

**Cost.** None.
