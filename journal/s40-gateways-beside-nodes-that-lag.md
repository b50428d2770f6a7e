# S40: a gateway refused good passwords beside nodes that lagged

**Who found it.** An independent test of logins.

**How it showed.** Three nodes of six missed a new user, and the other three died. The gateway then refused the first login of every named user.

**Cause.** It believed no node whose users were older than the newest that it had seen, unless all nodes answered. Yet it forgot which passwords it had seen revoked.

**Fix.** Once every node has had 0.7 s, the best answer counts. The gateway remembers each password that it has seen revoked, with the revision, so no older list brings that back. Only passwords that some node has accepted get there, so strangers cannot fill it.

**Test.** `gateway.TestNodesThatLagLetInAllButThoseKnownToBeRevoked`.

**Cost.** A gateway that reaches only nodes which lag accepts what they accept, unless it has seen that very password revoked.
