# S41: one node's WRONGPASS ended a Go watch

**Who found it.** An independent test of the Go client.

**How it showed.** A node was cut off, and missed a rotation. Clients whose routes still named it failed their calls and watches with `WRONGPASS`, for the right password.

**Cause.** The client took any node's refusal for the cluster's.

**Fix.** A named user's refusal starts an appeal: the client logs in at up to eight other nodes, and the one with the newest users is right. Meanwhile, and if the refusal is overruled, the node counts as unreachable, so calls wait and look for their leader. Counting refusals was rejected, since the nodes that lag may be the more. Having nodes answer `TRYAGAIN` when they do not hear the root was rejected too, since a wrong password would then never be called wrong without a root.

**Test.** `client.TestTheNodeWithTheNewestUsersJudgesAPassword`.

**Cost.** A revoked user's calls fail one handshake later, or a second later beside a silent node. Its client makes up to eight more logins in 5 s.
