# W93: a subscriber got a claim before its pool's new version

An independent test of subscribers found it. After a take across slots, one message had the claim, and a later one the pool's new version. No read could show the copy in between. The claim was sent at the write that [placed](s55-baskets-starve-subscribers.md) the request, but the pool got its version from the write that settled it.

| Option | Verdict |
|---|---|
| Join the two writes into one message. | Takes from a busy pool always overlap, so its subscribers would hear nothing. |
| Change the pool's version at the place. | A take that is then undone would have changed it too. |
| Send the pool with the place's version, and again with the settling's. | The first is a version that no read ever gives. |
| Give the pool the claim's version when any take is applied. | One that was not placed may take effect after a take with a higher version, and would then change nothing. |
| **Do that only for a take that was placed** | Chosen. It counts as having happened at its place, so any higher version has come after it. |

The leader remembers that the take was placed. [At first the mark said so](marks-that-did-not-wait.md). The backlog sends the pool with the claim, and leaves it out of later writes in which the table is only catching up (`watch/taken.go`). A new pool therefore no longer comes twice. Two rare cases make writes join: a take that was placed before a prefix's first snapshot, and a pool that would seem to end between a take's place and its saved reply.

The cost is that a subscriber of a pool now waits for placed takes, even if it does not watch their claims.

`sim.TestAWatcherGetsEachTakeWithThePoolsVersionThatReadsGive` shows it, and `TestAWatchedPoolComesAndGoesWithItsClaims` now checks every copy for it. One older test had expected the second message, and no longer does.
