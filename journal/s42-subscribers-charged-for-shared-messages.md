# S42: stalled subscribers got a prompt one cut off

**Who found it.** An independent test of watches.

**How it showed.** At 70,000 changes a second, a hundred subscribers that never read got the one that did disconnected within a second.

**Cause.** Subscribers share the bytes of a message, but each was charged for all of them. So 101 that were 1.3 MiB behind used up the gateway's 128 MiB. That takes a tenth of a second, and until the sockets of the stalled ones are full, all wait alike for the gateway's processors. No rule for choosing whom to cut off can tell them apart by then.

**Fix.** A mirror puts its messages in sheaves of 128. A subscriber's backlog refers to stretches of those, and pays an equal part of each. The parts are worked out again at each progress event, so one that is left behind comes to pay for all that it keeps alive. A packet has at most 128 messages, and needs no loan.

**Test.** `gateway.TestSubscribersThatAreBehindTogetherPayForOneCopy`.

**Cost.** A subscriber that is far behind gets more and smaller packets.

## Subscribers of different prefixes

These share no messages. We had 300 stalled subscribers each watch another prefix of the same keys. With values of up to 20 kB the prompt one stayed, in eight runs with 100 to 300 of them. With 100 and 400 kB it was disconnected, in one run each.

**Cause.** One pipeline of ten such writes became 300 MB of backlogs, before any subscriber could show whether it read.

**Fix.** Once all backlogs take 40 MiB, a mirror takes no further event while even its quickest subscriber is behind by more than the mirror's equal part of that. The changes wait on the nodes. A mirror whose subscriber reads goes on at once. The prompt one stayed in four runs of four. Choosing better whom to cut off was not tried, since at that moment they all look alike.

**Test.** `gateway.TestABurstInManyMirrorsCutsOffNoSubscriberThatReads`.

**Cost.** A node may give up on a mirror that waits for long, and its subscribers then get new snapshots. Each mirror can still take one change beyond its part, so a very large value under very many prefixes remains a known issue, which `TestKnownS42…` shows.
