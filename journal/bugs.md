# Bugs found by fault tests

One line each: how it showed, the cause, the fix, and the test that guards it.

- **A seat sold twice, with two wrong clocks in a partition** (`tutti chaos`, seed 4: `split`, then `clock-behind` on two nodes). A node trusted its clock if most of the nodes *that it could hear* agreed, so two clocks an hour behind outvoted the third on their side and stamped holds that the next leader found expired. After a start, a step or a disagreement, a quorum's worth of nodes must now agree. `core.TestTwoWrongClocksCannotVouchForEachOther`.
- **A node back with an empty disk got none of its peers back** (`fleet.TestPowerCutWithOneDiskWipedNeedsNoOperator`). Its old id is declared lost before the new one is admitted, and in between the root gave the peers to other nodes. A lost node's peers now wait six leases for an heir. `root.TestAnEmptyNodeInheritsItsOldPeers`.
