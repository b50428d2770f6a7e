# R38: `tutti set` called off a rebalance that waited for a node

**Who found it.** An independent test that checked clients' records.

**How it showed.** A new node died during a rebalance, and the operator raised `--heal-after`. The node came back, and kept 8 of its 426 peers.

**Cause.** The root took any new record of the settings for `rebalance --cancel`.

**Fix.** A cancel takes the `Awaited` notes off the nodes' records, and the root goes by those.

**Test.** `root.TestAChangeOfSettingsCallsOffNoRebalance`. The fix costs nothing. `rebalance --wait` still stops following at such a change, and says which node is short.
