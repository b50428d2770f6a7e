# The freeze

**Problem.** One of 40 nodes leads about 100 ensembles. When it freezes they all elect at once, and when it wakes it holds 100 dead
leaderships and sockets full of old requests. Earlier measurements: etcd took 1.7 s for one group, and Dragonboat 7.9 s for 819.

**What the design does about it** was decided before this measurement: one heartbeat for each pair of nodes, so all 100 leases end together
([leases.md](leases.md)); a fixed order of succession, so there is one candidate; one sync for all the promises on a node; and a client that
asks for two maps a tick however many calls wait ([client-deadlines.md](client-deadlines.md)).

**Where the time goes,** `tutti scenario freeze` at fa87d14, 20 trials at 27,664 writes/s. The median trial took 391 ms:
306 to 350 ms for the lease, by the heartbeat's phase; 18 ms until the last of the elections; and about 40 ms for the client to
find and use the last new leader. So the lease was the only thing worth shortening ([lease-length.md](lease-length.md)).

**Expected, and not seen.** We expected trouble at the wake-up. It shows as 80 waiting requests on one node, against 10 before,
and a short burst of redirections. The other ensembles' p99 does not move.

**Measuring it.** The sale alone cannot show that *all* the ensembles are back, since its traffic is skewed and a quiet row may not be asked
for. So a second client increments a counter in each of the victim's ensembles, starting at the freeze. Only the first trial lasts 8 s and is
watched for a minute. The others wake the victim once everything has been written, so 20 trials take two minutes and not twenty.
