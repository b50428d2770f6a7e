# W3: a client adopted another cluster

**How it showed.** A node was removed, and an unrelated cluster later started at its address. At the next failover a gateway asked that address for a map, and believed it.
In earlier measurements it then sold up to 18 of 40 sold seats again, in the other cluster.

**The cause.** The Go client never forgot an address, and never asked who answered there. Nodes check each other's cluster, but the client port had no way to say.

**The fix.** Every connection and stream now begins with `TUTTI.CLUSTER`, in the same packet as the login, and one that leads elsewhere is not used (`client/home.go`).
The hard part is that a restore also makes a new cluster at old addresses, and that one must be followed. [docs/clients.md](../docs/clients.md#which-cluster-a-client-uses) has the rule.

- The suggested remedy let any address that the user had given change the cluster. That is unsafe, since the removed node may well be in a gateway's `--addr`.
  So the old cluster must be silent, and the new one must either descend from it or have taken most of its addresses.
- A restored cluster keeps the first half of the id of the one that was backed up. That shows descent without a change to the metadata's format.
  Its generation, which is the time of the restore, keeps a client from going back if the old machines are switched on again.
- A client that starts with a stale list has the same problem, so `Dial` goes by most of its addresses, and refuses a tie.
- A gateway has one client for each password. They now share one decision, where each used to start from every address that the others had ever heard of.
- A refusal of the certificate or password at a stale route used to fail that route's calls for ever. It now renews the routes too.

**What failed.** `Dial` at first waited a fixed half second for the other addresses, which broke `TestDialNeedsOneNode`. It now waits for at most half of the time that it has left.

Three independent reviews then found five more routes, each of which now has a test:

- A rehearsal of a restore at a stale address took over during a pause of the real cluster, and the gateway never came back. Asking whether the address was still a member's was tried, and failed: a client fetches maps only
  when it is in trouble, so it rarely hears of a removal. Now most of the given addresses must lead to the newcomer.
- One login with a rehearsal's password moved a whole gateway there, because the real nodes' refusals counted as silence. A refusal now shows that something is running.
- A gateway that started before its cluster settled on a stranger at one address of four. A cluster must now answer at, or list, most of them. Half was tried first, and failed with two addresses.
- A stranger's `WRONGPASS` ended `Dial`, so a gateway refused a quarter of the right passwords. That now takes a member, or most of the addresses.
- A `WATCH` at a gateway outlived a new `init`, where its key could reach the same version again. Stamps now include the cluster's id.

That still let a client follow a rehearsal that had long been running at most of its addresses, if its own cluster was then silent for a second. The client had had no trouble, so it had never looked.
It now looks at the given addresses every 10 s (`Client.patrol`). A cluster that it finds there while its own still answers never takes that one's place. If an address does not lead to its own cluster, it also
fetches a map, and so learns whether that node was removed. `client.TestAnIdleClientNoticesWhatBecomesOfItsAddresses` fails in both ways without this.
An independent review found that an address then stayed removed after a new node had joined there, so that a real restore was refused (`client.TestARestoreIsFollowedAtAnAddressWhoseNodeWasReplaced`).

The same review pointed out that a rehearsal can simply say what it is. `tutti dev --restore`, and `restore --rehearsal`, now make a cluster of a new line (`operate.TestARehearsalIsNotInTheLineOfItsCluster`).

**What no client can know.** If its whole cluster is silent, and another has taken over most of the addresses that it knows, that is exactly what a new `tutti init` looks like, and it follows.
Likewise, if its cluster falls silent, and a restore of it that was not declared a rehearsal has begun to answer at most of the given addresses since the client last saw the cluster, that is what a real restore looks like. The same nodes are
silent, and the same ones answer, with the same words. A client that follows the real one, as is promised, follows this one too. Waiting for longer than a second only asks for a longer outage.
So rehearse restores at addresses that no client has. `client.TestKnownW3ARehearsalThatBeginsDuringAnOutageIsFollowed` shows it, and is expected to fail.

**Tests.** `e2e.TestAGatewayIgnoresAnotherClusterAtARemovedNodesAddress` fails without the fix. `client.TestAClientMovesOnlyToTheSuccessorOfItsCluster` and its neighbours in `client/home_test.go` cover the rule.

**The cost.** There is one new command, and a new client refuses the nodes of 47501fc and says why, so nodes are upgraded first. `Dial` opens up to eight more short connections, and takes up to
half a second longer if half of its addresses are silent. It refuses a list in which half of the addresses, or more, are no longer members. A wrong password takes up to three tries to be refused. Following a restore takes a second if some old machines are silent. A client does not follow a restore that began while the old cluster
still ran, nor one onto half of its addresses or fewer, until it is started again. A client, or a gateway as a whole, opens a short connection to each of up to nine given addresses every 10 s, and up to nine more if any of those does not answer as a member. Nothing is added to a request.
