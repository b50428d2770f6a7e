# Baskets that make pools starve subscribers

An independent test of baskets found that [placing](s55-baskets-starve-subscribers.md) had left a way to silence a subscriber. Each basket made a fan's limit with `TAKE … OF`, inside the watched prefix. In a sale of 8 s, plain writes came after a median of 3.2 s and at worst 8.4 s, in one message.

While it was undecided whether a pool existed, all writes were joined. The next fan's pool came within that span, and so on. A timer that ran out under a mark was treated in the same way. We had taken both for things that the ensemble cannot put in order, but it can, once it knows the request's fate.

| Option | Verdict |
|---|---|
| Send a pool at the place of its first take. | It leaves confirms, releases, refused takes and timers, each of which makes the same chain. |
| Cut a joined message after some time. | The copy might be a state that never held. |
| Work out a pool's history under the leader's lock. | A request's place differs between subscribers, by whether they watch its saved reply. |
| Tell each backlog what the marks have hidden. | Chosen. |

## The fix

Only parts have doubts now, and none lapses. When a part is settled, its doubt ends with the request's fate and the write at which each hidden timer ran out (`kv/doubt.go`). The settling has to announce that fate, since a key that was set and has ended leaves the same changes as one that was never set.

The backlog puts a key's end at that write. A request takes effect only before the timers of the keys that it found run out, so its place comes before their ends. A new key that has ended even before its place is never shown, and no longer keeps its request from being placed.

A pool with only marked claims exists just while one of those does. The backlog counts them from write to write (`watch/hanging.go`). A new pool comes with the version of the place. A request is also placed if only such a pool is watched.

So only requests that were not placed make writes join. Nothing new is stored or sent between nodes.

## Tests and cost

They are in `lab/sim/hindsight_test.go`. `TestNoChainOfNewPoolsOrEndingTimersHoldsAWatcherBack` has six kinds of chain. `TestAWatchedPoolComesAndGoesWithItsClaims` interleaves takes, confirms, releases and expiries at random, and checks every copy.

In the same sale, on three cores, plain writes came after a median of 0.07 s and at worst 0.85 s, in 10,199 messages. The leader copies the value of each placed key that has a timer. A subscriber of a pool that `OF` has made now waits for marks on its claims even if it has firm ones, and those requests take the commits of placing.

## What it broke

An independent test found that a subscriber kept 16 of 1,032 ended pools for good, when their releases were joined with a request that had not been placed. The correction of a pool took all the joined entries for those of the last write, and so removed a delete that it had put in earlier. Each write is now corrected before the earlier ones are put in front of it (`watch.TestAPoolThatEndsAmongJoinedWritesIsDeleted`).

The same test found that a second subscriber's snapshot could have a pool whose delete the first had been sent. An undecided take kept it in the table, and no later message spoke of it. A snapshot now starts from such pools as they have been sent (`sim.TestASecondWatchersSnapshotLacksAPoolThatTheFirstHasSeenEnd`).

The simulator later found the same for a pool that began to hang in a write which was still withheld when the snapshot was taken. It took 2,500 runs of the random script. Each withheld write now also tells waiting snapshots which pools subscribers lack (`sim.TestASecondWatchersSnapshotLacksAPoolThatTheFirstIsNeverSent`).
