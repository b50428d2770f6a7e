# W1: following `status` in a partition split the cluster

**How it showed.** One node of five was cut off. `tutti status` asked only that node, said that nothing served, and suggested `recover --lost` for
the other four, and then `--accept-data-loss`. Both commands went through, although the four were answering the operator. Ten seats were sold twice,
and 20 of 20 sales vanished when the cut healed (earlier measurements).

**Cause.** One node's silence was taken for another's death, by the advice and by both commands.

**Fix.** There are three kinds of evidence, and they are now kept apart.

- **Running.** Reports list the neighbours that a node hears. When anything is unavailable, the command line also calls the silent nodes itself, checks
  their identity, and shows the status of the side that serves most. A node that anybody hears is *cut off*: the advice is to mend the network, `--lost` refuses
  it, and `--accept-data-loss` refuses while there is one. No flag overrides that.
- **Stopped.** Its machine refuses the connection, or another process answers at its address. `--lost` accepts it, as before.
- **Silent.** This shows nothing. If some ensemble has no majority without the node, then neither `status` nor the console suggests `recover`, which
  could not bring that ensemble back without loss anyway. `--lost` says what to make sure of, and wants `--yes`.

`--lost` marks all of its nodes or none. `--accept-data-loss` names the machines that must be off before it asks for `--yes`.

**Tests.** `fleet.TestNoSideOfAPartitionIsToldToGiveUpTheOther`, `fleet.TestSilenceIsNoGroundForGivingUpData`, `fleet.TestDataIsNotGivenUpWhileLostNodesRunBeyondACut`
and `admin.TestDeclaringANodeLostIsSuggestedOnlyIfThatGivesUpNothing`. The injected cuts used to spare the nodes' calls to each other, which is why no test had seen this.

**What was not enough.** A first sketch only had `--lost` call its target. That leaves the advice wrong, and does nothing for an operator who is cut off too.

At first only another *node* at the address counted as "stopped". `server.TestInitThatDiesAfterItsCommitIsFinishedByTheFounders`, whose dead founder is a stub, then
failed once, when the other founders had not joined yet and `--lost` wanted `--yes`.

**What remains.** An operator who is cut off with the minority, and gives `--yes` without looking, can still split the cluster. No message can tell a machine that
is destroyed from one that is out of reach, and a cluster must be able to go on without the first. A firewall that rejects connections looks like a stopped process to
`--lost`; `--accept-data-loss` still states its condition first.
`server.TestKnownW1AFirewallThatRejectsMakesRunningNodesLookStopped` shows that, and is expected to fail.

**Cost.** While something is unavailable, `status` takes up to a second longer if nodes are silent, and one more round of reports for each side. `--lost` takes
a few seconds. Giving up a majority that is switched off takes `--yes` twice. A report grows by the ids of about 16 neighbours, and nodes have a new path, `/v1/identity`.
The new command line needs an upgraded node for `--lost`; the old one still works against new nodes.
