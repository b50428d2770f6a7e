# Journal

One file for each key decision: the problem, the options with their numbers, the choice, and the wrong guesses. Entries say what was
true when they were written; [docs/](../docs) says what is true now. "The brief" is the statement of needs from which the project began.

| The protocol | |
|---|---|
| [approach](approach.md) | riak_ensemble, Vertical Paxos, why there is no log, what the root decides |
| [leases](leases.md), [lease-length](lease-length.md) | one heartbeat for each pair of nodes; why 350 ms |
| [failover](failover.md) | support for half a lease while heartbeats are punctual; needless elections; a promiser that exits |
| [few-rules](few-rules.md) | one rest, one verdict and one term in place of many; why lost packets are counted; what the calm costs |
| [large-repair](large-repair.md) | a repair that ends under load, in small steps; elections beside a peer that is far behind |
| [slow-nodes](slow-nodes.md) | a machine that limps: who judges it, and why overload is not sickness |
| [stuck-leader](stuck-leader.md) | a leader that heartbeats but cannot commit; slow heirs; progress under lasting faults |
| [root](root.md), [placement](placement.md), [gossip](gossip.md) | plans and their pace; copysets; one number and a push |
| [election-storms](election-storms.md) | why a node paces its campaigns, unless it wins them |
| [identity](identity.md) | what a node is; `init` and joining |
| [lost-by-mistake](lost-by-mistake.md) | nodes that start before their volumes are mounted; wiping a node that is leaving |
| [restarts](restarts.md) | showing that a disk is current; going on after a power cut with a machine missing |
| [learners](learners.md) | why an incoming peer is proven before the joint view; five smaller stalls |
| [old-views](old-views.md) | what a node may show while its disk could be an old one |

| A node | |
|---|---|
| [storage](storage.md), [key-table](key-table.md), [transport](transport.md) | the disk, the keys in memory, the sockets |
| [time-of-day](time-of-day.md) | why no node goes by its own clock, or by its neighbours' |
| [torn-writes](torn-writes.md), [full-disk](full-disk.md), [memory-limit](memory-limit.md) | a log that survives garbled blocks; going on with no room; what keys cost |
| [keyed-hashes](keyed-hashes.md) | why names and values are hashed with a secret, and what that costs |
| [baseline](baseline.md), [hot-path](hot-path.md) | the first working commit, and what made it faster |
| [whole-holds](whole-holds.md) | why the seats of a hold end at one instant, and why one shared time is not enough |
| [node-lock](node-lock.md), [expiry](expiry.md) | twice the writes through the same lock; when to sweep |

| Clients and operators | |
|---|---|
| [client-protocol](client-protocol.md), [client-deadlines](client-deadlines.md) | why Redis's protocol; timeouts that are final |
| [hang-ups](hang-ups.md), [client-limits](client-limits.md) | writes whose senders have gone, and whose clock a deadline is on; what one client can take |
| [gateway](gateway.md), [gateway-speed](gateway-speed.md) | order, watches and large replies through a proxy; what it costs, and packets that grow with the load |
| [client-paths](client-paths.md) | tunnels round a cut; finding new leaders; the backlog of an outage |
| [the-wait](the-wait.md) | checkpoints that were not paced, a heap collected too often, and a gap between frames that follows the queues |
| [write-cost](write-cost.md) | where a tenth of the peak of writes went; handovers in a new cluster |
| [box-office](box-office.md) | orders across ensembles without a transaction; recovery that needs no lock |
| [scripts](scripts.md) | Lua outside the locks; a sandbox round an interpreter that has no limits |
| [lua](lua.md) | an interpreter of our own in its place, compared with Redis on a million programs |
| [string-commands](string-commands.md), [best-available](best-available.md) | short requests that are much work, and locks beside Redis Cluster; why "sold out" must be cheap, and cannot be cached |
| [one-budget](one-budget.md) | one rule for sharing memory and time among clients; one kind of script; a `WATCH` that failed |
| [watches](watches.md) | a live seat map without a log; expiries that name no keys; reconnecting to another gateway |
| [tls](tls.md), [backup](backup.md), [console](console.md) | security; versions across a restore; what operators see |
| [peer-and-http-ports](peer-and-http-ports.md) | floods of connections; descriptors; why passwords need TLS |

| At scale | |
|---|---|
| [freeze](freeze.md), [rebalance](rebalance.md), [rehearsal](rehearsal.md) | a hundred elections; 2,600 moves; 200 machines |

| Testing | |
|---|---|
| [bugs](bugs.md) | every bug that a fault test found |
| [simulator](simulator.md), [chaos](chaos.md), [fleet-tests](fleet-tests.md), [onsale-checker](onsale-checker.md) | how each looks for them, and what it cannot see |
| [invariants](invariants.md) | checking what each peer owes, so that a planted bug needs no script |
| [audit](audit.md), [review](review.md) | independent audits of the promises, and a review of the code |
| [scripts and gateways reviewed](second-review-of-scripts-and-gateways.md) | what an independent review found in the sandbox, the gateway and the bounds on strangers |
