# L87: a power cut could take back an identity that a node had gone by

**Who found it.** A review noted that nothing tried a power cut to the identity file. The first test of that found a bug.

**How it showed.** The test follows what each sync makes durable. A save is sound at every step. But a process can die between its rename and the sync of the directory. The next one read the new file, and went by it. A power cut before the kernel's own writeback could then bring back the old one: an earlier stamp, or no claim after the node had agreed to an `init`. It has not been seen on a real disk.

**Cause.** A start took what it could read for durable.

**Fix.** A start syncs the directory.

**Test.** `server.TestAPowerCutLeavesTheIdentityThatANodeHasGoneBy` fails without that, and without the sync of the draft. Pebble's crashable filesystem would have been a better model, but its files cannot be truncated, which the draft needs.

**Cost.** One sync at each start.
