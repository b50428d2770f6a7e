# Gossip: one number, and a push

**Problem.** The brief's design pushes all the metadata to 10 peers every 2 s. With 4,096 ensembles that is about 330 KB a message.

**Both were built.** The naive way is `gossip.Naive`, which only the fault hooks can select, and it stays so that the comparison
can be repeated. `tutti scenario gossip`, and with `--nodes 1000 --lease 5s`; conditions are in [runs/scale.md](runs/scale.md).

| | Nodes | Idle, B/s a node | Idle cores, all nodes | One change reaches all | False elections |
|---|---|---|---|---|---|
| everything, to 10 peers | 200 | 1,660,000 | 11.0 | 3,229 ms | 0 |
| | 1,000 | 1,620,000 | 25.8 | 4,608 ms | 2,856 |
| revisions only, 20% lost | 200 | | | 13,814 ms | |
| | 1,000 | | | 16,493 ms | |
| revisions and a push (chosen) | 200 | 5 | 7.6 | 36 ms | |
| | 1,000 | 5 | 6.6 | 137 ms | |

The idle cores of the chosen design are heartbeats. Exchanges alone converge, but slowly: a node that is behind needs two or three
messages in a row to get through, and tries once a second. So the push is not a luxury. The root's next step waits on leaders who
learn of the last one by gossip.

**Measuring it.** Polling a thousand nodes fast enough to time a 100 ms spread would be a heavier load than the thing measured. Each node
logs every revision that it learns, at the debug level, and the scenario reads the logs afterwards. That gives staleness exactly too.

**A miss on the way.** At da8a155 a node back from a partition took two messages to catch up. Most likely it accepted a push from beyond its gap, and
then asked for the rest. 9c366c1 drops such a push, for another reason, and since then it has taken one.

**What a decision costs** is a wake-up and a sync on every node, however small it is. See [rebalance.md](rebalance.md).
