# S25: repairs were suspended because of their own drafts

**How it showed.** An independent test of full nodes killed one of five at 90% of the memory limit, replaced the values, and added one key to each ensemble. The node never caught up.

**The cause.** Drafts could take room until the node was cramped, but counted towards its being overfull, which comes earlier. An overfull node follows no growth, even of a byte, and drafts were given up only on a cramped one. In between, nothing moved.

**The fix.** Each threshold now judges one thing, as [the invariant](disk-credit.md) asks. Whether the keys may grow goes by the keys alone. Whether drafts may grow goes by the room for repairs.
A node that only its drafts overfill says that it is full, until they are beyond that room. So the root does not call off its moves either.

**The test.** `sim.TestANodeWithRoomForItsKeysCatchesUpWhateverItHasMissed` generates the sizes of disk, ensembles, values and what was missed (`-sizes 500` for more). The planted bug is `drafts-stop-their-own-repairs`.

**The cost.** None known.
