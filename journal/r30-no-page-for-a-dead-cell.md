# R30: nothing paged when a whole cell was dead

**Found by** an independent test of the alerts, with a real Prometheus. Five nodes of ten were killed, 46% of the writes failed, and only a warning was pending.

**Cause.** Only an ensemble's own peers report that it has no leader. Here none was left.

**Fix.** `TuttiSeveralNodesDown` pages when three nodes cannot be scraped, or are outside their cluster, for 30 s. With fewer down, an ensemble of three or more still has a peer to report it.
A count from the root's leader would be exact, but the root does not notice a dead cell either (A18).

**Test.** A case of `clients.TestAlertsFireWhenTheyShould`.

**Cost.** Three dead nodes in different cells page although every ensemble serves, and so does stopping a zone. A cluster with `--peers` below three must lower the number.
