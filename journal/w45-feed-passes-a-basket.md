# A subscriber got a later write before a basket

An independent test of watches found it. A request across slots freed seat a and was answered. Only then was seat b set, and a subscriber's copy had both.

The fix below starved subscribers, and [has been replaced](s55-baskets-starve-subscribers.md) by the third option.

The request takes effect at its home. Its ensemble learns only that this was somewhere between the write that marked the keys and the one that settled them, and the feed placed it at the second.

| Option | Verdict |
|---|---|
| Place the request at its prepare. | Wrong the other way. A write after the prepare can be acknowledged, and another slot then be read as it was before the request. |
| Answer only after the applies. | A reader of the slot that is applied first can still write to the other. |
| Tell watched ensembles when all slots are prepared. | One more round for the request, and coordinators of 0.3.0 would not send it. |
| Send only states in which no key is marked. | Chosen. It needs nothing but the leader. |

The hub joins all writes from one such state to the next into one message (`watch/withhold.go`), and a snapshot waits for such a state. Progress names no time after the first withheld write. Waits are woken at once, as before.

Where requests always overlap there is no such state. So once subscribers have waited 100 ms, the leader lets no new attempt mark keys until the others are gone (`ensemble/drain.go`). It does so only if all the parts of that time have been settled, so a stuck part stops no other request. An attempt that has a part in the ensemble is let through, or it would wait for itself. Ensembles are ranges of slots, so drains keep the order in which slots are taken.

The tests are `TestAWatcherGetsNoWriteWithoutTheRequestThatWasAnsweredBeforeIt` and `TestAWatcherKeepsUpWithRequestsThatAlwaysOverlap`. The simulator used to hold every progress message to the present, whatever time it named. It still does, except while writes are withheld, when it goes by the named time.

## The cost

Subscribers hear nothing of an ensemble while a key of it is marked. That is milliseconds as a rule, about 0.4 s after a coordinator's death, and as long as a home is down or a lost request has no verdict. Progress stood still for that time before, too. In a watched ensemble that is never free of marks, new requests across slots wait for about one request's time in each 100 ms. A message may name a key more than once.

## What the fix broke

A delete has no version in a frame, so readers give it that of its message. Once several writes shared a message, a key could be deleted at 304 and then set at 302. An independent test of watches saw that in 396 of 1,296 items, and so did `lab/chaos`.
A delete is now left out if its key is written again in the same message (`watch.TestNoKeyIsSetAfterItsDeleteInOneMessage`). Keeping only each key's last entry would have told subscribers of the end of keys that they never had.

The checker in `lab/subscribers` required one write for each message. It now requires a message's versions to rise, and to lie between the last message's and its own. It still checks the whole copy after every message.
