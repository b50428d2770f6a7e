# S42: stalled subscribers got a prompt one cut off

**Who found it.** An independent test of watches.

**How it showed.** At 70,000 changes a second, a hundred subscribers that never read got the one that did disconnected within a second.

**Cause.** Subscribers share the bytes of a message, but each was charged for all of them. So 101 that were 1.3 MiB behind used up the gateway's 128 MiB. That takes a tenth of a second, and until the sockets of the stalled ones are full, all wait alike for the gateway's processors. No rule for choosing whom to cut off can tell them apart by then.

**Fix.** A mirror puts its messages in sheaves of 128. A subscriber's backlog refers to stretches of those, and pays an equal part of each. The parts are worked out again at each progress event, so one that is left behind comes to pay for all that it keeps alive. A packet has at most 128 messages, and needs no loan.

**Test.** `gateway.TestSubscribersThatAreBehindTogetherPayForOneCopy`.

**What is left.** Subscribers of different prefixes or users share no messages, so very many busy mirrors can still use up the memory together.

**Cost.** A subscriber that is far behind gets more and smaller packets.
