# R46: `TUTTI_USER` broke `tutti dev`

An independent test found that `tutti dev` failed in a shell that was set up for another cluster. It kept that cluster's password from its child processes, but passed the user on, and a user without a password is refused.

It now keeps both back, at no cost. The test is `devcluster.TestChildrenGetNoUserOfAnotherCluster`.
