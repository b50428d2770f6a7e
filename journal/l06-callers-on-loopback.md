# L6: commands and Go clients on loopback followed any cluster

**Who found it.** A review of the history.

**How it showed.** An address on loopback needs no name. A Go program sold a seat, another cluster came to answer at its port, and the restarted program sold the seat again.
`tutti backup` likewise said "Saved" of the other cluster's keys. A forwarded port is loopback too.

**Cause.** Both took the name of whichever cluster answered first, and kept it only in memory. [Gateways already kept it on disk](remembering-the-cluster.md).

| Option | |
|---|---|
| Require the name on loopback too | It closes every case. But `tutti status` and the Go example fail beside `tutti dev`, as does every local script. |
| Remember the first cluster for good, as a gateway does | A script that founds a trial cluster and runs `tutti status` works once for each home. |
| Have nodes refuse nameless callers at an address where another cluster has served | The same scripts fail, and a forwarded port is not covered. |
| Have `init` erase the records of its hosts | A refused `init` must not, an interrupted one cannot, and neither knows the hosts of nodes that join later. |
| **Remember the cluster at each host, and also follow any that this user has started** | Chosen. |

**Fix.** A command, and a Go client with no `AcceptName` or `Dial` of its own, record the cluster for each of their hosts in the user's state directory (`allegiance.OfCaller`). They refuse another there, and say how to choose it.
The exception is a cluster of the user's own: one that this user's `init` or `restore` has founded, or of which this user runs a node. `tutti dev` erases the records of the ports that it takes.
So an application that runs as a user of its own does not follow an operator's second `init`, and nobody follows a port that is forwarded to somewhere else.

Ports from 32768 up are not remembered. Kernels hand those to containers and tests at random, so a refusal there would come by chance.

**Tests.** `server.TestCommandsAndGoClientsOnLoopbackFollowNoClusterOfAnotherUsers` fails without the fix. `allegiance.TestACallerKeepsToTheClusterThatItsUserHasUsed` has the rule.

**Cost.** A nameless command makes one more call. The first use of a cluster at a host syncs a small file. Whoever points one local port at several clusters in turn must give their names.
A node of 0.3.0 cannot note whose it is, so [its cluster is always followed](r70-trial-clusters-of-the-last-release.md).

## What remains, and why no fix exists

**A second cluster of the same user's.** In one run, a person founds a cluster, sells a seat, stops the nodes, starts others at the same ports in new directories, runs `init`, and starts the program again. That was a mistake, and the program should refuse.
In another, a test script that 0.3.0's documents allow does the same in its second trial, and the program must work. Every file, argument and message is the same in both runs, so the program does the same in both.
Only a word from the user can separate them, and the script has none. `allegiance.TestKnownL6ACallerFollowsASecondClusterOfItsOwnUsers` shows it. At the same data paths, the nodes refuse that `init`.

**A process with no lasting home.** A gateway or a client in a new container has exactly what it had at its first start, when it had to accept whatever answered.
