# S4: a read-only password could exhaust memory

## How it showed

Three ways were shown on real processes (earlier measurements). Going through every kind of request, and comparing the heap with the charges, found more.

| What held memory | Before | Cause | Now |
|---|---|---|---|
| Scripted requests whose replies were not read | 2.7 GiB from one connection | each kept its whole transaction and its compiled scripts alive, and was charged 1 KiB | a request lets go of its programs when it is submitted, is charged for its transaction, and lets go of that when it is answered |
| Snapshots that were not read, on a node | 3 MiB for each connection | three uncharged copies of the largest entry | one copy is gone, and the others are borrowed before they are made |
| `SUBSCRIBE` at a gateway | 4 GiB from 24 MiB of keys | each subscriber got its own copy of a snapshot, and a mirror was charged only after it had been built | subscribers share the mirror's bytes; a mirror pays before the Go client reads, decodes or encodes anything |
| Old keys that an unsent snapshot keeps alive | not measured | charged to nobody | each later write adds to the snapshot's charge, on nodes and gateways. A stream takes fewer snapshots at once if they are large |
| One write under many watched prefixes | not measured | the hub copied it for every prefix, and only then charged | it charges first, and copies only for subscribers that have room |
| A subscriber that was cut off while it was being written to | not measured | its loan ended, though it held its queue for another 15 s | its connection is closed at once |
| A large value that is read slowly, and replaced meanwhile | 1 MiB for each connection | the first value of a reply was free for good | it is free for a second |
| A gateway's replies of up to 4 KiB | 945 MB for 1,000 connections, even once they were charged on arrival | a request was charged 1 KiB | a deep pipeline sets aside room for each read: 416 MB |
| Lists of empty arguments | seven times the charge | a place in the list is four times the argument | charged |
| Thousands of connections that each take under 2 MiB | not measured | each could recall from the others, however much their client still owed | a client that owes half of the pool gets only 64 KiB for each connection that way |

## Tests

`resp.TestTheHeapStaysWithinWhatIsCharged` compares the live heap with the charges for 19 kinds of request, with the replies read and unread. Seven of its cases failed before the fix.
`gateway/heap_test.go` does that for subscribers, mirrors and replies. See also `watch.TestAWriteIsNotCopiedForSubscribersThatHaveNoRoomForIt` and `fair.TestThousandsOfSmallLoansCannotRecallWithoutEnd`.

For real processes, with 1,000 greedy connections of each of 27 kinds:

    go test ./e2e -run '^$' -bench Memory -benchtime 1x -timeout 30m

In one run on six busy cores, a node's resident memory peaked at 601 MB, and a gateway's at 661 MB apart from the row above. The three first cases now peak at 195 MiB, 437 MiB and 1,660 MiB.
In the last, 40 different mirrors compete for the gateway's 1 GiB.

## What went wrong on the way

An independent review crashed the gateway with the first version. A mirror that found no room dropped its copy on a stream's goroutine, while events were still on their way into it
(`gateway.TestAMirrorThatHasFailedTakesNoMoreEvents`).

It also found that `UNSUBSCRIBE` kept an uncharged copy of all its arguments while its replies were unread. It no longer makes one
(`resp.TestUnsubscribeKeepsNoUnchargedCopyOfItsArguments`).

## What it cost

A pipeline of reads through a gateway is about 800 deep instead of over 2,000. In a shortage, a subscriber can now be cut off for a snapshot that it is slow to take. A node's first round of snapshots for a stream is 8 instead of 64.

The cache of scripts was already bounded, at 32 MiB, and is still charged to nobody. Parsing and queueing take time and not memory, and belong with [S9](s09-busy-connections.md).

**Programs that share an address and a password** are one client, and nothing but the sizes of their requests tells them apart. So a hoard that is spread over hundreds of connections can make the large request of another such program pay (`fair.TestKnownS4GreedOverManyConnectionsMakesAnotherProgramPay`, which is expected to fail).

We tried sparing whoever asks for under a hundredth of the pool, and recalling its client's other loans instead. That passes the test, and we took it out again. The same 301 connections, byte for byte, may be
300 modest programs and the first connection of a greedy one, which could then end all their waits by asking for a little more each time. One of the two cases must lose under any rule, and the rule that stands never lets a larger
holding push out a smaller. A name that a connection gives itself would not help, since a hoarder can give each its own. The remedy is to give the programs different addresses or roles.

## A failure of the heap's test

`resp.TestTheHeapStaysWithinWhatIsCharged` once failed on a busy machine, and its output was not kept. We have since run it 108 times, 30 of them under the race detector and 48 with twelve copies on two cores, without a failure.
We also had it print its margins, and look only once each case had settled. The least margin was 2.3 MiB of the 4 that it allows.

The one failure that we could bring back is of its first version, at f4ecbd0, in 20 runs of 20. There the test's own stand-in for a node never called `Hub.Mark`, so the hub kept the last write under each prefix, which was 5 MB.
That was mended in f0a3439, and with that line alone it passes 20 of 20. It fits the time of the failure, but without the output we cannot be sure.

One thing does depend on chance. After the case of `CAS.WAIT`, about 5 MB of that case's server stay alive into the next cases, most likely through its stopped timers of 5 s. A case that is over its allowance looks again for 10 s, which covers that.
