# A script had the clock of its start and the keys of its end

Two independent tests found it. A script worked for some milliseconds and then read a key that had been set meanwhile. It saw a `PTTL` of 1005 for `PX 1000`, or a stored time later than its own `TIME`.

A draft reads the clock once, and fetches each key later. Its check covered only the time from the fetch to the commit. Now a draft that has shown its clock holds only if none of its keys has been written or has ended since its start. That includes the keys that it only writes, or a stored time could go backwards. `TestADraftThatShowsItsClockHasTheKeysOfThatInstant` shows it.

A swept key leaves no version behind. The leader's 64 classes of erasures would tell, but while many holds end they would spoil every script that reads a free seat. So a leader that has run a script also keeps the hashes of its last 512 deletes (`kv/deletes.go`).

That costs 2 KiB for each such leader. A script that uses `TIME` or `PTTL` on busy keys is run again more often.
