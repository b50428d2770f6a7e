# R35: no cut was saved while a replaced node was refilled

**Who found it.** An independent test of backups.

**How it showed.** After a node was restarted empty at its old address, `backup --follow` saved nothing for the 66 s of the refill.

**Cause.** The lost node and its heir each had a part in the cut, and both reached one process. One part failed, and releasing it dropped what the other had pinned.

**Fix.** A cut has one part for each address. Putting the node's id in every call would do too, but not beside nodes of 0.3.0.

**Test.** `admin.TestALostNodeAndItsHeirHaveOnePartInACut`. The fix costs nothing.
