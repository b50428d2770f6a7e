# R70: commands refused their user's second trial cluster of 0.3.0

**Who found it.** An independent test of nodes. It was a regression from 0.3.0.

**How it showed.** A script founded two trial clusters in turn at one loopback port, with the binary of 0.3.0. New commands and Go clients refused the second.

**Cause.** [A caller follows a second cluster only if it is the user's own](l06-callers-on-loopback.md), and only the new release notes that. The lack of a note was taken for proof.

| Option | |
|---|---|
| An upgrade step: give the cluster's name | Scripts that followed the documents still break. |
| Ask the kernel who owns the listening socket | A forwarded port is the user's own too, and that is a case for which the guard exists. |
| Follow any cluster at cluster version 1 | It also drops the guard for new nodes that have yet to be finalized, which do leave a note. |
| **Follow a cluster whose node runs 0.3.0** | Chosen. |

**Fix.** Before it refuses, a caller asks the node for something that came with 0.4: a command asks for its clock, and a Go client sends `TUTTI.AGAIN` with no arguments.
Only the answer that there is no such call lets it go on. Silence or any other error leaves the refusal in place.

**Tests.** `allegiance.TestACallerFollowsAClusterThatCannotSayWhoseItIs` has the rule. `upgrade.TestCommandsAndGoClientsFollowTrialClustersOfTheLastRelease` runs the real 0.3.0.

**Cost.** One more round trip before a refusal. A nameless command or Go client follows another user's cluster of 0.3.0 too, as those of 0.3.0 do.
