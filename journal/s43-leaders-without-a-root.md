# S43: without a root, nodes sent clients to dead leaders for good

**Who found it.** An independent test that checked clients' records.

**How it showed.** Six of 15 nodes died, three of them in the root. Every ensemble elected a leader, yet every node answered `MOVED` to a dead one for about a quarter of the keys.

**Cause.** A node outside an ensemble goes by the metadata, which only the root changes. It has no neighbour in another cell, so it does not even see the old leader die.

**Fix.** A leader that the root has not recorded within two leases tells four random nodes, four times over, and each that finds this new does the same. The highest epoch wins, and it is forgotten once the metadata has caught up. The message is the relayed report, which 0.3.0 reads and ignores, so this needs no new cluster version.

| Option | Why not |
|---|---|
| Ask each other cell when the root is silent | A node in a healthy cell has nothing to report, and never notices. |
| Have each leader tell every node | After a large failure, a thousand nodes would all connect to each other. |

**Test.** `sim.TestEveryNodeHearsOfANewLeaderWithoutARoot`.

**Cost.** Nothing while the root works. Otherwise each node sends one message a second, of about 22 bytes for each unrecorded leader, and 16 after each piece of news.
