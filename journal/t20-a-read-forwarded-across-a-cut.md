# T20: a test took a forwarded read for a false majority

**How it showed.** `fleet.TestForgetfulPeersMakeNoMajority` failed in `go test ./...`. A node that had just restarted on an old disk answered a read, where the test demands a refusal. But the answer was right: it showed the sale that this node and the rest of its side had never kept.

**The cause.** The test was wrong. Its cut drops messages between peers and spares the client port, over which nodes now [forward their stock clients' commands](steering.md). The node forwarded the read to the old leader, which may answer until its lease ends. So the test failed if the restart was quick enough.
`TestARuntimeDirectoryVouchesForNoOldDisk` has the same check.

We logged such reads in 24 cases with old disks. Eleven got an answer, each with the sale, and within 70 ms of the restart.

**The options.**

- Wait for a lease before asking. The test would miss a node that answers from its old disk just after its start.
- Cut the client port too. The lab's faults cannot tell a node's connection there from a client's.
- Ask over a connection that opens as the Go client's does, which is never forwarded. We chose this, since it puts the same question as before forwarding, from the first instant. Once a lease has passed, the test asks as a stock client too.

The new form passed 32 such cases of 32. The product is unchanged.
