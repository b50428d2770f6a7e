# Seeing through marks

A mark takes the place of its key's entry, and has no timer. Expiry, pools, votes and the feed each had to look inside, and each missed something: [W45](w45-feed-passes-a-basket.md), [W46](w46-half-a-hold-ends.md), [W47](w47-shortened-claim.md), [W64](w64-take-from-an-ended-pool.md) and [L21](l21-date-jumps-under-a-mark.md).

A review proposed to leave the entry in place, and store the intent beside it. That was not built. It needs a new stored form, so it would protect no cluster at version 1. And it mends none of these by itself: an entry that kept its timer would have to be kept from ending, and the feed would still not know when a request took effect.

The stored form stays, and `kv/undecided.go` has the questions that the others ask:

- `mark.due` is the first time at which a key may end, whichever way it is decided.
- The table counts its parts, its marked durations and its marked dates as it counts everything else. So every peer knows them after any write, repair or start, without a search.

Two more mistakes of the kind came from reading the code. `HasDurations` ignored marked timers, so a peer whose only holds were marked did not save its elapsed clock, and they could end late after a restart. `Vote.Lasts` ignored the timers that a request sets, so it could commit a hold that was over already. `TestARequestDoesNotTakeEffectAfterATimerThatItSetsIsDue` shows both.

The first version held a request to its own timers however short they were. Then `PX 1` across slots could never commit, and marked its keys again and again until its timeout. So such a timer counts as at least 100 ms for this purpose. A shorter one may still be over when its request takes effect. Nobody ever sees that key, and its caller cannot tell this from a slow reply.

The budgets missed marked timers too: a hold lost the room for its confirm while it was marked (`TestAMarkedHoldKeepsTheRoomForItsConfirm`).
