# Leases: one heartbeat for each pair of nodes

## The problem

Reads must come from a leader's memory, so the leader needs a lease. With five nodes, each leads 819 ensembles. Renewing each
lease eight times in 500 ms would be 52,000 messages a second from every idle node (819 x 4 x 16).

## Options

1. **A round for each ensemble** (riak_ensemble). Ruled out by the sum above.
2. **Let idle ensembles sleep** (TiKV). Sleeping groups miss failures, and wake all at once.
3. **Leases held by nodes, in a central table** (older CockroachDB). Every failover then depends on the root.
4. **Support between pairs of nodes, tied to ensembles by acknowledgements** (CockroachDB's leader leases). Chosen.

Earlier measurements of 1,000 processes with 16 neighbours each gave 2.4 cores for an echo every second and 13 more than idle
for one every 100 ms. So messages matter, and two things follow.

- **A heartbeat is also the answer to the last one.** That halves the messages. An echo can then be two intervals old when it is
  relied on, so with eight intervals in a period and a tenth kept for drift, a node can stall for 0.65 of a period before its
  leases lapse. An answer for each heartbeat at half the rate would give the same slack for the same traffic, but followers would
  notice a death less sharply.
- **A heartbeat touches no ensemble.** An acknowledgement gives the leader a pointer to a `Grant`, one for each generation of a
  neighbour's support. The heartbeat stores a time in it, and a read loads four such times. Our first plan was to copy the new
  deadline into each ensemble, which is work for every idle ensemble by another name.

## Wrong guesses

- *A new boot in a heartbeat frees the followers of the old one.* It looks safe, since the old boot is dead. But boots are random and
  cannot be ordered, so a delayed heartbeat of the old boot would free the followers of the new one. A changed boot only makes a
  follower ask; the answer frees it.
- *A peer that promises a higher epoch is no longer bound to the last one.* A delayed prepare from the leader's own earlier boot
  would then unbind it. Only a release, or the end of support, unbinds.
- *Comparing clocks needs round trips.* Delay can only make a sender seem behind. So each side reports only "you are ahead of
  me", which is never a false accusation, and the two reports together cover both directions.

## The clock

Go's monotonic clock stops during a suspend, and `CLOCK_BOOTTIME` costs a system call on every read. A suspend also moves the wall
clock against the monotonic one, and Go reads both together. So the node asks the costly clock only when those two part.
