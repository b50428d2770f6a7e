# F29: replacement machines ousted nodes on an old view

**Who found it.** An independent test of 0.5.0.

**How it showed.** In the state of [F28](f28-recover-on-an-old-view.md), two empty machines started under the names of two dark ones. They took those names, the old view elected a leader, and a seat was sold twice with no command given.

**Cause.** That of F28. Besides, a node that was recorded as down could be ousted whatever depended on it.

**Fix.** A newcomer at another address takes a name only if `recover --lost` would pass without `--yes`. Otherwise it waits, and its log names that command.

**Tests.** `admin.TestDisksThatMayBeOldAreNoWitnesses` and `admin.TestANodeThatIsDownIsNotOustedWhileDataDependsOnIt`. `server.TestADeadNodeIsReplacedElsewhereWhileTheRootWaitsForIt` now requires that it waits for the operator.

**Cost.** A machine that is replaced while most of its fellow peers have rebooted needs one command. One that keeps its address, like a pod, does not.
