# F241: a held claim reserved no room for its payment

**Who found it.** An independent test. Release 0.5.0 has it too.

**How it showed.** Fans held standing room until three nodes of 24 MiB were full, and then paid. Of 165,660 payments, 74,965 got `OOM`, and the nodes ended at 38 MiB.

**Cause.** A claim's timer reserved nothing, since no confirm makes its value longer. That was decided before [a hold's room also paid for its confirm's reply](l20-no-room-for-a-confirms-reply.md).

**Fix.** A claim's timer reserves what any other does. A smaller allowance for claims would have to be known to every node, and the usual reply needs more than the 128 bytes that are meant for it alone. As it is, nodes of 0.5.0 count such a claim in the same way. A claim that one of their leaders has made still reserves nothing.

**Test.** `sim.TestEveryClaimOfAFullClusterCanBePaidAndLeavesItNoFuller`, with the planted bug `claim-reserves-nothing`.

**Cost.** A held claim counts about 710 bytes, where it counted 133. An order of three seats and two claims counts about half as much again while it is held.
