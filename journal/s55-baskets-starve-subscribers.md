# Overlapping baskets starve subscribers

An independent test of the fix for [W45](w45-feed-passes-a-basket.md) found it. While 64 connections sent baskets of 16 slots, a subscriber of other keys got plain writes up to 7.7 s late, and 3,700 baskets went through instead of 8,800.

Any mark held back its ensemble's feed, and each leader drains by itself. A basket that one has admitted keeps its marks there while it waits at another that is draining. So drains wait for each other, and are given up with nothing sent.

A first fix counted only marks on watched keys. That left the bug wherever baskets write such keys, and a new watch still waited until no key at all was marked.

## Why the leader cannot solve it alone

Let A and B both have marks in an ensemble. A may have been answered before B had its last slot, or B before A had, and the ensemble sees the same writes either way. So it can show neither without the other. If requests always overlap, it can show nothing, unless it stops them or is told more.

| Option | Verdict |
|---|---|
| Send each request at its prepare, in the order of versions. | This was tempting again, since it is free and bounded. But A can be prepared first here, and follow B at a key elsewhere. |
| Ask the homes. | A home can say that a request has committed by now, but not whether it had by a given write of another ensemble. |
| Date the commit by the coordinator's clock. | That leaves a round trip of doubt, and those overlap too. |
| Tell the leader's memory when all slots have marks. | It is sound, and needs no disk. But keys would come with versions below those of earlier messages. |
| Tell it by a write, which gives the keys their version. | Chosen. The order of versions is then an order in which things really happened. |
| Do so only once requests overlap. | Not built. It would spare quiet ensembles the cost, but a write could wait for marks that came after it. |

## The fix

A prepare that marks a watched key says so in its vote. Once every slot has its marks, the coordinator sends `TUTTI.PLACE` to those ensembles, and only then decides (`basket/place.go`). Between those two instants nobody can read or write the request's keys, so any instant will do as the one at which it happened.
That was at first untrue of the request's own key, which could be found absent after a later write. So it is reserved first, as for a refusal. A placing whose fate is unknown ends the attempt, since it could arrive after the decision. Nothing new is stored or sent between nodes.

Each prefix has its own backlog (`watch/backlog.go`). It holds the writes that follow a mark on one of its keys, and puts a request's changes at its place once they are known. A snapshot is taken at once, and amended from the backlog. The drain is gone.

Writes are still joined into one message where the ensemble cannot tell the order. A write can then also wait for the marks that there are at the end of its message. That is so if a request was not placed, or was placed before this leader had a subscriber. At first it was also so for [new pools and for timers under marks](s55-new-pools-starve-subscribers.md).

A pool gets [the version of a take's place](w93-claim-before-its-pools-version.md). A subscriber who also watches the request's key, in the same ensemble, gets the request with the write that saves its reply.

A request whose home is down may have been answered, so subscribers of its keys cannot be shown anything later of that ensemble. Other prefixes go on. After two seconds such a watch is ended, and waits for a new snapshot, so that progress moves again for the node's other ensembles.

## Tests

They are in `lab/sim/placing_test.go`. `TestAWatchedWriteWaitsOnlyForTheMarksThatCameBeforeIt` interleaves the steps of requests at random. It holds each copy against real time and against the versions in the replies, and requires each write and snapshot to be sent once the requests that began before it are over. The planted bugs `watch-waits-for-later-marks` and `watch-starves-among-marks` break that bound. The checker in `lab/subscribers` again requires one write for each message.

## The cost

Five nodes, two gateways and the load shared three cores. For 10 s, 64 connections sent `CAS.DO` on keys that one subscriber watched. Lag is the longest time from sending a plain `SET` to its message. The three builds ran in turn.

| Load | Build | Baskets a second | Lag in ms | Errors |
|---|---|---|---|---|
| 4 slots, 16 ensembles | 0.3.0 | 1,858, 1,895, 2,325 | 54, 65, 62 | 0 |
| | drain | 1,051, 1,060, 1,436 | 609, 1,331, 859 | 0 |
| | placing | 1,083, 1,107, 1,294 | 101, 103, 96 | 0 |
| 32 slots, 64 ensembles | 0.3.0 | 701, 901, 542 | 224, 214, 217 | 0 |
| | drain | 145, 147, 129 | 10,017, 10,169, 10,340 | 80, 89, 79 |
| | placing | 481, 373, 352 | 215, 229, 244 | 0 |

So with the processors saturated, 31% to 59% fewer baskets on watched keys go through than in 0.3.0, which showed states that never held. A `CAS.DO` has four commits before its reply in place of two, and an `MSET` three. Requests on unwatched keys take no more steps.

## What is left

Coordinators of 0.3.0 place nothing, and a home of 0.3.0 takes no reservation. Their requests are joined, so subscribers hear nothing while those keep overlapping (`TestKnownS55OverlappingRequestsOfAnEarlierReleaseHoldASubscriberBack`). No write waits, and progress stands still as it should. The same goes for requests that [have no time to be placed](s69-placing-on-slow-disks.md).
