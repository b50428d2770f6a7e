# A feed's numbers leap where earlier ones were forgotten

**The problem.** [F37](f37-numbers-used-again.md): after a restore, a loss or the removal of a feed, new entries got numbers that readers had seen already. Pages, trimming, lags and groups all relied on numbers without gaps. So do the gateways and Go clients of 0.5.0, which must go on reading: they take an entry's number out of its id, and ask for it by that.

| Option | Why not |
|---|---|
| Advise comparing whole ids | It mends the advice, and leaves the programs that have followed it. |
| Give the backup's entries higher numbers too | Their ids would change, so a consumer would apply them twice. |
| Put a count of restores into the id's high bits | Two restores of one backup would have the same count. |
| Put the generation there | It takes 32 of the 50 bits, which leaves 262,144 entries. |
| Start every feed's numbers at the time | It needs no mark on a reused name. But a waiting reader sends two numbers for each ensemble 40 times a second, and each would take 7 bytes in every cluster. |
| A page that stands for the hole | Trimming, restoring and the search for the last committed page would each need a case for it. |
| **Store by index, and translate at the edge** | Chosen. |

A shelf keeps a short list of leaps, each with an index and what is added from there on. Only reading and the lag translate. The home accepts an offered entry if its number is not below the cursor, where it used to demand the very next. That is safe because an offer starts from a position that the cursor has had.

A leap goes to 128 numbers for each millisecond since 1970. That keeps ids below 2^63 until 2109. It assumes that an ensemble records under 128,000 entries a second on average, from one leap to the next.

**A wrong guess.** We first meant to leap at the restore itself. A reader would then see a backlog in every idle ensemble, fetch nothing, and try again for ever. So a leap belongs to the entry after it, and moves no position until that is written.

**What it costs a reader.** Across a leap, a backlog looks endless, and one such ensemble would take a whole reply's count for a single entry. Those ensembles now share the count. Our first version still chose only 64 of them at a time, and moved on by one.

These are single runs on four shared cores, with 4,096 ensembles and `COUNT 500`. A restored group read the backup's 10,000 entries, behind 10,000 new sales in all ensembles.

| The backup's entries | 0.5.0, without leaps | First version | Now |
|---|--:|--:|--:|
| In all ensembles | 53 replies, 0.5 s | 3,645 replies, 15.6 s | 46 replies, 0.5 s |
| In one | 34 replies, 0.7 s | not run | 369 replies, 2.3 s |

By the code, a reader of 0.5.0 crosses about one leap in each reply.

**What remains.** The leap goes by the generation or, for a reused name, by the time of day. With wrong clocks, numbers can still fall.
