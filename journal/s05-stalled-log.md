# S5: the reader of the log could stop a node

**How it showed.** When whatever read the nodes' logs stalled, the death of one node stopped the whole cluster, and SIGTERM hung. When the reader exited, the nodes died of SIGPIPE. SIGHUP killed them too,
and systemd counts both of those as a clean exit, so it would not have started them again.

**The cause.** Lines were written straight to standard error, some of them under the node's lock. A node that had an election to report waited there for the pipe.

**The fix.** Nodes and gateways write to a queue of 1 MiB, which one goroutine empties (`server.LogQueue`). When it is full, lines are dropped, and the log says how many once the reader has caught up.
At exit the queue gets one second. The last error and the gateway's `ready` line do not wait for the reader either. Both signals are ignored, since there is nothing to reload.

**Tests.** `e2e.TestNeitherTheReaderOfTheLogNorAHangUpStopsAProcess` runs a cluster and a gateway on a full pipe and on a broken one, and fails without the fix.
`server.TestALogThatNobodyReadsIsBoundedAndSaysWhatItDropped` checks the bound and the count.

**The cost.** Lines are lost when the reader is 1 MiB behind, and a process that is killed can lose its last few. Go's own report of a panic still goes straight to standard error.
