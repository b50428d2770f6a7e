# R72: a gateway's watch of an absent key ended with its leader

**Found by** a review of the promises. Release 0.3.0 said that a gateway's `WATCH` outlives a change of leader, and we had narrowed that to keys that exist. But a free seat is an absent key.

**The cause.** A deleted key leaves nothing behind. A leader remembers the last delete in each of 64 classes of keys, and that was an absent key's stamp. A new leader took every earlier write for a delete in every class.

## The options

| Option | Verdict |
|---|---|
| Compare only presence | Not built. It misses a key that is made and deleted in between. |
| Store the dates of deletes as a hidden entry | Not built. It would be complete, but every delete would write a second entry, in a new format. |
| Send the dates with each seal and fetched state | Not built, for lack of time. It needs new messages, and would close most of what is left. |
| **Followers date the deletes that they apply** | Chosen. No format changes. |

A follower's record names the mark up to which it is whole, and counts only if the next write, or the state that an election chooses, follows that very mark. So no repair or restart needs to tell it anything. Equal digests or seqs would not do, since a key that came and went changes no digest.

Peers' records begin at different writes, so stamps can no longer be compared for equality. An absent key's stamp is now a committed write as of which it was absent. Any leader that knows of no later delete in its class accepts it. A leader of 0.3.0 still asks for equality, which is stricter, and its own stamps are such writes too.

## The result

Five real nodes took other writes all the time, and each of four leaders was stopped or killed under 60 watches of absent keys. Three of each 60 keys were made and deleted, before or after the change.

| Transactions that applied | Before | After |
|---|--:|--:|
| On untouched keys | 0 of 228 | 226 of 228 |
| On the others | 0 of 12 | 0 of 12 |

We did not examine the two. About that many should share a class with a deleted key, which ends a watch under one leader too.

**The cost.** A follower that has seen a delete keeps 512 bytes more, and it passes over each write's records once more. We did not measure that pass.

**Tests.** `sim.TestAWatchOfAnAbsentKeyOutlivesItsLeader` and `sim.TestNoWatchMissesAKeyThatCameAndWent`, with five planted bugs.

## What is left

The watch still ends if there have been writes since it began, and the new leader has not applied them all without a break. A restart, a repair, or another leader's seal is such a break. `EXEC` then replies null, and applies nothing. `sim.TestKnownR72AWatchOfAnAbsentKeyEndsIfTheNextLeaderHasMissedAWrite` shows it.
