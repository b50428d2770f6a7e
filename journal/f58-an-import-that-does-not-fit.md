# F58: an import that did not fit was let through

An independent test found it. A file of 400,000 short seats passed the check of room, filled three nodes of 32 MiB, and stopped every other sale.

**Cause.** The estimate had a formula of its own, which left out the room that a node keeps for a short value to grow. It came to about 55 bytes a seat, where a node counts about 143.

**Fix.** It uses `table.RoomFor`, by which nodes count a user's keys, and adds the pools that claims will make.

**Test.** `backup.TestAFileNeedsWhatANodeWillCountForItsKeys`.

It costs nothing. Keys that are spread unevenly can still fill a node, as the manual says.
