# W1: following `status` in a partition split the cluster

**How it showed.** One node of five was cut off. `tutti status` asked only that node, said that nothing served, and suggested `recover --lost` for
the other four, and then `--accept-data-loss`. Both commands went through, although the four were answering the operator. Ten seats were sold twice,
and 20 of 20 sales vanished when the cut healed (earlier measurements).

**Cause.** One node's silence was taken for another's death, by the advice and by both commands.

**Fix.** A node is either known to be running, or nothing is known of it.

- **Running.** Reports list the neighbours that a node hears. When anything is unavailable, the command line also calls the silent nodes itself, checks
  their identity, and shows the status of the side that serves most. A node that anybody hears is *cut off*: the advice is to mend the network, `--lost` refuses
  it, and `--accept-data-loss` refuses while there is one. No flag overrides that.
- **Not answering.** This shows nothing, even if the connection is refused or another process answers. If some ensemble has no majority without the node, then neither `status` nor the console suggests `recover`, which
  could not bring that ensemble back without loss anyway. `--lost` says what to make sure of, and wants `--yes`.

`--lost` marks all of its nodes or none. `--accept-data-loss` names the machines that must be off before it asks for `--yes`.

**Tests.** `fleet.TestNoSideOfAPartitionIsToldToGiveUpTheOther`, `fleet.TestSilenceIsNoGroundForGivingUpData`, `fleet.TestDataIsNotGivenUpWhileLostNodesRunBeyondACut`,
`server.TestARejectedConnectionIsNoGroundForGivingUpData` and `admin.TestDeclaringANodeLostIsSuggestedOnlyIfThatGivesUpNothing`. The injected cuts used to spare the nodes' calls to each other, which is why no test had seen this.

**What was not enough.** A first sketch only had `--lost` call its target. That leaves the advice wrong, and does nothing for an operator who is cut off too.

The first fix had a third kind of node: one whose address refused the connection, or led to another process, counted as stopped, and `--lost` took it without asking.
But a firewall that rejects connections does the same to a node that is selling. That exception is gone.

**What remains, and why it cannot be fixed.** An operator who is cut off with the minority, and gives `--yes` at both steps without looking, splits the cluster.
`fleet.TestKnownW1AnOperatorWhoVouchesFalselyTwiceSplitsTheCluster` shows it, and is expected to fail.

Take two runs. In one, three machines of five are destroyed. In the other they are cut off, together with some clients. The two that are left, and the operator, get the same messages in both,
so they act alike. If they may go on in the first run, as `recover` promises, they go on in the second. There the three cannot tell this from the death of the other two, which they must
survive without an operator. So both sides sell. The given-up nodes stop as soon as one connection gets through, which is the earliest that they can know. These ways to soften it were considered:

- **Wait out a lease, or any longer time.** The three renew their leases among themselves, for as long as the cut lasts.
- **Have a majority stop unless it hears from the rest.** Then two dead nodes would stop the cluster.
- **Ask an arbiter, or switch the machines off by remote control.** That is sound, but it needs something outside the cluster. The operator's check is that something.
- **Let the larger side win when the cut heals.** That loses the other side's confirmed sales instead, and lets an old disk undo a real recovery.
- **Keep the given-up side's copies.** The seats have been sold twice by then, and two histories of one key cannot be merged.

**Cost.** While something is unavailable, `status` takes up to a second longer if nodes are silent, and one more round of reports for each side. `--lost` takes
a few seconds. Giving up a majority always takes `--yes` twice, so a script that did it must add the flag to `--lost`. A report grows by the ids of about 16 neighbours, and nodes have a new path, `/v1/identity`.
The new command line needs an upgraded node for `--lost`; the old one still works against new nodes.
